#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/circular_buffer.hpp>

#include "jitter/stall_margin.h"
#include "speakers/audience.h"
#include "speakers/frame_decoder.h"
#include "speakers/shard_input.h"
#include "speakers/speaker.h"
#include "speakers/stream_arbiter.h"

namespace localemix {

// Orders, delays and decodes the frames of a subset of a mixer's speakers, and turns them into
// SlotBatches. Any core may run it, but only one at a time.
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

  explicit SpeakerShard(ShardIndex index) : index_(index) {}

  // `home_core` usually runs the shard. No frame of `input` falls due before `earliest_slot`.
  void ApplyInput(const Runner& runner, ShardInput& input, ShardIndex home_core,
                  Slot earliest_slot);
  // No frame is due before this slot.
  Slot GetNextDueSlot() const { return next_due_slot_; }
  // Releases the frames that are due at GetNextDueSlot. With `skips_samples`, it decodes none.
  void ReleaseFrames(const Runner& runner, bool skips_samples);
  // Returns the frames and the evidence since the previous call, or null if there are none.
  SharedBatch TakeBatch(TimePoint now);
  // Frees the buffers of speakers who have fallen silent, and later forgets them.
  void ExpireSpeakers(TimePoint now);

 private:
  // With more waiting frames than this, each slot fills the decoder's lanes by itself.
  static constexpr size_t kMaxOfferCount = 2 * kSlotsPerFrame * BatchDecoder::kBatchSize;

  Speaker* FindSpeaker(const VoiceFrame& frame) const;
  Speaker& AddSpeaker(const VoiceFrame& frame);
  void PrefetchSpeakers(std::span<const ShardInput::Frame> frames) const;
  void InsertFrame(const Runner& runner, Speaker& speaker, TimePoint arrival,
                   const VoiceFrame& frame, Slot earliest_slot);
  void ScheduleNextFrame(Speaker& speaker, Slot earliest_slot);
  void MarkEvidence(Speaker& speaker);
  void ReleaseFrame(const Runner& runner, Speaker& speaker, Slot slot, bool skips_samples);
  // Offers the speaker's next frame for a free lane of the decoder.
  void OfferFrame(Speaker& speaker);
  void DecodeOfferedFrames(FrameDecoder& decoder, Slot slot);

  ShardIndex index_;
  absl::flat_hash_map<StreamKey, std::unique_ptr<Speaker>> speakers_;
  StreamArbiter arbiter_;
  StallMargin stall_margin_;       // Of all speakers, because they share the hosts on their routes.
  std::vector<Speaker*> active_;   // Those with a released frame in their buffer.
  std::vector<Speaker*> waiting_;  // Those with a frame that is not yet released.
  std::vector<Speaker*> released_;  // In the current slot.
  std::vector<Speaker*> updated_;   // Those that may have `has_new_evidence`.
  boost::circular_buffer<Speaker*> offers_{kMaxOfferCount};
  SlotBatch batch_;
  Slot next_due_slot_ = kDistantFutureSlot;
  TimePoint next_free_time_ = kDistantPast;
  TimePoint next_erase_time_ = kDistantPast;
};

}  // namespace localemix
