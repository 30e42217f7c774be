#include "server/etcd/etcd_rejoin.h"

#include <fmt/format.h>

#include <mutex>

#include "server/etcd/etcd_transaction.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

// Holds the ID of the only voter that may be removed. It needs no release: the ID is never reused.
constexpr char kRemovalKey[] = "/localemix/removable_voter";

Result<> CheckOtherMembersVote(const EtcdSettings& settings, const RaftMembers& members,
                               const std::string& removable_id) {
  for (const EtcdMember& other : settings.members) {
    if (other.name == settings.name || settings.IsLost(other)) continue;
    const RaftMember* member = FindRaftMember(members, other.peer_address);
    if (member == nullptr || member->is_learner || std::to_string(member->id) == removable_id) {
      return MakeError(fmt::format(
          "{0} must finish its rejoin first; if it cannot return, pass --lost-members {0}",
          other.name));
    }
  }
  return {};
}

// Succeeds if the voter `id` may be removed. The compare-and-swap fails if another member has
// acquired that right since the members were listed.
Result<> AcquireRemovalLock(const EtcdSettings& settings, EtcdMembership& quorum, uint64_t id) {
  const Result<EtcdResponse> lock = RunTransaction(quorum.GetClient(), {.reads = {{kRemovalKey}}});
  if (!lock) return MakeError(lock.error());
  EtcdCondition is_unchanged{EtcdCondition::Kind::kAbsent, kRemovalKey};
  if (!lock->entries.empty()) {
    is_unchanged = {EtcdCondition::Kind::kEqual, kRemovalKey, lock->entries[0].value};
  }
  const EtcdTransaction acquisition{.conditions = {is_unchanged},
                                    .puts = {{kRemovalKey, std::to_string(id)}}};
  return quorum.ListMembers()
      .and_then([&](const RaftMembers& members) {
        return CheckOtherMembersVote(settings, members, is_unchanged.value);
      })
      .and_then([&] { return RunTransaction(quorum.GetClient(), acquisition); })
      .and_then([](const EtcdResponse& response) -> Result<> {
        if (!response.has_succeeded) return MakeError("another member rejoins first");
        return {};
      });
}

}  // namespace

std::optional<EtcdQuorum> FindQuorum(const EtcdSettings& settings, const EtcdStatuses& statuses) {
  std::optional<EtcdQuorum> fastest;
  std::once_flag first_success;
  RunConcurrentTasks(statuses.size(), statuses.size(), [&](size_t index, size_t /*thread*/) {
    if (!statuses[index] || statuses[index]->state != EtcdState::kVoting) return;
    auto member = std::make_unique<EtcdMembership>(settings.members[index].client_address,
                                                   settings.secrets_directory);
    if (!member->HasQuorum()) return;
    std::call_once(first_success, [&] { fastest = {std::move(member), statuses[index]->history}; });
  });
  return fastest;
}

Result<RaftMembers> ReplaceByLearner(const EtcdSettings& settings, EtcdMembership& quorum) {
  Result<RaftMembers> members = quorum.ListMembers();
  if (!members) return members;
  for (const EtcdMember& configured : settings.members) {
    const RaftMember* member = FindRaftMember(*members, configured.peer_address);
    if (member == nullptr) continue;
    // etcd allows one learner, so a lost one is removed too.
    const bool is_lost_learner = member->is_learner && settings.IsLost(configured);
    if (configured.name != settings.name && !is_lost_learner) continue;
    if (!member->is_learner) {
      const Result<> lock = AcquireRemovalLock(settings, quorum, member->id);
      if (!lock) return MakeError(lock.error());
    }
    if (auto result = quorum.RemoveMember(member->id); !result) return result;
  }
  return quorum.AddLearner(settings.GetOwnMember().peer_address);
}

}  // namespace localemix
