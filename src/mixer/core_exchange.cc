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

void CoreExchange::PostVoices(TimePoint now, Recycled<PeerVoices> voices) {
  voices->frames.Finish();
  voices->bundles.Finish();
  bool is_needed = !IsMailboxFull(kFirstCore);
  if (!is_needed) {
    voices->VisitFrames([&](TimePoint, const VoiceFrame& frame) {
      is_needed |= frame.IsTeleportMarker() && frame.confirmed_sites == 0;
    });
  }
  if (is_needed) PostEvent(now, kFirstCore, std::move(voices));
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
