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
    AddEvent(core, std::move(event));
    urgent_cores_ |= ToCoreMask(core);
  }

  // Each active core gets `event` by its next slot.
  template <typename Event>
  void BroadcastEvent(const Event& event) {
    ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) { AddEvent(core, event); });
  }

  // These two events are periodic, so they are not queued for a stalled core.
  void BroadcastView(TimePoint now, const std::shared_ptr<const MixerView>& view) {
    ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) {
      if (!exchange_.IsCoreStalled(now, core)) return AddEvent(core, view);
      exchange_.ReplaceNewestView(core, std::make_unique<const MixerView>(*view));
    });
  }
  void BroadcastWatermark(TimePoint now, const std::shared_ptr<const Watermark>& watermark) {
    ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) {
      if (!exchange_.IsCoreStalled(now, core)) return AddEvent(core, watermark);
      exchange_.GetWatermarkDropTime(core) = now;
    });
  }
  // The listeners of a stalled core have failed over.
  void BroadcastDeliveries(TimePoint now,
                           const std::shared_ptr<const ChannelDeliveries>& deliveries) {
    ForEachCore(exchange_.GetActiveCores(), [&](CoreIndex core) {
      if (!exchange_.IsCoreStalled(now, core)) AddEvent(core, deliveries);
    });
  }

  void PostEvents(TimePoint now) {
    ForEachCore(std::exchange(pending_cores_, 0), [&](CoreIndex core) {
      exchange_.GetEvents(core).Push({now, std::exchange(events_[core], {})});
    });
  }
  // The cores that need a wake-up.
  CoreMask TakeUrgentCores() { return std::exchange(urgent_cores_, 0); }

 private:
  template <typename Event>
  void AddEvent(CoreIndex core, Event event) {
    events_[core].emplace_back(std::move(event));
    pending_cores_ |= ToCoreMask(core);
  }

  CoreExchange& exchange_;
  std::vector<std::vector<CoreEvent>> events_;  // By core.
  CoreMask pending_cores_ = 0;
  CoreMask urgent_cores_ = 0;
};

}  // namespace localemix
