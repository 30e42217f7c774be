// `localemix etcd` with five real etcd members.

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/random.h"
#include "net/clock.h"
#include "server/etcd/etcd_log.h"
#include "server/etcd/etcd_status_service.h"
#include "server/etcd/etcd_transaction.h"
#include "tests/cluster/etcd_cluster_test.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

class EtcdLifeCycleTest : public EtcdClusterTest {
 protected:
  // Kills land in every phase of a rejoin and of a recovery. Those of `wiped_members` erase the
  // disk.
  void RunRandomKills(const Indices& wiped_members) {
    Random random(GTEST_FLAG_GET(random_seed));
    WriteKey(0);
    for (int round = 0; round < 15; ++round) {
      Indices victims = all;
      std::shuffle(victims.begin(), victims.end(), random);
      victims.resize(1 + random() % 3);
      KillMembers(victims);
      std::erase_if(victims,
                    [&](size_t index) { return !absl::c_linear_search(wiped_members, index); });
      WipeMembers(victims);
      StartMembers(all);
      for (const TimePoint end = ReadClock() + FromMilliseconds(1500 * random.DrawFraction());
           ReadClock() < end;) {
        TryToWriteKey(random() % all.size());
      }
    }
    WaitUntilReady();
    ExpectAcknowledgedKeys(all);
    ExpectFiveVoters();
  }

  // Expects a minimum of four voters during the life of the thread.
  std::jthread ObserveVoterCount() const {
    return std::jthread([this](const std::stop_token& stop_token) {
      EtcdMembership member(members[0].http_listen, layout.GetSecretsDirectory());
      std::ptrdiff_t min_voter_count = 5;
      while (!stop_token.stop_requested()) {
        const Result<RaftMembers> listed = member.ListMembers();
        if (!listed) continue;
        min_voter_count = std::min(min_voter_count,
                                   absl::c_count_if(*listed, std::not_fn(&RaftMember::is_learner)));
      }
      EXPECT_EQ(min_voter_count, 4);
    });
  }
};

TEST_F(EtcdLifeCycleTest, EmptyAndOldDisksRejoinAsLearners) {
  KillMembers({0});
  SaveDisk(0);
  StartMembers({0});
  WaitUntilReady();
  WriteKey(0);
  KillMembers({0, 1});
  RestoreDisk(0);
  WipeMembers({1});
  for (const size_t index : {0, 1}) fs::remove(layout.GetLogFile(members[index]));

  StartMembers({0, 1});
  WaitUntilReady();
  for (const size_t index : {0, 1}) {
    EXPECT_THAT(ReadLog(index), testing::HasSubstr(R"("is_learner":true)"));
    EXPECT_THAT(ReadLog(index), testing::Not(testing::HasSubstr(R"("is_learner":false)")));
  }
  ExpectFiveVoters();
  KillMembers({3, 4});
  ExpectAcknowledgedKeys({0, 1, 2});
}

// Plain etcd would elect a leader among members 0, 1 and 2, none of which has the key.
TEST_F(EtcdLifeCycleTest, OldDiskFormsNoQuorumWithLaggingMembers) {
  KillMembers({0, 1});
  WriteKey(2);
  launcher.PauseProcess(members[2].node_id);
  SaveDisk(2);
  launcher.ResumeProcess(members[2].node_id);
  WriteKey(2);
  KillMembers(all);
  RestoreDisk(2);

  StartMembers({0, 1, 2});
  EXPECT_FALSE(WaitUntil([&] { return TryToWriteKey(2); }, 7s));
  EXPECT_THAT(ReadLog(2), testing::HasSubstr(members[3].name + " may have newer data"));
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, RestartsWithoutMembersThatAreDeclaredLost) {
  KillMembers({3, 4});
  WriteKey(0);
  KillMembers(all);
  OverrideSettings({0, 1, 2}, {{"lost_members", members[3].name + "," + members[4].name}});
  StartMembers({0, 1, 2});
  ExpectAcknowledgedKeys({0, 1, 2});
}

// Two of the four remaining voters lose their disks, so no quorum can remove them.
TEST_F(EtcdLifeCycleTest, RecoversFromTheLossOfTwoDisksDuringARejoin) {
  KillMembers({4});
  WriteKey(0);
  const uint64_t id = FindRaftMember(ListRaftMembers(), members[4].peer_address)->id;
  ASSERT_TRUE(first_member.RemoveMember(id));
  WriteKey(0);
  WipeMembers({0, 1});
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, RecoversAgainIfTheFounderDiesBeforeItsImageIsFetched) {
  WriteKey(0);
  ExpectAcknowledgedKeys(all);
  KillMembers({4, 3, 2, 1, 0});
  StartMembers({1, 2, 3, 4});
  const EtcdSettings settings = LoadEtcdSettings(layout.GetConfigFile(members[0])).value();
  RaftMembers image_members = {{1, FormatEtcdUrl(members[0].peer_address)}};
  EtcdStatuses statuses;
  for (const size_t index : {1, 2, 3, 4}) {
    ASSERT_TRUE(WaitUntil(
        [&] { return (statuses = FetchEtcdStatuses(settings))[index].has_value(); }, 30s));
    image_members.push_back(
        {statuses[index]->member_id, FormatEtcdUrl(members[index].peer_address)});
  }
  const fs::path etcd_directory = GetEtcdDirectory(0);
  const EtcdImage image =
      CreateEtcdImage(etcd_directory, SelectFoundingTerm(statuses), image_members).value();
  ASSERT_TRUE(InstallEtcdImage(etcd_directory, image, image_members[0].id));

  StartMembers({0});
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  for (const size_t index : all) {
    EXPECT_THAT(ReadLog(index), testing::Not(testing::HasSubstr(R"("is_learner":true)")));
  }
}

