#include "server/etcd/etcd_recovery.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

namespace localemix {
namespace {

size_t GetMajority(const EtcdStatuses& statuses) { return statuses.size() / 2 + 1; }

bool IsDeclaredLost(const EtcdSettings& settings, const EtcdStatuses& statuses,
                    const EtcdMember& member) {
  return settings.IsLost(member) && absl::c_all_of(statuses, [&](const Result<EtcdStatus>& status) {
           return !status || !status->lost_members ||
                  absl::c_linear_search(*status->lost_members, member.name);
         });
}

// False for an empty disk, and for one whose every copy of the data is corrupt.
bool HasData(const EtcdStatus& status) {
  return status.corrupt_position ? status.log.position > LogPosition{} : status.log.max_term > 0;
}

// True if the disk proves to hold nothing that `founder` lacks. The log beside a corrupt database
// can prove that too.
bool IsCovered(const Result<EtcdStatus>& status, const EtcdStatus& founder) {
  return status && status->log.max_term > 0 && CanPrecede(status->history, founder.history) &&
         std::max(status->log.position, status->corrupt_position.value_or(LogPosition{})) <=
             founder.log.position;
}

size_t CountCoveredDisks(const EtcdStatuses& statuses, const EtcdStatus& founder) {
  return absl::c_count_if(
      statuses, [&](const Result<EtcdStatus>& status) { return IsCovered(status, founder); });
}

// Among logs that continue one another, the newest covers the most disks. The newest log of an
// unrelated minority does not.
size_t FindBestDisk(const EtcdStatuses& statuses) {
  const auto get_rank = [&](const Result<EtcdStatus>& status) {
    if (!status) return std::tuple(false, size_t{0}, LogPosition{});
    const size_t count = std::min(CountCoveredDisks(statuses, *status), GetMajority(statuses));
    return std::tuple(true, count, status->log.position);
  };
  return std::ranges::max_element(statuses, {}, get_rank) - statuses.begin();
}

// An unused image of release 0.2.0 names no cluster. A disk at the same position is its source.
const std::vector<uint64_t>& InferClusterIds(const EtcdStatuses& statuses, const EtcdStatus& disk) {
  if (!disk.history.cluster_ids.empty()) return disk.history.cluster_ids;
  const auto source = absl::c_find_if(statuses, [&](const Result<EtcdStatus>& status) {
    return status && status->log.position == disk.log.position &&
           !status->history.cluster_ids.empty();
  });
  return (source == statuses.end() ? disk : **source).history.cluster_ids;
}

// Returns the members that `founder` covers only if its unrecorded history includes their cluster.
std::vector<std::string_view> ListUnprovenAncestors(const EtcdSettings& settings,
                                                    const EtcdStatuses& statuses,
                                                    const EtcdStatus& founder) {
  const std::vector<uint64_t>& founder_ids = InferClusterIds(statuses, founder);
  std::vector<std::string_view> names;
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (!IsCovered(statuses[index], founder)) continue;
    const std::vector<uint64_t>& ids = statuses[index]->history.cluster_ids;
    if (!ids.empty() && !absl::c_linear_search(founder_ids, ids.back())) {
      names.push_back(settings.members[index].name);
    }
  }
  return names;
}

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
  std::vector<std::string_view> silent_names;
  std::optional<size_t> awaited_index;
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index]) continue;
    const EtcdMember& member = settings.members[index];
    silent_names.push_back(member.name);
    if (!awaited_index && !IsDeclaredLost(settings, statuses, member)) awaited_index = index;
  }
  if (!awaited_index) return {};
  std::string message =
      fmt::format("no quorum, and {} may have newer data ({}); start it",
                  settings.members[*awaited_index].name, statuses[*awaited_index].error());
  if (statuses.size() - silent_names.size() >= GetMajority(statuses)) {
    message += fmt::format(", or restart every other member with --lost-members {}",
                           fmt::join(silent_names, ","));
  }
  return MakeError(message);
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
  size_t disk_count = 0;
  bool has_corrupt_disk = false;
  for (size_t index = 0; index < statuses.size(); ++index) {
    const Result<EtcdStatus>& status = statuses[index];
    if (!status) continue;
    if (status->state != EtcdState::kStopped) {
      return MakeError(fmt::format("no quorum, and {} has not stopped for a recovery",
                                   settings.members[index].name));
    }
    disk_count += HasData(*status) ? 1 : 0;
    has_corrupt_disk |= status->corrupt_position.has_value();
  }
  const size_t founder = FindBestDisk(statuses);
  if (!statuses[founder]) return MakeError(statuses[founder].error());
  const std::string& founder_name = settings.members[founder].name;
  const bool is_empty = absl::c_none_of(statuses, [](const Result<EtcdStatus>& status) {
    return status && status->log.position > LogPosition{};
  });
  if (is_empty && has_corrupt_disk) {
    return MakeError(
        "no quorum, and every member's data is corrupt or missing; restore a disk, or restart all "
        "members with `data` moved away and restore the map");
  }
  const size_t covered_count = CountCoveredDisks(statuses, *statuses[founder]);
  const auto unrelated = absl::c_find_if(statuses, [&](const Result<EtcdStatus>& status) {
    return status && HasData(*status) && !CanPrecede(status->history, statuses[founder]->history);
  });
  if (covered_count < GetMajority(statuses) && unrelated != statuses.end()) {
    return MakeError(
        fmt::format("no quorum, only {} of {} members have data of one history, and the data of {} "
                    "is unrelated to that of {}; "
                    "first restart the members whose data is obsolete with `data` moved away",
                    covered_count, statuses.size(), founder_name,
                    settings.members[unrelated - statuses.begin()].name));
  }
  const uint32_t min_count = settings.min_recovery_disks;
  // Each committed entry is on a majority of the disks, so any majority includes it.
  const bool has_enough_disks = min_count > 0 ? std::max(disk_count, covered_count) >= min_count
                                              : covered_count >= GetMajority(statuses);
  // An image that no leader has written to is no data.
  const bool is_first_start =
      is_empty && (min_count == 1 || std::ranges::all_of(statuses, &Result<EtcdStatus>::has_value));
  const auto unproven_names = ListUnprovenAncestors(settings, statuses, *statuses[founder]);
  if (has_enough_disks && min_count == 0 &&
      covered_count - unproven_names.size() < GetMajority(statuses)) {
    return MakeError(fmt::format(
        "no quorum, and an earlier release did not record whether the data of {} continues that "
        "of {}; restart the members that have the older data with `data` moved away",
        founder_name, fmt::join(unproven_names, ", ")));
  }
  if (has_enough_disks || is_first_start) return founder;
  return MakeError(fmt::format(
      "no quorum, and only {} of {} members have data that is intact and of one history, so "
      "acknowledged changes may be missing; restore a disk, or restart {} with "
      "--min-recovery-disks {}",
      covered_count, statuses.size(), founder_name,
      std::max<size_t>(std::min(covered_count, disk_count), 1)));
}

bool CanLoseCommits(const EtcdStatuses& statuses, const EtcdStatus& founder) {
  // An unused image may be of a forced recovery, and a learner may have only a part of the log.
  const size_t disk_count = absl::c_count_if(statuses, [&](const Result<EtcdStatus>& status) {
    return IsCovered(status, founder) && !status->has_never_voted;
  });
  return founder.log.position > LogPosition{} && disk_count < GetMajority(statuses);
}

uint64_t SelectFoundingTerm(const EtcdStatuses& statuses) {
  uint64_t max_term = 0;
  for (const Result<EtcdStatus>& status : statuses) {
    if (status) max_term = std::max(max_term, status->log.max_term);
  }
  return GetNextFoundingTerm(max_term);
}

}  // namespace localemix
