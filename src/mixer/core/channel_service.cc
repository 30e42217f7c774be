#include "mixer/core/channel_service.h"

#include <algorithm>

namespace localemix {
namespace {

// From a successor's readiness until a home has introduced it to the farthest source.
constexpr Duration kChannelWarmUpTime = 2 * kDelayBudget;

ChannelRoles GetSpeakerRoles(AttachmentRole role) {
  if (role == AttachmentRole::kClosing) return 0;
  return role == AttachmentRole::kListener ? kSubscriberRole | kIngressRole | kSourceRole
                                           : kIngressRole;
}

}  // namespace

void ChannelService::DetachAttachment(Attachment& attachment) {
  if (!attachment.channels) return;
  sender_.RemoveListener(attachment);
  if (attachment.role == AttachmentRole::kClosing) UpdateChannels(attachment, 0);
}

bool ChannelService::DelaysRelease(TimePoint now, const Attachment& attachment) {
  const ChannelMember* member = attachment.channels.get();
  return member != nullptr && !member->channels.empty() &&
         now - kChannelWarmUpTime < member->offer_time;
}

void ChannelService::UpdateMember(Attachment& attachment) {
  if (!attachment.channels) attachment.channels = std::make_unique<ChannelMember>();
  ChannelMember& member = *attachment.channels;
  const ChannelRoles roles = GetSpeakerRoles(attachment.role);
  if (member.role_version != attachment.state.role_version || member.speaker_roles != roles) {
    sender_.RemoveListener(attachment);
    UpdateChannels(attachment, roles);
  }
  if (attachment.emission.is_mixing) {
    sender_.AddListener(attachment);
  } else {
    sender_.RemoveListener(attachment);
  }
  if (clock_.now >= member.refusal_report_time) sender_.ReportRefusals(attachment);
  member.offer_time =
      attachment.emission.successor ? std::min(member.offer_time, clock_.now) : kDistantFuture;
  publisher_.CheckUplink(attachment);
}

void ChannelService::UpdateChannels(Attachment& attachment, ChannelRoles speaker_roles) {
  using Channel = ChannelMember::Channel;
  ChannelMember& member = *attachment.channels;
  member.role_version = attachment.state.role_version;
  member.speaker_roles = speaker_roles;
  const auto change_roles = [&](Channel& channel, ChannelRoles roles) {
    if (channel.roles == roles) return;
    requests_.AddRequest(std::make_unique<ChannelRequest>(
        RoleChange{channel.membership.channel_id, std::exchange(channel.roles, roles), roles}));
  };
  auto former_channels = std::exchange(member.channels, {});
  for (const ChannelMembership& membership : attachment.state.channels) {
    Channel& channel = member.channels.emplace_back(Channel{.start_time = clock_.now});
    for (Channel& former : former_channels) {
      if (former.membership.channel_id == membership.channel_id) std::swap(channel, former);
    }
    channel.membership = membership;
    change_roles(channel, membership.may_speak ? speaker_roles : speaker_roles & kSubscriberRole);
  }
  for (Channel& former : former_channels) change_roles(former, 0);
  std::stable_partition(member.channels.begin(), member.channels.end(),
                        [](const Channel& channel) { return channel.membership.is_stage; });
}

}  // namespace localemix
