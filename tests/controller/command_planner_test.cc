#include "controller/command_planner.h"

#include <gmock/gmock.h>

#include "controller/map_maintainer.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr NodeId kController{100};

Member MakeMixer(uint32_t id) {
  const Address address = MakeIpv4Address(0x7F000001, id);
  return {.id = NodeId{id}, .client_address = address, .peer_address = address, .capacity = 10};
}

class CommandPlannerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(
        {.leader = kController,
         .sites = {.upserted = {{SiteId{0}, "Tokyo"}}},
         .members = {.upserted = {MakeMixer(1), {kController, MemberRole::kController}}}})));
  }

  // Returns the error message, or an empty string after applying the command.
  std::string ApplyCommand(const AdminCommand& command) {
    const PlannedChange change = PlanChange(kController, {}, map_, command);
    if (!change) return change.error().message;
    EXPECT_TRUE(map_.ApplyDelta(map_.MakeDelta(*change)));
    return "";
  }

  LocaleMap map_;
};

TEST_F(CommandPlannerTest, RepeatingACommandChangesNothing) {
  const AdminCommand commands[] = {AddSite{"Lima"},
                                   PutMember{MakeMixer(2), "Lima"},
                                   SetMemberState{NodeId{2}, MemberState::kDraining},
                                   SetSiteState{"Lima", MemberState::kActive},
                                   SetPolicy{Policy::kMinSum},
                                   UpdateWorldSettings{.hearing_range = 30},
                                   UpdateSanction{PlayerId{1}, true}};
  for (const AdminCommand& command : commands) {
    SCOPED_TRACE(command.index());
    const Digest initial_digest = map_.GetDigest();
    EXPECT_EQ(ApplyCommand(command), "");
    const Digest digest = map_.GetDigest();
    EXPECT_NE(digest, initial_digest);
    EXPECT_EQ(ApplyCommand(command), "");
    EXPECT_EQ(map_.GetDigest(), digest);
  }
}

TEST_F(CommandPlannerTest, ErrorsNameTheFieldAndValue) {
  Member duplicate_address = MakeMixer(1);
  duplicate_address.id = NodeId{2};
  const std::pair<AdminCommand, const char*> cases[] = {
      {AddSite{""}, "must have 1 to 64 bytes"},
      {AddSite{std::string(65, 'x')}, "must have 1 to 64 bytes"},
      {AddSite{"a\nb"}, "control character"},
      {AddSite{"S\xE3o Paulo"}, "is not valid UTF-8"},
      {AddSite{"Bogot\xE1"}, "is not valid UTF-8"},  // Ends inside a UTF-8 sequence.
      {RemoveSite{"Tokyo"}, "still has member 1"},
      {RemoveSite{"Lima"}, "\"Lima\" does not exist"},
      {RemoveMember{NodeId{9}}, "member 9 does not exist"},
      {SetSiteState{"Lima"}, "Lima"},
      {PutMember{MakeMixer(0)}, "id must not be 0"},
      {PutMember{MakeMixer(2), "Lima"}, "Lima"},
      {PutMember{{.id = NodeId{2}}}, "capacity of mixer 2"},
      {PutMember{duplicate_address}, "peer_address 127.0.0.1:1 belongs to member 1"},
      {PutMember{MakeMixer(100)}, "member 100 exists with another role"},
      {SetMemberState{NodeId{9}}, "member 9 does not exist"},
      {SetMemberState{kController}, "member 100 is not a mixer"},
      {RemoveMember{kController}, "member 100 is the leading controller"},
      {UpdateWorldSettings{.hearing_range = NAN}, "hearing_range nan"},
      {UpdateWorldSettings{.hearing_range = 5000}, "hearing_range 5000"},
      {UpdateWorldSettings{.reference_distance = 41}, "reference_distance 41"}};
  for (const auto& [command, expected_message] : cases) {
    EXPECT_THAT(ApplyCommand(command), HasSubstr(expected_message));
  }
}

