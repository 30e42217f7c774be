#pragma once

#include <vector>

#include "mixing/voice_selector.h"

namespace localemix {

// Tells a client which frames each mix holds, so that it can report those that are over budget.
class MixDescriber {
 public:
  explicit MixDescriber(const MixContext& context) : context_(context) {}

  // Call before the first DescribeMix of each scene.
  void StartScene() { column_ages_.clear(); }

  // Fills the fields of `mix` other than its payload, emits its CrowdUpdates, and shows the delay
  // of each summarized speaker to the listener's length policy. In a
  // crowd, the levels of `near_columns` are sampled more often.
  void DescribeMix(const Scene& scene, const VoiceSelection& selection,
                   std::span<const uint32_t> near_columns, MixListener& listener, Mix& mix);

 private:
  struct Job;
  struct ColumnAges {
    CompactDelay start_age = 0;  // Its value in `ages_`.
    uint32_t index = 0;
  };

  // Undoes the changes of the listener's last mix if it was withheld. Returns false if
  // MixListener::crowd_ages is too old to continue from.
  bool ConfirmCrowdAges(const Job& job) const;
  void CollectSceneAges(const Scene& scene, Duration lag);
  // Fills `ages_`, Mix::follows_cut, Mix::newest_age and Mix::max_wait.
  void CollectAges(const Job& job, const ColumnVolumes& volumes, Mix& mix);
  void EmitCrowdUpdates(const Job& job, bool is_first);
  void EndCrowd(const Job& job);
  void ReportChange(const Job& job, uint32_t speaker_index);
  void AddChange(const Job& job, const SpeakerSummary& change);
  void FlushUpdate(const Job& job);

  const MixContext& context_;
  // These two describe the scene. They are indexed by column and by Voice::active_index.
  std::vector<ColumnAges> column_ages_;
  std::vector<uint32_t> last_columns_;
  // By column: the negated Mix::newest_age, Mix::max_wait and Mix::follows_cut.
  std::array<AlignedSamples, 3> column_bounds_;
  // The speakers of the current crowded mix, by Voice::active_index, and one unused element.
  std::vector<CompactDelay> ages_;
  CrowdUpdate update_;
  size_t changes_size_ = 0;  // Encoded.
};

// Appends the segment of each of `columns` to `manifest`. Those that `gains` lacks are in `row`.
void WriteManifest(const Scene& scene, std::span<const uint32_t> columns,
                   std::span<const ColumnGains> gains, const GainRow& row,
                   std::vector<ManifestEntry>& manifest);

}  // namespace localemix
