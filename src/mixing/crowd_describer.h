#pragma once

#include <absl/functional/function_ref.h>

#include "mixing/scene_ages.h"

namespace localemix {

// Emits the CrowdUpdates that tell a client how each crowded mix differs from its predecessor.
class CrowdDescriber {
 public:
  using Summarizer = absl::FunctionRef<SpeakerSummary(uint32_t column)>;

  explicit CrowdDescriber(const MixContext& context) : context_(context) {}

  // Call before the first mix of each scene.
  void StartScene() { has_scene_ages_ = false; }
  // Call first for each mix. Undoes the changes of the listener's last mix if it was withheld.
  // Returns false if MixListener::crowd_ages is absent, or too old to continue from.
  bool ConfirmAges(const Scene& scene, MixListener& listener) const;
  // Emits the updates, and sets the bounds of the ages in `mix`, which has its `lag`. If
  // `is_first`, the updates list every voice.
  void DescribeCrowd(const Scene& scene, const ColumnSet& heard, bool is_first,
                     Summarizer summarize, MixListener& listener, Mix& mix);
  // Call for the first mix after a crowded one.
  void EndCrowd(const Scene& scene, MixListener& listener);

 private:
  struct Change {
    uint32_t speaker_index = 0;
    uint32_t column = 0;  // Of the speaker's last heard frame, unless `age` says that it is absent.
    CompactDelay age = 0;
  };

  // Sets `changes_` to the differences between `known` and the mix that has `speakers`.
  void FindChanges(const Scene& scene, const ColumnSet& speakers, CrowdAges& known);
  // Adds the frames of a Change's `column`. Returns false if none starts in this mix.
  bool AddStartingFrames(const Scene& scene, const ColumnSet& heard, uint32_t column,
                         Summarizer summarize, MixListener& listener);
  void AddChange(const SpeakerSummary& change, MixListener& listener);
  void FlushUpdate(MixListener& listener);

  const MixContext& context_;
  SceneAges ages_;
  bool has_scene_ages_ = false;
  std::vector<uint32_t> candidates_;
  std::vector<Change> changes_;
  CrowdUpdate update_;
  size_t max_changes_size_ = 0;  // Of `update_`, encoded.
};

}  // namespace localemix
