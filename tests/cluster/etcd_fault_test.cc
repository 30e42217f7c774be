// `localemix etcd` with corrupt, unrelated and full disks, and after an operator's intervention.

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <sys/resource.h>

#include <fstream>

#include "base/serialization.h"
#include "base/text.h"
#include "map/locale_map.h"
#include "server/etcd/etcd_disk.h"
#include "server/etcd/etcd_records.h"
#include "server/etcd/etcd_status_service.h"
#include "tests/cluster/etcd_cluster_test.h"
#include "tests/support/known_issue.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr char kSiteName[] = "stored-site-name";
constexpr char kCorruptSiteName[] = "stored-site-namd";

class EtcdFaultTest : public EtcdClusterTest {
 protected:
  EtcdClient CreateClient(size_t index) const {
    return EtcdClient({{members[index].http_listen}, layout.GetSecretsDirectory(), 3s});
  }

  fs::path GetDatabase(size_t index) const { return GetEtcdDirectory(index) / "member/snap/db"; }
  std::string ReadDatabase(size_t index) const {
    return ReadFile(GetDatabase(index), SIZE_MAX).value();
  }

  // Returns once every member has only its current directory.
  void WaitUntilVerified() {
    WaitUntilReady();
    for (const size_t index : all) {
      ASSERT_TRUE(WaitUntil([&] { return ListDirectory(GetDisk(index))->size() == 1; }, 60s));
    }
  }

  // Returns once the record is in every member's database.
  void WriteMapRecord() {
    const MapDelta delta = LocaleMap().MakeDelta({.sites = {.upserted = {{.name = kSiteName}}}});
    EtcdClient client = CreateClient(0);
    ASSERT_TRUE(WaitUntil(
        [&] {
          return AppendEtcdRecord(client, kNoEpoch, delta.epoch, EncodeDelta(delta)).has_value();
        },
        30s));
    for (const size_t index : all) {
      ASSERT_TRUE(
          WaitUntil([&] { return absl::StrContains(ReadDatabase(index), kSiteName); }, 30s));
    }
  }

  // Overwrites the file, so that a running etcd sees the change.
  void OverwriteDatabase(size_t index, const std::string& original,
                         const std::string& replacement) const {
    const std::string content = ReadDatabase(index);
    ASSERT_TRUE(absl::StrContains(content, original));
    std::fstream file(GetDatabase(index));
    for (size_t offset = 0; (offset = content.find(original, offset)) != std::string::npos;
         ++offset) {
      ASSERT_TRUE(file.seekp(static_cast<std::streamoff>(offset)) << replacement << std::flush);
    }
  }
  void CorruptMapRecord(size_t index) const {
    OverwriteDatabase(index, kSiteName, kCorruptSiteName);
  }

  // Starts all members, and returns whether `kForcedRecoveryKey` exists.
  bool RecoverAndCheckMarker() {
    StartMembers(all);
    WaitUntilReady();
    json response;
    const json request = {{"key", absl::Base64Escape(kForcedRecoveryKey)}};
    EXPECT_TRUE(WaitUntil(
        [&] { return !(response = CallMember(0, "/v3/kv/range", request)).is_null(); }, 30s));
    return response.contains("kvs");
  }

  void ExpectMapRecord() const {
    for (const size_t index : all) {
      EtcdClient client = CreateClient(index);
      Result<StoreContents> contents;
      ASSERT_TRUE(WaitUntil(
          [&] { return (contents = ReadEtcdRecords(client, kNoEpoch)).has_value(); }, 60s))
          << members[index].name << ": " << contents.error();
      EXPECT_EQ(contents->records.size(), 1U);
    }
  }

  // Makes member 0 the founder of the next recovery.
  void KillWithNewestLogOnFirstMember() {
    KillMembers({3, 4});
    WriteKey(0);
    ExpectAcknowledgedKeys({0, 1, 2});
    KillMembers({2, 1, 0});
  }

