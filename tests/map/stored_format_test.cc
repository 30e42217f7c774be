#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/text.h"
#include "map/map_backup.h"

namespace localemix {
namespace {

using testing::HasSubstr;

// Sets every field of every kind of record.
LocaleMap MakeFixtureMap() {
  const Member mixer{NodeId{300},
                     MemberRole::kMixer,
                     MemberState::kDraining,
                     SiteId{1},
                     MakeIpv4Address(0xC0000201, 7000),
                     MakeIpv4Address(0xC0000202, 7001),
                     6400};
  const Locale locale{{InstanceId{2}, 7, -3, 4}, {{SiteId{1}, NodeId{300}, 0b110, 5, 200}}};
  LocaleMap map;
  EXPECT_TRUE(map.ApplyDelta(
      {.epoch = Epoch{1000},
       .change = {
           .leader = NodeId{9},
           .policy = Policy::kMinSum,
           .world_settings = WorldSettings{35, 1.5, AttenuationCurve::kLinear},
           .sites = {.upserted = {{SiteId{1}, "Tokyo"}, {SiteId{0}, "Pune"}}},
           .members = {.upserted = {mixer}},
           .sanctions = {.upserted = {{PlayerId{UINT64_MAX}, {true, false, UnixTime{5s}}}}},
           .placement = {.locales = {.upserted = {locale}},
                         .overrides = {.upserted = {{PlayerId{77}, SiteId{1}}}},
                         .standby_plans = {.upserted = {{SiteId{1}, {{SiteId{0}, 99}}}}}}}}));
  return map;
}

constexpr char kVersion1Snapshot[] =
    "01e807000000010901010100000c420000c03f010002000450756e650105546f6b796f0001ac0200010100"
    "000000000000000000ffffc0000201d83600000000000000000000ffffc0000202d93680320001ffffffff"
    "ffffffffff01010080ade2040001020705080101ac020605c800014d01000101010063";

// A failure means that existing stores and backups have become unreadable. Stored deltas name the
// digest of their base, so that must not change either.
TEST(StoredFormatTest, ReadsVersion1WithAnUnchangedDigest) {
  LocaleMap map;
  ASSERT_TRUE(
      map.ApplyDelta(DecodeDelta(ToByteView(absl::HexStringToBytes(kVersion1Snapshot))).value()));
  EXPECT_EQ(map.GetVersion(), MakeFixtureMap().GetVersion());
  EXPECT_EQ(FormatDigest(map.GetDigest()), "fe1fc0c3ac63477b");
}

// Once a version is released, a change needs a new kMapFormatVersion and a reader for the old one.
TEST(StoredFormatTest, Version2AddsExtraAddressesAndTablesToVersion1) {
  MapDelta snapshot = MakeFixtureMap().MakeSnapshot();
  snapshot.change.kicks.upserted = {{PlayerId{7}, Epoch{8}, UnixTime{1us}, UnixTime{2us}}};
  snapshot.change.receipts.upserted = {{9, 10, UnixTime{3us}}};
  snapshot.change.members.upserted[0].extra_client_addresses = {MakeIpv4Address(1, 2)};
  std::string expected = kVersion1Snapshot;
  expected.insert(expected.find("d9368032") + 8, "0100000000000000000000ffff0000000102");
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(EncodeDelta(snapshot), "")),
            "02" + expected.substr(2) + "000107080204" + "0001090a06");
}

TEST(StoredFormatTest, Version3AddsTheHistoryToVersion2) {
  Bytes stored = EncodeDelta(MakeFixtureMap().MakeSnapshot());
  stored[0] = 3;
  for (const uint8_t byte : {1, 1, 7, 8, 9, 1, 10}) stored.push_back(byte);
  stored.resize(stored.size() + 10);  // The zeros of an IPv4-mapped address.
  for (const uint8_t byte : {255, 255, 0, 0, 0, 11, 12, 13}) stored.push_back(byte);
  const MapHistory history{.branches = {{7, Epoch{8}}},
                           .deployment_id = 9,
                           .removed_members = {{NodeId{10}, MakeIpv4Address(11, 12)}}};

  LocaleMap map;
  ASSERT_TRUE(map.ApplyDelta(DecodeDelta(stored).value()));
  EXPECT_EQ(map.GetVersion(), MakeFixtureMap().GetVersion());
  EXPECT_EQ(Serialize(map.MakeSnapshot().change.history.value()), Serialize(history));
}

TEST(StoredFormatTest, Version4AddsTheHistoryAndTheCapacitySourcesToVersion2) {
  MapDelta snapshot = MakeFixtureMap().MakeSnapshot();
  Bytes expected = EncodeDelta(snapshot);
  expected[0] = 4;
  for (const uint8_t byte : {1, 1, 7, 8, 9, 0, 1, 10, 11, 1, 2}) expected.push_back(byte);
  snapshot.change.history = {
      .branches = {{7, Epoch{8}}}, .deployment_id = 9, .discarded_branches = {{10, Epoch{11}}}};
  snapshot.change.members.upserted[0].capacity_source = CapacitySource::kDefault;
  EXPECT_EQ(EncodeDelta(snapshot), expected);

  LocaleMap map;
  ASSERT_TRUE(map.ApplyDelta(DecodeDelta(expected).value()));
  EXPECT_EQ(EncodeDelta(map.MakeSnapshot()), expected);
  EXPECT_NE(map.GetDigest(), MakeFixtureMap().GetDigest());
}

