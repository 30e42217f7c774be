#include "mixer/join_redirector.h"

namespace localemix {

std::optional<Address> PickServingMixer(MixerContext& context, std::span<const Member> members) {
  const uint64_t offset = context.random() >> 1;
  for (size_t index = 0; index < members.size(); ++index) {
    const Member& member = members[(offset + index) % members.size()];
    if (member.role == MemberRole::kMixer && member.state == MemberState::kActive &&
        member.id != context.config.node_id && context.network.IsReachable(member.id))
      return member.client_address;
  }
  return std::nullopt;
}

JoinRedirector::JoinRedirector(MixerContext& context) : context_(context) {
  context.network.SetHandler(PeerChannel::kMember, [this](TimePoint, NodeId, ByteView message) {
    Member member;
    if (context_.self || !Deserialize(message, member)) return;
    std::erase_if(serving_mixers_, [&](const Member& known) { return known.id == member.id; });
    serving_mixers_.push_back(member);
  });
}

void JoinRedirector::AdvertiseTo(NodeId peer) {
  context_.network.SendReliableMessage(peer, PeerChannel::kMember, Serialize(*context_.self));
}

void JoinRedirector::AnswerHello(const ReceivedDatagram& datagram) {
  DatagramBuffer buffer;
  const auto opened =
      OpenHello(context_.config.token_keys, context_.GetUnixTime(), datagram.data, buffer);
  if (!opened || opened->hello.attach) return;
  HelloReply reply{.client_time = opened->hello.client_time,
                   .mixer_id = kNoNode,
                   .refusal = DisconnectReason::kUnavailable,
                   .referral = PickServingMixer(context_, serving_mixers_)};
  const AddressScope scope({}, opened->hello.destination);
  if (reply.referral) reply.referral = scope.TranslateAddresses(serving_mixers_, *reply.referral);
  context_.sinks[0]->Send(datagram.source,
                          SealHelloReply(opened->identity.session_key, opened->connection_id,
                                         context_.random(), reply, buffer));
}

}  // namespace localemix
