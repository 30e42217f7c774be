#pragma once

#include "mixer/core_exchange.h"

namespace localemix {

// Collects what one core has for the control, and posts it in batches.
class RequestQueue {
 public:
  RequestQueue(CoreIndex core, CoreExchange& exchange) : core_(core), exchange_(exchange) {}

  void AddRequest(ControlRequest request) { requests_.push_back(std::move(request)); }
  void AddDatagram(const ReceivedDatagram& datagram) { datagrams_.AddEntry({datagram}); }
  void AddLoggedFrame(LoggedFrame frame) { logged_frames_.push_back(std::move(frame)); }
  void AddFrame(RoutedFrame frame) { frames_.AddEntry(std::move(frame)); }

  // Whether the control may answer, which it does not for frames.
  bool HasQueries() const { return !requests_.empty() || !datagrams_.IsEmpty(); }

  void PostBatch(TimePoint now) {
    if (!HasQueries() && logged_frames_.empty() && frames_.IsEmpty()) return;
    RequestBatch batch{
        core_, now, std::exchange(requests_, {}), {}, std::exchange(logged_frames_, {})};
    logged_frames_.reserve(batch.logged_frames.size() * 3 / 2);
    if (!datagrams_.IsEmpty()) batch.datagrams = datagrams_.TakeEntries();
    if (!frames_.IsEmpty()) batch.frames = std::make_shared<const FrameList>(frames_.TakeEntries());
    exchange_.GetRequests().Push(std::move(batch));
  }

 private:
  CoreIndex core_;
  CoreExchange& exchange_;
  std::vector<ControlRequest> requests_;
  PayloadList<ControlDatagram> datagrams_;
  std::vector<LoggedFrame> logged_frames_;
  FrameList frames_;
};

}  // namespace localemix
