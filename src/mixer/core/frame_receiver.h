#pragma once

#include <deque>

#include "mixer/core/cell_selection.h"
#include "mixer/core/crowd_frame_counter.h"
#include "mixer/core/read_progress.h"
#include "mixer/core/request_queue.h"

namespace localemix {

// Passes the frames that reach one core to the mixer's shards. Selects, from all frames that the
// shards publish and from all watermarks, those near the core's listeners.
class FrameReceiver {
 public:
  FrameReceiver(const MixerClock& clock, const MixerView& view, CoreExchange& exchange,
                const ReadProgress& reading, RequestQueue& requests, MixEngine& engine,
                CompletenessTracker& tracker)
      : clock_(clock),
        view_(view),
        exchange_(exchange),
        reading_(reading),
        requests_(requests),
        engine_(engine),
        tracker_(tracker) {}

  // Replaces the subscription `cells`. Either box may be empty. The previous cells stay selected
  // while their frames may be on the way.
  void ReplaceCells(CellBox& cells, const CellBox& new_cells);
  // Selects the subscribed cells of `attachment` if it needs frames, and otherwise none.
  void SelectCells(Attachment& attachment);
  // Call in each kStatusInterval.
  void UpdateStatus();

  // Passes the frame of a speaker of this core to every mixer in `destinations`.
  void PublishFrame(TimePoint arrival, const VoiceFrame& frame, SiteMask destinations);
  // These two take what the control has posted.
  void ReceiveVoices(const PeerVoices& voices);
  void ReceiveWatermark(TimePoint post_time, const std::shared_ptr<const Watermark>& watermark);
  // These three are as in FrameFilter.
  bool SelectsPosition(InstanceId instance, Vector3 position) const {
    return exchange_.HasOneActiveCore() || selection_.MayContain(instance, position);
  }
  void PrefetchPosition(InstanceId instance, Vector3 position) const {
    if (!exchange_.HasOneActiveCore()) selection_.PrefetchPosition(instance, position);
  }
  bool AdmitFrame(const FrameContent& frame);

 private:
  bool IsSanctioned(const FrameContent& frame) const;
  bool ShedsFrame(const VoiceFrame& frame);
  void InsertFrame(TimePoint arrival, const VoiceFrame& frame);

  const MixerClock& clock_;
  const MixerView& view_;
  CoreExchange& exchange_;
  const ReadProgress& reading_;
  RequestQueue& requests_;
  MixEngine& engine_;
  CompletenessTracker& tracker_;
  PeerVoiceReport report_;  // Since the last UpdateStatus.
  CrowdFrameCounter crowd_frames_;
  CellSelection selection_;
  TimePoint removal_time_ = kDistantPast;  // Of its unused cells.
  std::deque<std::pair<TimePoint, CellBox>> expiring_cells_;
};

}  // namespace localemix
