#include "mixer/mixer.h"

#include "mixer/control/load_balancer.h"
#include "mixer/control/mixer_control.h"
#include "mixer/core/mixer_core.h"

namespace localemix {

Mixer::Mixer(const MixerConfig& config, const std::vector<CorePort>& ports, EpochStore& epoch_store,
             std::unique_ptr<CorePolicy> policy)
    : exchange_(std::make_unique<CoreExchange>(ports)) {
  if (!policy) policy = std::make_unique<LoadBalancer>(ports.size());
  control_ = std::make_unique<MixerControl>(config, *exchange_, *ports[kFirstCore].sink,
                                            epoch_store, std::move(policy));
  for (const CorePort& port : ports) {
    cores_.push_back(
        std::make_unique<MixerCore>(config, cores_.size(), *exchange_, *control_, *port.sink));
  }
}

Mixer::Mixer(const MixerConfig& config, const std::vector<CorePort>& ports, EpochStore& epoch_store)
    : Mixer(config, ports, epoch_store, nullptr) {}

Mixer::~Mixer() = default;

CoreIndex Mixer::SelectCore(ByteView datagram) const {
  const std::optional<PacketHeader> header = PeekPacketHeader(datagram);
  const bool is_steered =
      header && header->type == PacketType::kUplink && header->core_index < cores_.size();
  return is_steered ? header->core_index : kFirstCore;
}

Node& Mixer::GetCore(CoreIndex core) { return *cores_[core]; }

void Mixer::SetUtilization(CoreIndex core, TimePoint now, double utilization) {
  cores_[core]->SetUtilization(now, utilization);
}

MixerCounters Mixer::GetCounters(CoreIndex core) const { return cores_[core]->GetCounters(); }

void Mixer::PostControlTask(std::function<void()> task) {
  control_->PostTask(std::move(task));
  exchange_->WakeCores(ToCoreMask(kFirstCore));
}

void Mixer::SetHostSpeed(double speed) { control_->SetHostSpeed(speed); }

void Mixer::SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys) {
  control_->SetKeys(token_keys, peer_keys);
}

void Mixer::StartDrain() { control_->StartDrain(); }
MixerStatus Mixer::GetControlStatus() const { return control_->GetStatus(); }
const LocaleMap& Mixer::GetMap() const { return control_->GetMap(); }

}  // namespace localemix
