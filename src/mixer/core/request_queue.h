#pragma once

#include "mixer/core_exchange.h"

namespace localemix {

// Collects what one core has for the control, and posts it in batches.
class RequestQueue {
 public:
  RequestQueue(CoreIndex core, CoreExchange& exchange) : core_(core), exchange_(exchange) {}

  void AddRequest(ControlRequest request) { batch_->requests.push_back(std::move(request)); }
  void AddDatagram(const ReceivedDatagram& datagram) { batch_->datagrams.AddEntry({datagram}); }
  void AddLoggedFrame(LoggedFrame frame) { batch_->logged_frames.push_back(std::move(frame)); }
  void AddFrame(RoutedFrame frame) { batch_->frames.AddEntry(std::move(frame)); }

  // Whether the control may answer, which it does not for frames.
  bool HasQueries() const { return !batch_->requests.empty() || !batch_->datagrams.IsEmpty(); }

  void PostBatch(TimePoint now) {
    if (!HasQueries() && batch_->logged_frames.empty() && batch_->frames.IsEmpty()) return;
    batch_->core = core_;
    batch_->post_time = now;
    batch_->datagrams.Finish();
    batch_->frames.Finish();
    exchange_.GetRequests().Push(std::move(batch_));
    batch_ = exchange_.TakeRequestBatch(core_);
  }

 private:
  CoreIndex core_;
  CoreExchange& exchange_;
  Recycled<RequestBatch> batch_ = exchange_.TakeRequestBatch(core_);
};

}  // namespace localemix
