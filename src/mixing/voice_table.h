#pragma once

#include <absl/container/flat_hash_map.h>

#include <utility>
#include <vector>

#include "codec/segment.h"
#include "mixing/frame_filter.h"
#include "mixing/frame_record.h"
#include "mixing/slot_holder.h"
#include "mixing/voice.h"

namespace localemix {

// A resume point has cursors for the frames of this period, and skips all earlier ones.
inline constexpr Duration kAccountingPeriod = 2s;

// A talk spurt whose frames will soon leave its Voice.
struct PastSpurt {
  const Voice* voice = nullptr;
  uint32_t sequence = 0;  // These three are of its last frame.
  TimePoint capture_time{};
  VerifiedPose pose;
  TimePoint log_time{};
};

// One core's index of the recent SlotBatches, by speaker, position and due slot.
//
// A frame costs no reference count and no trimming. A sweep trims each voice once in several
// frames, and then drops the batches that are older than every voice's history.
class VoiceTable {
 public:
  // Adds the evidence of `batches`, and the frames that pass `filter`. None of those falls due
  // before `earliest_slot`.
  void AddBatches(std::span<const SharedBatch> batches, Slot earliest_slot, FrameFilter& filter);
  Voice* FindVoice(PlayerId id, StreamId stream_id) const;

  // No frame is due before this slot.
  Slot GetNextDueSlot() const { return next_due_slot_; }
  // Lets the frames of `slot`, which is at most GetNextDueSlot, fall due. Returns their voices.
  std::span<Voice* const> AdvanceToSlot(Slot slot);

  // Call once the last due frame of `voice` is decoded, if it was not when it fell due.
  void UpdateRecord(const Voice& voice);
  // Gives each voice's record a later pose if its own would be stale in a mix that leaves up to two
  // frames after `send_time`. Otherwise every scene would look for that pose.
  void RefreshPoses(TimePoint send_time, std::span<Voice* const> voices);

  // Frees the frames of voices that have fallen silent, and later forgets them.
  void ExpireVoices(TimePoint now);

  // The grid has the position of each one's last due frame, and Voice::active_index as its tag.
  std::span<Voice* const> GetActiveVoices() const { return active_; }
  const SpatialGrid<Voice>& GetGrid() const { return grid_; }
  // Of an active voice's last due frame. Until that is decoded, the record is never due.
  const FrameRecord& GetRecord(uint32_t active_index) const { return records_[active_index]; }
  const FrameSupplement& GetSupplement(uint32_t active_index) const {
    return supplements_[active_index];
  }
  void PrefetchRecord(uint32_t active_index) const {
    PrefetchObject(records_[active_index]);
    __builtin_prefetch(&supplements_[active_index]);
  }
  // Exceeds every Voice::active_index, and never decreases.
  size_t GetIndexCount() const { return records_.size(); }
  // Those of at least the last kAccountingPeriod.
  std::span<const PastSpurt> GetPastSpurts() const { return past_spurts_; }
  void SetCellSize(float cell_size) { grid_.SetCellSize(cell_size); }
  // For the frames that this core decodes by itself.
  DecodedFrame::Pool& GetSamplePool() { return samples_; }
  void SetOwnSamples(Voice& voice, size_t frame_index, const DecodedReference& samples);

 private:
  struct TrimState {
    Voice* voice = nullptr;  // Null for a free index.
    Slot trim_slot = 0;      // Until `slot_` passes it, the voice refers to no dropped batch.
    Slot last_due_slot = 0;  // At most that of the voice.
  };

  // The voice that last had a frame with these indices, or null. It may be of another stream by
  // now.
  Voice*& GetLinkedVoice(ShardIndex shard, SpeakerIndex speaker_index);
  Voice& LinkVoice(ShardIndex shard, const SlotBatch::Entry& entry);
  void UnlinkVoice(const Voice& voice);
  // Fills `selected_`, and prefetches what adding `batches` reads.
  void SelectEntries(std::span<const SharedBatch> batches, const FrameFilter& filter);
  void AddBatch(const SlotBatch& batch, std::span<const SlotBatch::Entry* const> entries,
                Slot earliest_slot, FrameFilter& filter);
  // Returns the last due slot of the frames that need the updates.
  Slot ApplyUpdates(const SlotBatch& batch);
  // Returns the frame's due slot, or kDistantPastSlot for a repeated frame.
  Slot AddFrame(Voice& voice, const ReleasedFrame& released, Slot earliest_slot);
  // The voice of `speaker_index` in `batch` if it has `stream_id` and any frame, or null.
  Voice* FindUpdatedVoice(const SlotBatch& batch, SpeakerIndex speaker_index, StreamId stream_id);
  void ApplyDuplicates(const SlotBatch& batch);
  // Forgets the samples and frames that are too old at `slot_`.
  void TrimHistory(Voice& voice);
  void AdvanceVoice(Voice& voice);
  void ActivateVoice(Voice& voice, const VerifiedPose& pose);
  void DeactivateVoice(TimePoint now, Voice& voice);
  void TrimVoices(TimePoint now);
  void LogSpurt(TimePoint now, Voice& voice);
  void RefreshPose(TimePoint min_time, const Voice& voice);

  DecodedFrame::Pool samples_;
  SlotHolder<std::shared_ptr<const void>> frame_owners_;
  SlotHolder<std::shared_ptr<const void>> sample_owners_;
  SlotHolder<DecodedReference> own_samples_;
  SlotHolder<DecodedReference> old_samples_;  // Those of the frames below Voice::old_count.
  absl::flat_hash_map<StreamKey, std::unique_ptr<Voice>> voices_;
  std::vector<std::vector<Voice*>> linked_voices_;  // By ShardIndex and SpeakerIndex.
  SpatialGrid<Voice> grid_{1};
  std::vector<Voice*> active_;
  std::vector<TrimState> trim_states_;        // By Voice::active_index.
  std::vector<FrameRecord> records_;          // By Voice::active_index.
  std::vector<FrameSupplement> supplements_;  // Of the frames of `records_`.
  std::vector<uint32_t> free_indices_;        // Former values of Voice::active_index.
  std::vector<uint32_t> free_stream_indices_;
  // The voices with a frame that is not yet due, and the slot of the first such frame.
  std::vector<std::pair<Slot, Voice*>> waiting_;
  std::vector<Voice*> advanced_;
  std::vector<Voice*> trimmed_;
  // In the current AddBatches: the entries that pass the filter, and where those of each batch end.
  std::vector<const SlotBatch::Entry*> selected_;
  std::vector<size_t> selected_ends_;
  std::vector<const Voice*> prefetched_;
  std::vector<PastSpurt> past_spurts_;
  Slot slot_ = kDistantPastSlot;  // Of the last AdvanceToSlot.
  Slot next_due_slot_ = kDistantFutureSlot;
  TimePoint next_trim_time_ = kDistantPast;
  TimePoint next_free_time_ = kDistantPast;
  TimePoint next_erase_time_ = kDistantPast;
};

}  // namespace localemix