TEST_F(CommandPlannerTest, RefusesAClientAddressOfAnotherMixer) {
  Member first = MakeMixer(1);
  first.extra_client_addresses = {MakeMixer(9).client_address};
  ASSERT_EQ(ApplyCommand(PutMember{first}), "");
  for (const Address& address : {first.client_address, first.extra_client_addresses[0]}) {
    const std::string expected = FormatAddress(address) + " belongs to member 1";
    Member second = MakeMixer(2);
    second.client_address = address;
    EXPECT_EQ(ApplyCommand(PutMember{second}), "client_address " + expected);
    second = MakeMixer(2);
    second.extra_client_addresses = {address};
    EXPECT_EQ(ApplyCommand(PutMember{second}), "extra_client_addresses entry " + expected);
  }
}

TEST_F(CommandPlannerTest, RestoresAndUpdatesMixersWithOneClientAddress) {
  Member duplicate = MakeMixer(2);
  duplicate.client_address = MakeMixer(1).client_address;
  MapChange backup = map_.ExportConfiguration();
  backup.members.upserted.push_back(duplicate);
  ASSERT_EQ(ApplyCommand(RestoreMap{backup}), "");
  EXPECT_THAT(map_.ExportConfiguration().members.upserted, testing::Contains(duplicate));
  duplicate.capacity = 5;
  EXPECT_EQ(ApplyCommand(PutMember{duplicate}), "");
  EXPECT_EQ(ApplyCommand(PutMember{MakeMixer(2)}), "");
}

TEST_F(CommandPlannerTest, DrainingASiteSparesItsController) {
  ASSERT_EQ(ApplyCommand(SetSiteState{"Tokyo", MemberState::kDraining}), "");
  EXPECT_EQ(map_.FindMember(NodeId{1})->state, MemberState::kDraining);
  EXPECT_EQ(map_.FindMember(kController)->state, MemberState::kActive);
}

TEST_F(CommandPlannerTest, SiteNamesIgnoreLetterCase) {
  ASSERT_EQ(ApplyCommand(SetSiteState{"tokyo", MemberState::kDraining}), "");
  EXPECT_EQ(map_.FindMember(NodeId{1})->state, MemberState::kDraining);
}

TEST_F(CommandPlannerTest, LiftingOneSanctionKeepsTheOthers) {
  constexpr PlayerId kPlayer{5};
  ASSERT_EQ(ApplyCommand(UpdateSanction{kPlayer, true, true}), "");
  ASSERT_EQ(ApplyCommand(UpdateSanction{.player_id = kPlayer, .is_muted = false}), "");
  EXPECT_EQ(map_.GetSanction(kPlayer), Sanction{.is_banned = true});
  ASSERT_EQ(ApplyCommand(UpdateSanction{.player_id = kPlayer, .is_banned = false}), "");
  EXPECT_TRUE(map_.GetSanctions().GetRecords().empty());
}

TEST_F(CommandPlannerTest, EnforcesTheLimitsOnSitesMembersAndSanctions) {
  MapChange change;
  for (uint8_t id = 1; id < kMaxSites; ++id) change.sites.upserted.push_back({SiteId{id}, "Other"});
  for (uint32_t id = 2; id < kMaxMemberCount; ++id) {
    change.members.upserted.push_back(MakeMixer(1000 + id));
  }
  for (uint64_t id = 1; id <= kMaxSanctionCount; ++id) {
    change.sanctions.upserted.push_back({PlayerId{id}, {.is_muted = true}});
  }
  ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));

  EXPECT_THAT(ApplyCommand(AddSite{"Lima"}), HasSubstr("limit of 32 sites"));
  EXPECT_THAT(ApplyCommand(PutMember{MakeMixer(2)}), HasSubstr("limit of 4096 members"));
  EXPECT_THAT(ApplyCommand(UpdateSanction{PlayerId{0}, true}), HasSubstr("limit of 1000000"));
  EXPECT_EQ(ApplyCommand(PutMember{MakeMixer(1)}), "");
  EXPECT_EQ(ApplyCommand(UpdateSanction{PlayerId{1}, true, true}), "");
}

