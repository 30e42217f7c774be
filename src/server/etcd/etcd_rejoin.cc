#include "server/etcd/etcd_rejoin.h"

#include <fmt/format.h>

#include <mutex>

#include "server/etcd/etcd_transaction.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

// Holds the ID of the only voter that may be removed. It needs no release: the ID is never reused.
constexpr char kRemovalKey[] = "/localemix/removable_voter";

// Returns the other members that have no voter, or one that may be removed.
std::vector<EtcdMember> ListRejoiningMembers(const EtcdSettings& settings,
                                             const RaftMembers& members,
                                             const std::string& removable_id) {
  std::vector<EtcdMember> rejoining;
  for (const EtcdMember& other : settings.members) {
    if (other.name == settings.name || settings.IsLost(other)) continue;
    const RaftMember* member = FindRaftMember(members, other.peer_address);
    if (member == nullptr || member->is_learner || std::to_string(member->id) == removable_id) {
      rejoining.push_back(other);
    }
  }
  return rejoining;
}

// Leaves no member at the address of the stopped voter `id`.
Result<RaftMembers> ReleaseVoter(const EtcdSettings& settings, EtcdMembership& quorum, uint64_t id,
                                 const PreemptionCheck& may_preempt) {
  const Result<EtcdResponse> lock = RunTransaction(quorum.GetClient(), {.reads = {{kRemovalKey}}});
  if (!lock) return MakeError(lock.error());
  EtcdCondition is_unchanged{EtcdCondition::Kind::kAbsent, kRemovalKey};
  if (!lock->entries.empty()) {
    is_unchanged = {EtcdCondition::Kind::kEqual, kRemovalKey, lock->entries[0].value};
  }
  Result<RaftMembers> members = quorum.ListMembers();
  if (!members) return members;
  const auto rejoining = ListRejoiningMembers(settings, *members, is_unchanged.value);
  const auto remove_member = [&](uint64_t member_id) -> Result<RaftMembers> {
    // Fails if another member has acquired the lock since the members were listed.
    const Result<EtcdResponse> acquisition = RunTransaction(
        quorum.GetClient(),
        {.conditions = {is_unchanged}, .puts = {{kRemovalKey, std::to_string(member_id)}}});
    if (!acquisition) return MakeError(acquisition.error());
    if (!acquisition->has_succeeded) return MakeError("another member rejoins first");
    return quorum.RemoveMember(member_id);
  };
  if (rejoining.empty()) return remove_member(id);
  const EtcdMember& other = rejoining.front();
  if (rejoining.size() > 1) {
    return MakeError(fmt::format(
        "{0} must finish its rejoin first; if it cannot return, pass --lost-members {0}",
        other.name));
  }
  if (!may_preempt(other)) return MakeError(other.name + " rejoins first");
  if (const RaftMember* member = FindRaftMember(*members, other.peer_address)) {
    // A learner needs the lock too, because it may be promoted at any time.
    if (auto result = remove_member(member->id); !result) return result;
  }
  // etcd refuses a second member at one address, so only one of several concurrent calls succeeds.
  return quorum.SetVoterAddress(id, other.peer_address);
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

Result<RaftMembers> ReplaceByLearner(const EtcdSettings& settings, EtcdMembership& quorum,
                                     const PreemptionCheck& may_preempt) {
  Result<RaftMembers> members = quorum.ListMembers();
  if (!members) return members;
  for (const EtcdMember& configured : settings.members) {
    const RaftMember* member = FindRaftMember(*members, configured.peer_address);
    if (member == nullptr) continue;
    // etcd allows one learner, so a lost one is removed too.
    const bool is_lost_learner = member->is_learner && settings.IsLost(configured);
    if (configured.name != settings.name && !is_lost_learner) continue;
    Result<RaftMembers> result = member->is_learner
                                     ? quorum.RemoveMember(member->id)
                                     : ReleaseVoter(settings, quorum, member->id, may_preempt);
    if (!result) return result;
  }
  return quorum.AddLearner(settings.GetOwnMember().peer_address);
}

}  // namespace localemix