  // Writes beyond `max_file_size` fail, as on a full disk.
  void StartWithFileSizeLimit(size_t index, rlim_t max_file_size) {
    fs::remove(layout.GetLogFile(members[index]));
    std::signal(SIGXFSZ, SIG_IGN);
    rlimit original{};
    ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original), 0);
    const rlimit limit{max_file_size, original.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);
    StartMembers({index});
    ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &original), 0);
  }

  size_t CountEvents(size_t index, const std::string& event) const {
    const std::vector<std::string> parts = absl::StrSplit(ReadLog(index), '"' + event + '"');
    return parts.size() - 1;
  }

  // Kills member 2, and gives it a disk from before the last write, which 0 and 1 lack too.
  void LeaveLastWriteOnlyOnMembers3And4() {
    KillMembers({0, 1});
    WriteKey(2);
    launcher.PauseProcess(members[2].node_id);
    SaveDisk(2);
    launcher.ResumeProcess(members[2].node_id);
    WriteKey(2);
    KillMembers(all);
    RestoreDisk(2);
  }
};

TEST_F(EtcdFaultTest, RecoveryPassesOverAFounderWithACorruptRecord) {
  WriteMapRecord();
  KillWithNewestLogOnFirstMember();
  CorruptMapRecord(0);
  StartMembers(all);
  ExpectMapRecord();
  ExpectAcknowledgedKeys(all);
  EXPECT_THAT(ReadLog(0), HasSubstr("etcd_data_corrupt"));
}

TEST_F(EtcdFaultTest, RecoveryIgnoresDamageThatFollowsTheVerificationsRead) {
  WriteMapRecord();
  KillWithNewestLogOnFirstMember();
  const fs::path database = GetDatabase(0);
  const fs::path damaged_database = directory.GetPath() / "damaged_database";
  ASSERT_TRUE(WriteFileAtomically(
      damaged_database, absl::StrReplaceAll(ReadDatabase(0), {{kSiteName, kCorruptSiteName}})));
  // The creation of the verification's directory changes this time.
  const fs::file_time_type write_time = fs::last_write_time(GetDisk(0));
  StartMembers({1, 2, 3, 4, 0});
  ASSERT_TRUE(WaitUntil([&] { return fs::last_write_time(GetDisk(0)) != write_time; }, 60s));
  std::error_code error;  // After a stall of this process, the recovery has deleted the directory.
  fs::rename(damaged_database, database, error);
  ExpectMapRecord();
  ExpectAcknowledgedKeys(all);
}

TEST_F(EtcdFaultTest, RecoveryPassesOverACorruptDatabaseHeaderAndACorruptLog) {
  KillWithNewestLogOnFirstMember();
  ASSERT_TRUE(std::fstream(GetDatabase(0)) << std::string(8192, '\0') << std::flush);
  std::fstream segment(GetEtcdDirectory(1) / "member/wal/0000000000000000-0000000000000000.wal");
  ASSERT_TRUE(segment.seekp(9) << '\x7f' << std::flush);  // The type of the first record.
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
  ExpectFiveVoters();
}

TEST_F(EtcdFaultTest, RunningMemberReplacesItsCorruptDatabase) {
  WriteMapRecord();
  SleepUntil(ReadClock() + 3s);  // The verification after the start has ended.
  CorruptMapRecord(0);
  ExpectMapRecord();
}

// Every later append would fail on that member alone.
TEST_F(EtcdFaultTest, RecordWithADamagedVersionIsNotRead) {
  // etcd may read a small database from a copy in memory.
  const json padding = {{"key", "AA=="}, {"value", std::string(4096, 'A')}};
  ASSERT_TRUE(WaitUntil([&] { return !CallMember(0, "/v3/kv/put", padding).is_null(); }, 30s));
  WriteMapRecord();
  KillMembers({3, 4});  // The member then cannot replace its database before the reads.
  ASSERT_TRUE(WaitUntil([&] { return first_member.HasQuorum(); }, 30s));
  EtcdClient client = CreateClient(0);
  const std::string key = "/localemix/record/00000000000000000001";
  const auto revision =
      static_cast<char>(RunTransaction(client, {.reads = {{key}}}).value().entries.at(0).revision);
  // The fields create_revision, mod_revision and version of an mvccpb.KeyValue.
  const std::string prefix = key + '\x10' + revision + '\x18' + revision + '\x20';
  OverwriteDatabase(0, prefix + '\x01', prefix + '\x00');
  for (const Epoch after : {kNoEpoch, Epoch{1}}) EXPECT_FALSE(ReadEtcdRecords(client, after));
}

