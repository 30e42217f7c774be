#pragma once

#include <absl/container/flat_hash_map.h>

#include "jitter/stall_margin.h"
#include "speakers/audience.h"
#include "speakers/frame_decoder.h"
#include "speakers/release_schedule.h"
#include "speakers/shard_input.h"
#include "speakers/stream_arbiter.h"

namespace localemix {

// Orders, delays and decodes the frames of a subset of a mixer's speakers, and turns them into
// SlotBatches. Any core may run it, but only one at a time.
//
// A speaker's state has left the caches by its next frame. So each step works on a group of
// speakers, in passes that each prefetch what the next one reads.
class SpeakerShard {
 public:
  // What the running core lends to the shard.
  struct Runner {
    TimePoint now{};
    const AudienceSet& audiences;
    FrameDecoder& decoder;
    FrameCounters& counters;
    // Thin margins cause changes of delay, and each of those costs time for every listener.
    bool uses_full_margins = false;
  };

  explicit SpeakerShard(ShardIndex index) : batch_{index} {}

  // `home_core` usually runs the shard. No frame of `input` falls due before `earliest_slot`.
  void ApplyInput(const Runner& runner, ShardInput& input, ShardIndex home_core,
                  Slot earliest_slot);
  // No frame is due before this slot.
  Slot GetNextDueSlot() const { return schedule_.GetFirstSlot(); }
  // Releases the frames that are due at GetNextDueSlot. With `skips_samples`, it decodes none.
  void ReleaseFrames(const Runner& runner, bool skips_samples);
  // Returns the frames and the evidence since the previous call, or null if there are none. The
  // shard must outlive the result.
  SharedBatch TakeBatch(TimePoint now);
  // Frees the buffers of speakers who have fallen silent, and later forgets them.
  void ExpireSpeakers(TimePoint now);

 private:
  static constexpr size_t kGroupSize = 32;  // The speakers whose cache misses overlap.

  Speaker* FindSpeaker(const VoiceFrame& frame) const;
  Speaker& AddSpeaker(const VoiceFrame& frame);
  // Returns the known speaker of each of at most kGroupSize frames, or null, and prefetches them.
  BoundedVector<Speaker*, kGroupSize> FindSpeakers(std::span<const ShardInput::Frame> frames) const;
  void InsertFrame(const Runner& runner, Speaker& speaker, TimePoint arrival, VoiceFrame& frame,
                   Slot earliest_slot);
  void MarkEvidence(Speaker& speaker);
  void ReleaseFrame(const Runner& runner, Speaker& speaker, Slot slot, bool skips_samples);
  // Gives the decoder's free lanes to frames that are not yet due.
  void FillDecoderLanes(FrameDecoder& decoder);

  FrameStore store_;  // The following members hold its frames.
  absl::flat_hash_map<StreamKey, std::unique_ptr<Speaker>> speakers_;
  std::vector<SpeakerIndex> free_indices_;
  StreamArbiter arbiter_;
  StallMargin stall_margin_;  // Of all speakers, because they share the hosts on their routes.
  ReleaseSchedule schedule_;
  std::vector<Speaker*> active_;   // Those whose buffer has a history.
  std::vector<Speaker*> updated_;  // Those that may have `has_new_evidence`.
  std::vector<Speaker*> early_decodes_;
  SlotBatch batch_;  // The next one, without its owners.
  TimePoint next_free_time_ = kDistantPast;
  TimePoint next_erase_time_ = kDistantPast;
};

}  // namespace localemix
