#include "mixer/core/reserve_mixers.h"

namespace localemix {
namespace {

// Except in a join, it also precedes the first part, which so adds nothing to a surge of failovers.
constexpr Duration kPartInterval = 1s;
constexpr int kDirectoryMixersPerSite = 2;

bool HasReserveMixers(std::span<const Member> members) {
  std::array<int, kMaxSites> mixer_counts{};
  for (const Member& member : members)
    mixer_counts[ToInteger(member.site)] += member.role == MemberRole::kMixer ? 1 : 0;
  return std::ranges::max(mixer_counts) > kDirectoryMixersPerSite;
}

}  // namespace

void SendReserveMixers(TimePoint now, const MixerView& view, Attachment& attachment) {
  PlanState& state = attachment.planning;
  const TimePoint start_time =
      attachment.previous_holder == kNoNode ? kDistantPast : state.start_time;
  if (now < std::max(start_time, state.reserve_time) + kPartInterval) return;
  state.reserve_time = now;
  const Digest digest = view.map.GetMembersDigest();
  const std::span<const Member> members = view.map.GetMembers();
  if (std::exchange(state.members_digest, digest) != digest)
    state.reserve_index = HasReserveMixers(members) ? 0 : members.size();
  ReserveMixers message;
  for (; state.reserve_index < members.size() && !message.addresses.full(); ++state.reserve_index) {
    if (const Member& member = members[state.reserve_index]; member.role == MemberRole::kMixer)
      message.addresses.push_back(attachment.link.GetScope().SelectAddress(member));
  }
  if (!message.addresses.empty()) attachment.link.QueueMessage(message);
}

}  // namespace localemix
