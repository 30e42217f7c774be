#include "mixer/core/frame_receiver.h"

#include "overload/frame_shedder.h"
#include "routing/subscriber_table.h"

namespace localemix {

void FrameReceiver::ReplaceCells(CellBox& cells, const CellBox& new_cells) {
  if (cells == new_cells) return;
  selection_.AddBox(new_cells);
  expiring_cells_.emplace_back(clock_.now + kMaxSubscriptionDelay, std::exchange(cells, new_cells));
}

void FrameReceiver::SelectCells(Attachment& attachment) {
  SubscriptionState& state = attachment.subscription;
  ReplaceCells(state.selected_cells,
               NeedsFrames(attachment.role, state.is_distant) ? state.cells : CellBox{});
}

void FrameReceiver::UpdateStatus() {
  if (crowd_frames_.FinishPeriod()) exchange_.GetCrowdTime() = clock_.now;
  if (!report_.spurts.empty() || report_.malformed_count > 0)
    requests_.AddRequest(std::exchange(report_, {}));
  for (; !expiring_cells_.empty() && expiring_cells_.front().first <= clock_.now;
       expiring_cells_.pop_front()) {
    selection_.RemoveBox(expiring_cells_.front().second);
  }
  if (clock_.now < removal_time_) return;
  removal_time_ = clock_.now + kWatermarkInterval;
  selection_.RemoveUnusedCells();
}

void FrameReceiver::PublishFrame(TimePoint arrival, const VoiceFrame& frame,
                                 SiteMask destinations) {
  if ((destinations & ToSiteMask(view_.self.site)) != 0) InsertFrame(arrival, frame);
  requests_.AddFrame({arrival, destinations, frame});
}

void FrameReceiver::ReceiveVoices(const PeerVoices& voices) {
  report_.malformed_count += voices.VisitFrames([&](TimePoint arrival, const VoiceFrame& frame) {
    if (frame.spurt_index == 0 && !frame.IsTeleportMarker()) {
      report_.spurts.emplace_back(frame.speaker_id,
                                  LocateRegion(frame.pose.instance, frame.pose.pose.position));
    }
    InsertFrame(arrival, frame);
  });
}

void FrameReceiver::ReceiveWatermark(TimePoint post_time,
                                     const std::shared_ptr<const Watermark>& watermark) {
  for (const PublishedRun& run : watermark->runs) PrefetchPosition(run.instance, run.position);
  tracker_.AddWatermark(post_time, watermark, [&](const PublishedRun& run) {
    return SelectsPosition(run.instance, run.position);
  });
}

bool FrameReceiver::AdmitFrame(const FrameContent& frame) {
  if (!IsSanctioned(frame)) return true;
  tracker_.AddFrame(clock_.now, frame.speaker_id, frame.stream_id, frame.sequence);
  return false;
}

// The speaker's mixer enforces sanctions too, but its map is old after a pause.
bool FrameReceiver::IsSanctioned(const FrameContent& frame) const {
  return view_.IsSanctioned(frame.speaker_id, frame.issued_at);
}

// A listener in a crowd has many other voices, and one outside has none. So while a crowd causes
// most of the work, only its frames are shed.
bool FrameReceiver::ShedsFrame(const VoiceFrame& frame) {
  if (!view_.state.IsOverloaded()) return false;
  const bool is_in_crowd =
      crowd_frames_.CountFrame(LocateRegion(frame.pose.instance, frame.pose.pose.position));
  return IsFrameShed(frame.speaker_id, frame.sequence, view_.state.shed_frame_count) &&
         !frame.is_performer &&
         (is_in_crowd || clock_.now > exchange_.GetCrowdTime().load() + 3 * kStatusInterval);
}

void FrameReceiver::InsertFrame(TimePoint arrival, const VoiceFrame& frame) {
  // Such a frame would make every mix that holds it miss its deadline.
  const Duration queue_delay = reading_.GetQueueDelay();
  const bool is_stale = queue_delay > 0us &&
                        arrival + queue_delay + kFrameDuration > frame.pose.time + kMaxPositionAge;
  if (frame.IsTeleportMarker() || (!ShedsFrame(frame) && !is_stale))
    engine_.InsertFrame(arrival, frame);
}

}  // namespace localemix
