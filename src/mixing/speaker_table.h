#pragma once

#include <absl/container/node_hash_map.h>

#include <utility>
#include <vector>

#include "mixing/frame_decoder.h"
#include "mixing/frame_record.h"
#include "mixing/spatial_grid.h"

namespace localemix {

// A frame that took longer to arrive is refused. State that detects repeats outlives this.
inline constexpr Duration kMaxFrameAge = 10s;

// One login's stream of voice frames.
struct Speaker {
  PlayerId id{};
  uint16_t stream_id = 0;
  uint32_t active_index = 0;  // Dense and unique among the active speakers.
  FrameDecoder decoder;
  JitterBuffer buffer;
  SiteDelays best_delays;
  TimePoint teleport_time = kDistantPast;
  TimePoint departure_time = kDistantPast;  // The speed limit does not extend an earlier pose.

  Slot next_due_slot = kDistantFutureSlot;
  size_t requested_frame_count = 0;  // Above 0 while it is in a DecodeQueue.
  GridHandle grid_handle;
};

// Every speaker that a mixer has received lately, indexed by position and by due slot.
class SpeakerTable {
 public:
  SpeakerTable(Codec codec, SampleLayout layout) : codec_(codec), layout_(layout) {}

  // `earliest_slot` is the first slot whose frames are not yet released.
  std::pair<const Speaker*, JitterBuffer::InsertResult> InsertFrame(TimePoint arrival,
                                                                    const VoiceFrame& frame,
                                                                    Slot earliest_slot);

  void ApplyTeleportMarker(const VoiceFrame& marker);

  const Speaker* FindSpeaker(PlayerId id, uint16_t stream_id) const;

  // No frame is due before this slot.
  Slot GetNextDueSlot() const { return next_due_slot_; }
  // Releases one frame of each speaker that is due at `slot`, and returns those speakers.
  std::span<Speaker* const> ReleaseFrames(Slot slot);

  // Makes the speaker's last `frame_count` released frames ready to be mixed. Calls for different
  // speakers may be concurrent.
  void DecodeFrames(Speaker& speaker, size_t frame_count, DecodeCounts& counts);

  // Frees the buffers of speakers who have fallen silent, and later forgets them.
  void ExpireSpeakers(TimePoint now);

  // The speakers with at least one released frame. The grid has the position of the last one,
  // and Speaker::active_index as its tag.
  std::span<Speaker* const> GetActiveSpeakers() const { return active_; }
  const SpatialGrid<Speaker>& GetGrid() const { return grid_; }
  // Of an active speaker's last released frame. Until that is decoded, it is never due.
  const FrameRecord& GetRecord(uint32_t active_index) const { return records_[active_index]; }
  // Exceeds every Speaker::active_index, and never decreases.
  size_t GetIndexCount() const { return records_.size(); }
  void SetCellSize(float cell_size) { grid_.SetCellSize(cell_size); }

 private:
  void ReleaseFrame(Speaker& speaker, Slot slot);
  uint32_t AllocateActiveIndex();

  Codec codec_;
  SampleLayout layout_;
  absl::node_hash_map<std::pair<PlayerId, uint16_t>, Speaker> speakers_;
  SpatialGrid<Speaker> grid_;
  std::vector<Speaker*> active_;
  std::vector<FrameRecord> records_;    // By Speaker::active_index.
  std::vector<uint32_t> free_indices_;  // Former values of Speaker::active_index.
  std::vector<Speaker*> waiting_;       // Those with a frame that is not yet released.
  std::vector<Speaker*> released_;
  Slot next_due_slot_ = kDistantFutureSlot;
  TimePoint next_free_time_ = kDistantPast;
  TimePoint next_erase_time_ = kDistantPast;
};

}  // namespace localemix
