#include "mixer/core_exchange.h"

#include "protocol/completeness.h"

namespace localemix {

CoreExchange::CoreExchange(std::vector<CorePort> ports)
    : ports_(std::move(ports)), cores_(ports_.size()) {
  LOCALEMIX_CHECK(!ports_.empty() && ports_.size() <= kMaxCoreCount);
}

void CoreExchange::ActivateCore(TimePoint now, CoreIndex core) {
  cores_[core].activation_time = now;
  cores_[core].progress.service_time = now;
  cores_[core].progress.unread_time = now;
  shards_.GetActiveCores() |= ToCoreMask(core);
}

void CoreExchange::PostEvent(TimePoint now, CoreIndex core, CoreEvent event) {
  EventBatch batch{now};
  batch.events.push_back(std::move(event));
  cores_[core].events.Push(std::move(batch));
}

void CoreExchange::PostFrames(TimePoint now, const SharedFrames& frames) {
  const auto is_departure = [](const RoutedFrame& entry) {
    return entry.frame.IsTeleportMarker() && entry.frame.confirmed_sites == 0;
  };
  if (!IsMailboxFull(kFirstCore) || std::ranges::any_of(frames->GetEntries(), is_departure))
    PostEvent(now, kFirstCore, frames);
}

bool CoreExchange::IsCoreStalled(TimePoint now, CoreIndex core) const {
  return cores_[core].events.GetSize() >= kMinStalledBatchCount &&
         cores_[core].progress.service_time.load() < now - kEvidenceTimeout;
}

void CoreExchange::ReplaceNewestView(CoreIndex core, std::unique_ptr<const MixerView> view) {
  delete cores_[core].newest_view.exchange(view.release());
}

std::unique_ptr<const MixerView> CoreExchange::TakeNewestView(CoreIndex core) {
  std::atomic<const MixerView*>& view = cores_[core].newest_view;
  if (view.load() == nullptr) return nullptr;
  return std::unique_ptr<const MixerView>(view.exchange(nullptr));
}

void CoreExchange::WakeCores(CoreMask cores) const {
  ForEachCore(cores, [&](CoreIndex core) { ports_[core].request_poll(); });
}

}  // namespace localemix
