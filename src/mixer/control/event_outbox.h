#pragma once

#include "mixer/core_exchange.h"

namespace localemix {

// Collects the control's events, and posts one batch to each core.
class EventOutbox {
 public:
  explicit EventOutbox(CoreExchange& exchange)
      : exchange_(exchange), events_(exchange.GetCoreCount()) {}

  template <typename Event>
  void AddUrgentEvent(CoreIndex core, Event event) {
    events_[core].emplace_back(std::move(event));
    urgent_cores_ |= ToCoreMask(core);
    pending_cores_ |= ToCoreMask(core);
  }

  // Each active core gets `event` by its next slot.
  template <typename Event>
  void BroadcastEvent(const Event& event) {
    pending_cores_ |= exchange_.GetActiveCores();
    ForEachCore(exchange_.GetActiveCores(),
                [&](CoreIndex core) { events_[core].emplace_back(event); });
  }

  void PostEvents(TimePoint now) {
    ForEachCore(std::exchange(pending_cores_, 0), [&](CoreIndex core) {
      exchange_.GetEvents(core).Push({now, std::exchange(events_[core], {})});
    });
  }
  // The cores that need a wake-up.
  CoreMask TakeUrgentCores() { return std::exchange(urgent_cores_, 0); }

 private:
  CoreExchange& exchange_;
  std::vector<std::vector<CoreEvent>> events_;  // By core.
  CoreMask pending_cores_ = 0;
  CoreMask urgent_cores_ = 0;
};

}  // namespace localemix
