#include "peer/member_directory.h"

#include <algorithm>

namespace localemix {

void MemberDirectory::SetMembers(std::span<const Member> members) {
  *this = MemberDirectory(local_id_);
  members_.assign(members.begin(), members.end());
  std::sort(members_.begin(), members_.end(),
            [](const Member& left, const Member& right) { return left.id < right.id; });
  for (uint32_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    indices_[member.id] = index;
    if (member.id == local_id_) local_site_ = member.site;
    if (member.role != MemberRole::kMixer) continue;
    std::vector<NodeId>& site_mixers = mixers_[ToInteger(member.site)];
    if (member.id == local_id_) local_mixer_index_ = site_mixers.size();
    site_mixers.push_back(member.id);
  }
  for (size_t site = 0; site < kMaxSites; ++site) {
    if (!mixers_[site].empty()) mixer_sites_.push_back(static_cast<SiteId>(site));
  }
}

bool MemberDirectory::IsMixer(NodeId id) const {
  const Member* member = FindMember(id);
  return member != nullptr && member->role == MemberRole::kMixer;
}

}  // namespace localemix
