#include "mixer/peer_capacities.h"

#include "base/serialization.h"

namespace localemix {
namespace {

constexpr size_t kCallsPerAdvertisement = 5;

}  // namespace

PeerCapacities::PeerCapacities(PeerNetwork& network) : network_(network) {
  network.SetHandler(PeerChannel::kCapacity, [this](TimePoint, NodeId sender, ByteView message) {
    Advertisement advertisement;
    if (Deserialize(message, advertisement)) peers_[sender].advertised = advertisement;
  });
}

void PeerCapacities::AdvertiseCapacity(NodeId own_id, std::span<const Member> members,
                                       const ReservationLedger& ledger) {
  const Bytes message = Serialize(Advertisement{.free_count = ledger.CountFree(),
                                                .accepts_joins = ledger.CountFreeForJoins() > 0});
  for (size_t index = call_count_++ % kCallsPerAdvertisement; index < members.size();
       index += kCallsPerAdvertisement) {
    const Member& member = members[index];
    if (member.role == MemberRole::kMixer && member.id != own_id)
      network_.SendMessage(member.id, PeerChannel::kCapacity, message);
  }
}

void PeerCapacities::ResetStandbys(size_t site_mixer_count) {
  site_mixer_count_ = std::max<size_t>(site_mixer_count, 1);
  for (auto& [id, peer] : peers_) peer.standby_count = 0;
}

double PeerCapacities::GetStandbyFill(NodeId mixer_id) const {
  const Peer peer = GetPeer(mixer_id);
  // The half keeps the fills of full mixers comparable, so that they share the excess evenly.
  return (peer.standby_count + 1.0) * static_cast<double>(site_mixer_count_) /
         (peer.advertised.free_count + 0.5);
}

PeerCapacities::Peer PeerCapacities::GetPeer(NodeId mixer_id) const {
  const auto entry = peers_.find(mixer_id);
  return entry != peers_.end() ? entry->second : Peer{};
}

}  // namespace localemix