TEST_F(CommandPlannerTest, ABulkSanctionBeyondTheLimitChangesNobody) {
  MapChange change;
  for (uint64_t id = 10; id < kMaxSanctionCount + 8; ++id)
    change.sanctions.upserted.push_back({PlayerId{id}, {.is_muted = true}});
  ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  const auto ban_players = [&](std::vector<PlayerId> ids) {
    return ApplyCommand(UpdateSanctions{std::move(ids), {.is_banned = true}});
  };
  EXPECT_THAT(ban_players({PlayerId{1}, PlayerId{2}, PlayerId{3}}), HasSubstr("player 3 exceeds"));
  EXPECT_EQ(map_.GetSanction(PlayerId{1}), Sanction{});
  EXPECT_EQ(ban_players({PlayerId{1}, PlayerId{2}, PlayerId{2}, PlayerId{10}}), "");
  EXPECT_EQ(map_.GetMutedOrBannedCount(), kMaxSanctionCount);
}

TEST_F(CommandPlannerTest, KicksNeverCrowdOutABan) {
  constexpr UnixTime kTime{1s};
  MapChange change;
  for (uint64_t id = 1; id <= kMaxSanctionCount; ++id) {
    const bool is_kick = id <= kMaxKickCount;
    change.sanctions.upserted.push_back(
        {PlayerId{id}, is_kick ? Sanction{.kicked_at = kTime} : Sanction{.is_muted = true}});
    if (is_kick) change.kicks.upserted.push_back({.id = PlayerId{id}});
  }
  ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  EXPECT_THAT(ApplyCommand(UpdateSanction{.kicked_at = kTime}),
              HasSubstr("250000 unexpired kicks"));
  EXPECT_EQ(ApplyCommand(UpdateSanction{.is_banned = true}), "");
}

TEST_F(CommandPlannerTest, AKickKeepsRefusingTheTokensOfAKickInFormatVersion1) {
  constexpr PlayerId kPlayer{5};
  ASSERT_TRUE(map_.ApplyDelta(
      map_.MakeDelta({.sanctions = {.upserted = {{kPlayer, {.kicked_at = UnixTime{1s}}}}}})));
  EXPECT_EQ(map_.GetRevocationTime(kPlayer), UnixTime{1s});
  ASSERT_EQ(ApplyCommand(UpdateSanction{
                .player_id = kPlayer, .kicked_at = UnixTime{2s}, .issued_before = UnixTime{1ms}}),
            "");
  EXPECT_EQ(map_.GetRevocationTime(kPlayer), UnixTime{1s});
}

TEST_F(CommandPlannerTest, AKickedPlayerCountsTowardsTheLimitOnceBanned) {
  MapChange change;
  for (uint64_t id = 1; id <= kMaxSanctionCount; ++id) {
    change.sanctions.upserted.push_back({PlayerId{id}, {.is_muted = true}});
  }
  ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(std::move(change))));
  ASSERT_EQ(ApplyCommand(UpdateSanction{.kicked_at = UnixTime{1s}}), "");
  EXPECT_THAT(ApplyCommand(UpdateSanction{.is_banned = true}), HasSubstr("limit of 1000000"));

  ASSERT_EQ(ApplyCommand(UpdateSanction{PlayerId{1}, false}), "");
  EXPECT_EQ(ApplyCommand(UpdateSanction{.is_banned = true}), "");
}

TEST_F(CommandPlannerTest, ARestoreNeedsAControllerThatIsAMember) {
  EXPECT_THAT(PlanChange(NodeId{101}, {}, map_, RestoreMap{}).error().message,
              HasSubstr("lists controller 101"));
}

TEST_F(CommandPlannerTest, AKickInFormatVersion1NeverExpires) {
  ASSERT_TRUE(map_.ApplyDelta(
      map_.MakeDelta({.sanctions = {.upserted = {{PlayerId{5}, {.kicked_at = UnixTime{1s}}}}}})));
  MapMaintainer maintainer(map_);
  for (int scan = 0; scan < 256; ++scan) {
    EXPECT_FALSE(maintainer.TakeChange(UnixTime{1000h + scan * 1s}));
  }
}

}  // namespace
}  // namespace localemix