TEST_F(EtcdFaultTest, SpaceAlarmIsNoCorruption) {
  WriteMapRecord();
  const std::string id = std::to_string(ListRaftMembers().at(0).id);
  ASSERT_TRUE(CreateClient(0).CallMethod(
      "/v3/maintenance/alarm", {{"action", "ACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", id}}));
  KillMembers(all);
  StartMembers(all);
  WaitUntilVerified();
  ExpectMapRecord();
}

TEST_F(EtcdFaultTest, RejoinDoesNotSpreadTheLeadersCorruptDatabase) {
  WriteMapRecord();
  json status;
  ASSERT_TRUE(WaitUntil(
      [&] {
        status = CallMember(0, "/v3/maintenance/status", json::object());
        return status.contains("leader");  // It is absent during an election.
      },
      30s));
  const RaftMembers raft_members = ListRaftMembers();
  const size_t leader = *std::ranges::find(all, status.at("leader"), [&](size_t index) {
    return json(std::to_string(FindRaftMember(raft_members, members[index].peer_address)->id));
  });
  CorruptMapRecord(leader);
  const size_t follower = (leader + 1) % all.size();
  KillMembers({follower});
  StartMembers({follower});
  ExpectMapRecord();
}

TEST_F(EtcdFaultTest, DiskFromBeforeAnEmptyStartDoesNotSupersedeCurrentOnes) {
  WriteKey(0);
  KillMembers(all);
  StartMembers(all);
  WaitUntilVerified();
  KillMembers(all);
  SaveDisk(4);
  WipeMembers(all);
  acknowledged_keys.clear();
  StartMembers(all);
  WaitUntilReady();
  KillMembers({0});  // A learner must inherit the history.
  StartMembers(all);
  WaitUntilReady();
  WriteKey(0);

  KillMembers(all);
  RestoreDisk(4);
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
}

// The directories of the previous release differ only in the lack of an origin file.
TEST_F(EtcdFaultTest, RecoversAndRejoinsFromDirectoriesWithoutAnOrigin) {
  KillMembers({0, 1});
  WriteKey(2);
  KillMembers(all);
  for (const size_t index : all) ASSERT_TRUE(fs::remove(GetEtcdDirectory(index) / "origin"));
  for (const Indices& victims : {Indices{2}, all, Indices{}}) {
    StartMembers(all);
    WaitUntilReady();
    WriteKey(0);
    KillMembers(victims);
  }
  ExpectAcknowledgedKeys(all);
}

TEST_F(EtcdFaultTest, ExchangesStatusesWithThePreviousRelease) {
  // Voting, member ID 7, position (2, 9), maximum term 3, and an image for member ID 8.
  const std::string released_status = "\x03\x07\x02\x09\x03\x01\x08";
  const EtcdSettings settings = LoadEtcdSettings(layout.GetConfigFile(members[0])).value();
  KillMembers({4});
  HttpServer server("token");
  server.AddRoute(
      HttpMethod::kGet, "/v1/status",
      [&](const HttpRequest& /*request*/) { return HttpResponse{.body = released_status}; },
      HttpAccess::kPublic);
  ASSERT_TRUE(server.StartWithMutualTls(settings.members[4].supervisor_address,
                                        settings.secrets_directory));
  const EtcdStatuses statuses = FetchEtcdStatuses(settings);
  EXPECT_EQ(statuses[4], (EtcdStatus{EtcdState::kVoting, 7, {{2, 9}, 3}, {8}}));

  const EtcdStatus& status = statuses[0].value();
  Bytes expected;
  for (const Bytes& field : {Serialize(status.state), Serialize(status.member_id),
                             Serialize(status.log), Serialize(status.image_member_ids)}) {
    expected.insert(expected.end(), field.begin(), field.end());
  }
  const auto response = SendHttpRequest({.server = settings.members[0].supervisor_address,
                                         .path = "/v1/status",
                                         .secrets_directory = settings.secrets_directory});
  EXPECT_EQ(response.value().body, ToStringView(expected));
}

