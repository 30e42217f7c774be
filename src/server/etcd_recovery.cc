#include "server/etcd_recovery.h"

#include <algorithm>

namespace localemix {
namespace {

size_t GetMajority(size_t voter_count) { return voter_count / 2 + 1; }

bool HasLog(const EtcdStatus& member) { return member.log != LogPosition{}; }

bool IsCandidate(const EtcdStatus& member) {
  return HasLog(member) && !member.is_running && !member.has_failed;
}

bool NeedsAnotherMember(const RecoveryView& view) {
  size_t running_count = 0;
  size_t known_voter_count = view.lost_count;
  size_t running_voter_count = 0;
  for (const EtcdStatus& member : view.members) {
    const bool is_known_voter = HasLog(member) && !member.is_rejoining;
    running_count += member.is_running ? 1 : 0;
    known_voter_count += is_known_voter ? 1 : 0;
    running_voter_count += member.is_running && is_known_voter ? 1 : 0;
  }
  // The number of voters lies between the known ones and all members. Try the lower bound first.
  return view.is_stalled ? running_voter_count < GetMajority(view.members.size() + view.lost_count)
                         : running_count < GetMajority(known_voter_count);
}

}  // namespace

bool CanBootstrap(const RecoveryView& view, size_t index) {
  return view.lost_count == 0 && (index == 0 || HasLog(view.members[0])) &&
         std::none_of(view.members.begin(), view.members.end(), HasSeenLeader);
}

bool CanRestart(const RecoveryView& view, size_t index) {
  const EtcdStatus* next = nullptr;
  for (const EtcdStatus& member : view.members) {
    if (IsCandidate(member) && (next == nullptr || member.log > next->log)) next = &member;
  }
  return next == &view.members[index] && NeedsAnotherMember(view);
}

}  // namespace localemix
