#pragma once

// How the etcd members recover when there is no quorum to catch up from. All of them stop, and the
// one with the most up-to-date log founds a new cluster from its data. The first start of a cluster
// is a recovery from empty disks. See journal/etcd-life-cycle.md.

#include <optional>

#include "server/config/settings.h"
#include "server/etcd/etcd_history.h"
#include "server/etcd/etcd_log.h"

namespace localemix {

enum class EtcdState : uint8_t {
  kStopped,
  kRejoining,   // It has found a quorum, and is or will be a learner.
  kInstalling,  // It copies the founder's image.
  kVoting,
  kMaxValue = kVoting,
};

// What the supervisor of one etcd member tells the others.
struct EtcdStatus {
  EtcdState state{};
  // That of the running etcd process. Otherwise a random number, drawn on each stop and never
  // stored, so that a member starts from an image at most once.
  uint64_t member_id = 0;
  LogSummary log;                          // As of the last stop.
  std::vector<uint64_t> image_member_ids;  // To which this member, the founder, offers its image.
  // That of `log` while stopped. Once the member has an ID in a cluster, that of the cluster.
  EtcdHistory history;
  std::optional<LogPosition> corrupt_position;  // As in EtcdDisk.
  // Those that are still in force. Nullopt if the supervisor's release does not publish them.
  std::optional<std::vector<std::string>> lost_members;
  bool has_never_voted = false;  // As in EtcdDisk.
  LOCALEMIX_FIELDS(state, member_id, log, image_member_ids, history, corrupt_position, lost_members,
                   has_never_voted)
  bool operator==(const EtcdStatus&) const = default;
};

// In the order of `EtcdSettings::members`.
using EtcdStatuses = std::vector<Result<EtcdStatus>>;

// Returns the index of the member that offers an image for `member_id`.
std::optional<size_t> FindImageSource(const EtcdStatuses& statuses, uint64_t member_id);

// Succeeds if a recovery can begin: every member answers, unless all that do declare it lost.
Result<> CheckMembersAnswer(const EtcdSettings& settings, const EtcdStatuses& statuses);

// True if a majority votes or can still install an image.
bool CanElectLeader(const EtcdStatuses& statuses);

// Returns the index of the member that founds the new cluster, or the reason why none may yet.
Result<size_t> SelectBootstrapMember(const EtcdSettings& settings, const EtcdStatuses& statuses);

// True if a recovery from `founder` relies on `min_recovery_disks`, or on a disk that has never
// voted.
bool CanLoseCommits(const EtcdStatuses& statuses, const EtcdStatus& founder);

// Returns a term above that of every entry on the members' disks.
uint64_t SelectFoundingTerm(const EtcdStatuses& statuses);

}  // namespace localemix