TEST(StoredFormatTest, RefusesANewerVersionAndEveryTruncation) {
  Bytes snapshot = EncodeDelta(MakeFixtureMap().MakeSnapshot());
  for (size_t size = 0; size < snapshot.size(); ++size) {
    EXPECT_FALSE(DecodeDelta(ByteView(snapshot).first(size)));
  }
  snapshot[0] = 5;
  EXPECT_THAT(DecodeDelta(snapshot).error(), HasSubstr("format version 5, expected 1 to 4"));
}

TEST(StoredFormatTest, BackupDetectsEveryChangedByte) {
  const LocaleMap map = MakeFixtureMap();
  Bytes backup = EncodeBackup(map);
  EXPECT_EQ(Serialize(DecodeBackup(backup).value()), Serialize(map.ExportConfiguration()));
  for (uint8_t& byte : backup) {
    byte ^= 1;
    EXPECT_FALSE(DecodeBackup(backup));
    byte ^= 1;
  }
}

Bytes MakeBackupFile(const Bytes& snapshot) {
  Bytes file = Serialize(std::string("localemix backup"));
  for (const Bytes& field : {Serialize(HashBytes(snapshot)), Serialize(ByteView(snapshot))}) {
    std::ranges::copy(field, std::back_inserter(file));
  }
  return file;
}

// The backup has format version 2 unless it has a `history`.
Bytes MakeBackup(uint64_t epoch, uint16_t controller_port, std::optional<MapHistory> history = {}) {
  const Member controller{.id = NodeId{4},
                          .role = MemberRole::kController,
                          .peer_address = MakeIpv4Address(1, controller_port)};
  return MakeBackupFile(EncodeDelta(
      {.epoch = Epoch{epoch},
       .change = {.members = {.upserted = {controller}}, .history = std::move(history)}}));
}

TEST(BackupReplacementTest, KeepsAVersion2BackupOfAnotherClusterUntilItIsRestored) {
  const MapHistory upgraded{{{0, Epoch{20}}, {7, Epoch{30}}}};
  const Bytes old_file = MakeBackup(4, 7402);
  EXPECT_TRUE(CheckBackupReplacement(old_file, MakeBackup(30, 7402, upgraded)));
  EXPECT_FALSE(CheckBackupReplacement(old_file, MakeBackup(30, 8402, upgraded)));
  MapChange with_mixer = DecodeBackup(old_file).value();
  with_mixer.members.upserted[0].role = MemberRole::kMixer;
  with_mixer.history.reset();
  EXPECT_FALSE(
      CheckBackupReplacement(MakeBackupFile(EncodeDelta({.epoch = Epoch{4}, .change = with_mixer})),
                             MakeBackup(30, 7402, upgraded)));
  const MapHistory restored = upgraded.BeginBranch(8, *DecodeBackup(old_file).value().history);
  EXPECT_TRUE(CheckBackupReplacement(old_file, MakeBackup(40, 8402, restored)));
}

TEST(BackupReplacementTest, ReplacesARestoredBackupWhoseEpochIsAheadOfTheClock) {
  const MapHistory history{{{7, Epoch{9000}}}};
  EXPECT_TRUE(CheckBackupReplacement(MakeBackup(9000, 7402, history),
                                     MakeBackup(5000, 7402, history.BeginBranch(8, {}))));
}

TEST(BackupReplacementTest, KeepsABackupOfALaterFormatVersion) {
  EXPECT_FALSE(CheckBackupReplacement(MakeBackupFile({5, 1}), MakeBackup(30, 7402)));
}

TEST(BackupReplacementTest, DoesNotReportAnotherDeploymentsBackupAsLostData) {
  const Result<> result =
      CheckBackupReplacement(MakeBackup(4, 7402, MapHistory{{{7, Epoch{4}}}, 1}),
                             MakeBackup(30, 7402, MapHistory{{{8, Epoch{30}}}, 2}));
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error(), HasSubstr("another deployment"));
}

TEST(MapDeltaTest, AppliesOnlyToItsBase) {
  LocaleMap map = MakeFixtureMap();
  const MapDelta old_snapshot = map.MakeSnapshot();
  const MapDelta delta = map.MakeDelta({.policy = Policy::kCentral});
  MapDelta foreign_delta = delta;
  ++foreign_delta.base_digest;

  EXPECT_FALSE(LocaleMap().ApplyDelta(delta));
  EXPECT_FALSE(map.ApplyDelta(foreign_delta));
  EXPECT_TRUE(map.ApplyDelta(delta));
  EXPECT_FALSE(map.ApplyDelta(delta));
  EXPECT_FALSE(map.ApplyDelta(old_snapshot));
  EXPECT_EQ(map.GetPolicy(), Policy::kCentral);
}

TEST(MapDeltaTest, DigestDependsOnTheContentsAndNotOnTheHistory) {
  LocaleMap map;
  Random random(1);
  absl::flat_hash_map<Bytes, Digest> digests;
  absl::flat_hash_map<Digest, Bytes> contents;
  for (int step = 0; step < 1000; ++step) {
    const PlayerSanction record{PlayerId{random() % 4}, {.is_muted = random() % 2 == 0}};
    ASSERT_TRUE(map.ApplyDelta(map.MakeDelta({.sanctions = {{PlayerId{random() % 4}}, {record}}})));
    const Bytes content = Serialize(map.ExportConfiguration());
    EXPECT_EQ(digests.emplace(content, map.GetDigest()).first->second, map.GetDigest());
    EXPECT_EQ(contents.emplace(map.GetDigest(), content).first->second, content);
  }
}

}  // namespace
}  // namespace localemix