// With three voters, a write would be acknowledged on two disks, which are a minority.
TEST_F(EtcdLifeCycleTest, ConcurrentRejoinsLeaveFourVoters) {
  KillMembers({3, 4});
  WriteKey(0);
  const std::jthread observer = ObserveVoterCount();
  StartMembers({3, 4});
  WaitUntilReady();
}

enum class RejoinPhase { kLocked, kRemoved, kLearner };

class InterruptedRejoinTest : public EtcdLifeCycleTest,
                              public testing::WithParamInterface<RejoinPhase> {};

TEST_P(InterruptedRejoinTest, DoesNotBlockAnotherRejoin) {
  KillMembers({4});
  WriteKey(0);
  const uint64_t id = FindRaftMember(ListRaftMembers(), members[4].peer_address)->id;
  ASSERT_TRUE(RunTransaction(first_member.GetClient(),
                             {.puts = {{"/localemix/removable_voter", std::to_string(id)}}}));
  if (GetParam() >= RejoinPhase::kRemoved) {
    ASSERT_TRUE(first_member.RemoveMember(id));
  }
  if (GetParam() == RejoinPhase::kLearner) {
    ASSERT_TRUE(first_member.AddLearner(members[4].peer_address));
  }
  const std::jthread observer = ObserveVoterCount();

  KillMembers({3});
  StartMembers({3});
  ASSERT_TRUE(WaitUntil([&] { return TryToWriteKey(3); }, 60s));
  KillMembers({2});
  WriteKey(3);
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

INSTANTIATE_TEST_SUITE_P(Phases, InterruptedRejoinTest,
                         testing::Values(RejoinPhase::kLocked, RejoinPhase::kRemoved,
                                         RejoinPhase::kLearner));

TEST_F(EtcdLifeCycleTest, RecoversFromTheLossOfMostDisksOnlyWhenAllowed) {
  WriteKey(0);
  ExpectAcknowledgedKeys(all);
  WipeMembers({0, 1, 2});
  StartMembers(all);
  EXPECT_TRUE(
      WaitUntil([&] { return absl::StrContains(ReadLog(0), "--min-recovery-disks 2"); }, 30s));
  EXPECT_FALSE(TryToWriteKey(3));

  KillMembers({3, 4});
  OverrideSettings({3, 4}, {{"min_recovery_disks", "2"}});
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, RecoversAndRejoinsAfterASnapshot) {
  const auto has_snapshot = [&] {
    return ReadEtcdLog(GetEtcdDirectory(0)).value().log.snapshot.index > 0;
  };
  const auto write_batch = [&] {
    for (int count = 0; count < 200; ++count) {
      std::ignore = first_member.GetClient().CallMethod("/v3/kv/put", {{"key", "AA=="}});
    }
    return has_snapshot();
  };
  WriteKey(0);
  ASSERT_TRUE(WaitUntil(write_batch, 60s));
  for (const Indices& victims : {all, Indices{0}, all}) {
    WriteKey(0);
    KillMembers(victims);
    StartMembers(all);
    WaitUntilReady();
  }
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdLifeCycleTest, RandomKillsLoseNoAcknowledgedWrite) { RunRandomKills({}); }

TEST_F(EtcdLifeCycleTest, RandomWipesOfAMinorityLoseNoAcknowledgedWrite) { RunRandomKills({0, 1}); }

TEST_F(EtcdLifeCycleTest, LogPositionAgreesWithEtcdAndIgnoresATornRecord) {
  WriteKey(0);
  ExpectAcknowledgedKeys({0});
  const json status = CallMember(0, "/v3/maintenance/status", json::object());
  const LogPosition expected{std::stoull(status.at("raftTerm").get<std::string>()),
                             std::stoull(status.at("raftIndex").get<std::string>())};
  const fs::path etcd_directory = GetEtcdDirectory(0);
  const auto read_position = [&] { return ReadEtcdLog(etcd_directory).value().summary.position; };
  EXPECT_TRUE(WaitUntil([&] { return read_position() == expected; }, 10s));
  KillMembers({0});

  std::fstream segment(etcd_directory / "member/wal/0000000000000000-0000000000000000.wal");
  const std::string content(std::istreambuf_iterator<char>(segment), {});
  const auto key_offset = static_cast<std::streamoff>(content.rfind("test-key-"));
  // An interrupted write leaves zeros from a sector boundary on.
  const std::streamoff sector_offset = key_offset / 512 * 512;
  ASSERT_TRUE(segment.seekp(sector_offset)
              << std::string(content.size() - sector_offset, '\0') << std::flush);
  EXPECT_THAT(read_position().index,
              testing::AllOf(testing::Gt(all.size()), testing::Lt(expected.index)));
}

}  // namespace
}  // namespace localemix
