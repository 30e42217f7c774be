#include "mixer/control/join_redirector.h"

#include "mixer/address_scope.h"

namespace localemix {
namespace {

struct Advertisement {
  Member sender;
  Member recipient;  // Without a map, it does not know its own client addresses.
  LOCALEMIX_FIELDS(sender, recipient)
};

}  // namespace

std::optional<Address> PickServingMixer(NodeId own_id, std::span<const Member> members,
                                        const PeerNetwork& network, Random& random) {
  const uint64_t offset = random() >> 1;
  for (size_t index = 0; index < members.size(); ++index) {
    const Member& member = members[(offset + index) % members.size()];
    if (member.role == MemberRole::kMixer && member.state == MemberState::kActive &&
        member.id != own_id && network.IsReachable(member.id))
      return member.client_address;
  }
  return std::nullopt;
}

JoinRedirector::JoinRedirector(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                               uint64_t seed)
    : clock_(clock), view_(view), network_(network), random_(seed) {
  network.SetHandler(PeerChannel::kMember, [this](TimePoint, NodeId, ByteView message) {
    Advertisement advertisement;
    if (view_.state.is_serving || !Deserialize(message, advertisement)) return;
    const Member& member = advertisement.sender;
    if (advertisement.recipient.id == view_.self.id) self_ = advertisement.recipient;
    std::erase_if(serving_mixers_, [&](const Member& known) { return known.id == member.id; });
    serving_mixers_.push_back(member);
  });
}

void JoinRedirector::AdvertiseTo(NodeId peer) {
  const Member* recipient = view_.map.FindMember(peer);
  const Advertisement advertisement{view_.self, recipient != nullptr ? *recipient : Member{}};
  network_.SendReliableMessage(peer, PeerChannel::kMember, Serialize(advertisement));
}

void JoinRedirector::AnswerHello(const ReceivedDatagram& datagram, DatagramSink& sink) {
  DatagramBuffer buffer;
  const auto opened = OpenHello(view_.token_keys, clock_.GetUnixTime(), datagram.data, buffer);
  if (!opened || opened->hello.attach) return;
  HelloReply reply{.client_time = opened->hello.client_time,
                   .mixer_id = kNoNode,
                   .refusal = DisconnectReason::kUnavailable,
                   .referral = PickServingMixer(view_.self.id, serving_mixers_, network_, random_)};
  const AddressScope scope(self_, opened->hello.destination);
  if (reply.referral) reply.referral = scope.TranslateAddresses(serving_mixers_, *reply.referral);
  sink.Send(datagram.source, SealHelloReply(opened->identity.session_key, opened->connection_id,
                                            random_(), reply, buffer));
}

}  // namespace localemix
