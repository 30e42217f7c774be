#include "server/etcd/etcd_recovery.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

namespace localemix {
namespace {

size_t GetMajority(const EtcdStatuses& statuses) { return statuses.size() / 2 + 1; }

}  // namespace

std::optional<size_t> FindImageSource(const EtcdStatuses& statuses, uint64_t member_id) {
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index] && absl::c_linear_search(statuses[index]->image_member_ids, member_id)) {
      return index;
    }
  }
  return std::nullopt;
}

Result<> CheckMembersAnswer(const EtcdSettings& settings, const EtcdStatuses& statuses) {
  for (size_t index = 0; index < statuses.size(); ++index) {
    const EtcdMember& member = settings.members[index];
    if (statuses[index] || settings.IsLost(member)) continue;
    return MakeError(fmt::format(
        "no quorum, and {0} may have newer data ({1}); start it, or pass --lost-members {0}",
        member.name, statuses[index].error()));
  }
  return {};
}

bool CanElectLeader(const EtcdStatuses& statuses) {
  const size_t voter_count = absl::c_count_if(statuses, [&](const Result<EtcdStatus>& status) {
    return status &&
           (status->state == EtcdState::kVoting || FindImageSource(statuses, status->member_id));
  });
  return voter_count >= GetMajority(statuses);
}

Result<size_t> SelectBootstrapMember(const EtcdSettings& settings, const EtcdStatuses& statuses) {
  if (auto result = CheckMembersAnswer(settings, statuses); !result) {
    return MakeError(result.error());
  }
  size_t founder = 0;
  size_t disk_count = 0;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Result<EtcdStatus>& status = statuses[index];
    if (!status) continue;
    if (status->state != EtcdState::kStopped) {
      return MakeError(fmt::format("no quorum, and {} has not stopped for a recovery",
                                   settings.members[index].name));
    }
    disk_count += status->log.max_term > 0 ? 1 : 0;
    if (!statuses[founder] || status->log.position > statuses[founder]->log.position) {
      founder = index;
    }
  }
  // Each committed entry is on a majority of the disks, so any majority includes it.
  const size_t required_count =
      settings.min_recovery_disks > 0 ? settings.min_recovery_disks : GetMajority(statuses);
  const bool is_first_start = disk_count == 0 && settings.lost_members.empty();
  if (disk_count >= required_count || is_first_start) return founder;
  return MakeError(fmt::format(
      "no quorum, and only {0} of {1} members have data, so acknowledged changes may be missing; "
      "restore a disk, or restart {2} with --min-recovery-disks {0}",
      disk_count, statuses.size(), settings.members[founder].name));
}

uint64_t SelectFoundingTerm(const EtcdStatuses& statuses) {
  uint64_t max_term = 0;
  for (const Result<EtcdStatus>& status : statuses) {
    if (status) max_term = std::max(max_term, status->log.max_term);
  }
  return GetNextFoundingTerm(max_term);
}

}  // namespace localemix
