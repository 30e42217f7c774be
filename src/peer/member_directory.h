#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "protocol/member.h"

namespace localemix {

// The cluster's members, indexed for one server.
class MemberDirectory {
 public:
  explicit MemberDirectory(NodeId local_id) : local_id_(local_id) {}

  void SetMembers(std::span<const Member> members);

  NodeId GetLocalId() const { return local_id_; }
  // Both return null for a server that is not listed.
  const Member* FindMember(NodeId id) const {
    const auto entry = indices_.find(id);
    return entry == indices_.end() ? nullptr : &members_[entry->second];
  }
  const Member* FindLocalMember() const { return FindMember(local_id_); }
  // The index of this server among the mixers of its site, or 0 if it is not one of them.
  size_t GetLocalMixerIndex() const { return local_mixer_index_; }
  bool IsMixer(NodeId id) const;
  bool IsLocalSite(SiteId site) const { return local_site_ == site; }

  // All three are in ascending order.
  std::span<const Member> GetMembers() const { return members_; }
  std::span<const NodeId> GetMixers(SiteId site) const { return mixers_[ToInteger(site)]; }
  std::span<const SiteId> GetMixerSites() const { return mixer_sites_; }

 private:
  NodeId local_id_;
  std::optional<SiteId> local_site_;
  size_t local_mixer_index_ = 0;
  std::vector<Member> members_;
  absl::flat_hash_map<NodeId, uint32_t> indices_;
  std::array<std::vector<NodeId>, kMaxSites> mixers_;
  std::vector<SiteId> mixer_sites_;
};

}  // namespace localemix