TEST_F(EtcdFaultTest, MinRecoveryDisksInAFileAppliesOnce) {
  KillMembers(all);
  WipeMembers({0, 1, 2});
  OverrideSettings(all, {{"min_recovery_disks", "1"}});
  StartMembers(all);
  WaitUntilReady();
  WriteKey(0);
  WaitUntilVerified();

  KillMembers(all);
  WipeMembers({2, 3, 4});
  OverrideSettings(all, {});  // Saving the file again does not renew it.
  StartMembers(all);
  EXPECT_FALSE(WaitUntil([&] { return TryToWriteKey(0); }, 10s));

  KillMembers(all);
  for (const size_t index : all) {
    EXPECT_EQ(CountEvents(index, "etcd_min_recovery_disks_ignored"), 1);
    std::filesystem::remove(GetDisk(index).parent_path() / "min_recovery_disks.used");
  }
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);
}

TEST_F(EtcdFaultTest, MarksOnlyARecoveryThatCanLoseCommits) {
  OverrideSettings(all, {{"min_recovery_disks", "1"}, {"min_recovery_disks_scope", "always"}});
  KillMembers({4});  // A promoted learner counts.
  StartMembers({4});
  ASSERT_TRUE(WaitUntil([&] { return CountEvents(4, "etcd_starting") >= 2; }, 60s));
  WaitUntilVerified();
  KillMembers(all);
  WipeMembers({0, 1});
  EXPECT_FALSE(RecoverAndCheckMarker());
  KillMembers(all);
  WipeMembers({0, 1, 2});
  EXPECT_TRUE(RecoverAndCheckMarker());
}

TEST_F(EtcdFaultTest, MarksTheRepetitionOfAnInterruptedForcedRecovery) {
  OverrideSettings(all, {{"min_recovery_disks", "1"}, {"min_recovery_disks_scope", "always"}});
  KillMembers(all);
  WipeMembers({2, 3, 4});
  // Only member 4 installed the image of the first attempt.
  const uint64_t term = GetNextFoundingTerm(ReadEtcdLog(GetEtcdDirectory(0))->summary.max_term);
  EtcdImage image =
      CreateEtcdImage(GetEtcdDirectory(0), term, {{1, "https://127.0.0.1:1"}}).value();
  AppendKey(kForcedRecoveryKey, image);
  ASSERT_TRUE(InstallEtcdImage(localemix::GetEtcdDirectory(GetDisk(4), 1), image, 1));
  EXPECT_TRUE(RecoverAndCheckMarker());
}

TEST_F(EtcdFaultTest, MarksARecoveryWhoseMajorityIncludesALearner) {
  const auto has_log = [&] {
    const auto paths = ListDirectory(GetDisk(4));
    return paths && !paths->empty() &&
           ReadEtcdLog(*paths->begin()).value_or(StoredLog()).summary.max_term > 0;
  };
  // An attempt fails if the promotion precedes the kill.
  const auto interrupt_rejoin = [&] {
    WipeMembers({4});
    StartMembers({4});
    EXPECT_TRUE(WaitUntil(has_log, 30s));
    KillMembers({4});
    const RaftMembers raft_members = ListRaftMembers();
    const RaftMember* member = FindRaftMember(raft_members, members[4].peer_address);
    return member != nullptr && member->is_learner;
  };
  ASSERT_TRUE(WaitUntil(interrupt_rejoin, 120s));
  KillMembers(all);
  WipeMembers({2, 3});
  EXPECT_TRUE(RecoverAndCheckMarker());
}

TEST_F(EtcdFaultTest, LostMemberIsAwaitedAgainAfterItsReturn) {
  const Indices survivors = {0, 1, 2};
  KillMembers({3, 4});
  WriteKey(0);
  KillMembers(all);
  const SettingOverrides declaration = {{"lost_members", members[3].name + "," + members[4].name}};
  OverrideSettings(survivors, declaration);
  StartMembers(survivors);
  WriteKey(0);
  StartMembers(all);
  WaitUntilReady();
  for (const size_t index : survivors) {
    EXPECT_TRUE(
        WaitUntil([&] { return CountEvents(index, "etcd_lost_member_returned") == 2; }, 30s));
  }

  LeaveLastWriteOnlyOnMembers3And4();
  StartMembers(survivors);
  EXPECT_FALSE(WaitUntil([&] { return TryToWriteKey(2); }, 5s));
  StartMembers(all);
  WaitUntilReady();
  ExpectAcknowledgedKeys(all);

  // Saving the file again is a new declaration.
  KillMembers(all);
  OverrideSettings(survivors, declaration);
  StartMembers(survivors);
  ExpectAcknowledgedKeys(survivors);
}

TEST_F(EtcdFaultTest, OthersStartFromTheImageOfAFounderWithAFullDisk) {
  KillWithNewestLogOnFirstMember();
  StartMembers({1, 2, 3, 4});
  SleepUntil(ReadClock() + 3s);  // They poll at their longest interval.
  StartWithFileSizeLimit(0, 8 << 10);
  ExpectAcknowledgedKeys({1});
}

TEST_F(EtcdFaultTest, LearnerWithAFullDiskBacksOff) {
  KillMembers({4});
  WriteKey(0);
  StartWithFileSizeLimit(4, 1 << 20);
  ASSERT_TRUE(WaitUntil([&] { return CountEvents(4, "etcd_starting") > 0; }, 30s));
  // The sixth start follows backoffs of 0, 1, 2, 4 and 8 s.
  EXPECT_FALSE(WaitUntil([&] { return CountEvents(4, "etcd_starting") >= 6; }, 10s));
  EXPECT_GE(CountEvents(4, "etcd_starting"), 2U);
}

TEST_F(EtcdFaultTest, EveryLogLineIsAnEvent) {
  launcher.StopProcess(members[0].node_id, 30s);
  StartWithFileSizeLimit(0, 1 << 20);  // etcd prints a panic.
  ASSERT_TRUE(WaitUntil([&] { return CountEvents(0, "etcd_stopping") > 0; }, 30s));
  KillMembers(all);
  EXPECT_THAT(ReadLog(0), HasSubstr("file too large"));
  for (const size_t index : all) {
    const std::string log = ReadLog(index);
    for (const auto line : absl::StrSplit(log, '\n', absl::SkipEmpty())) {
      const json event = json::parse(line, nullptr, false);
      EXPECT_TRUE(event.contains("time") && event.contains("level") && event.contains("event"))
          << line;
    }
  }
}

using EtcdKnownIssueTest = EtcdFaultTest;

// Members 0, 1 and 2 cannot tell this from a cluster that never acknowledged the last write.
TEST_F(EtcdKnownIssueTest, LostMembersAndAnOldDiskLoseNoWrite) {
  LeaveLastWriteOnlyOnMembers3And4();
  OverrideSettings({0, 1, 2}, {{"lost_members", members[3].name + "," + members[4].name}});
  StartMembers({0, 1, 2});
  WriteKey(0);
  ExpectKnownFailure([&] { ExpectAcknowledgedKeys({0}); });
}

// Nor can they tell this from the state above, in which they must wait.
TEST_F(EtcdKnownIssueTest, RestartedMajorityServesWithoutTheOtherMembers) {
  KillMembers(all);
  StartMembers({0, 1, 2, 3});
  const auto is_waiting = [&] {
    return absl::StrContains(ReadLog(0), members[4].name + " may have newer data");
  };
  ASSERT_TRUE(WaitUntil([&] { return is_waiting() || TryToWriteKey(0); }, 30s));
  ExpectKnownFailure([&] { EXPECT_TRUE(WaitUntil([&] { return TryToWriteKey(0); }, 5s)); });
}

}  // namespace
}  // namespace localemix
