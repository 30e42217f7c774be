#include "workload/trace.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kPlayersHeader =
    "player_id,city,access_delay_ms,jitter_ms,loss_percent\n";
constexpr std::string_view kMovesHeader = "time_ms,player_id,x,y,z,kind\n";
constexpr std::string_view kTalkHeader = "start_ms,end_ms,player_id\n";
constexpr std::string_view kFaultsHeader = "time_ms,action,target,value\n";

class TraceFileTest : public testing::Test {
 protected:
  TraceFileTest() {
    WriteTable("players.csv", kPlayersHeader, "7,Sao Paulo,4.5,1,0\n");
    WriteTable("moves.csv", kMovesHeader, "0,7,1,2,3,join\n");
    WriteTable("talk.csv", kTalkHeader, "");
  }

  void WriteTable(std::string_view name, std::string_view header, std::string_view rows) {
    std::ofstream(directory_.GetPath() / name) << header << rows;
  }

  Trace ReadValidTrace() {
    const Result<Trace> trace = ReadTrace(directory_.GetPath());
    EXPECT_TRUE(trace) << trace.error();
    return trace.value_or(Trace{});
  }

  std::string GetError(std::string_view name, std::string_view header, std::string_view rows) {
    WriteTable(name, header, rows);
    const Result<Trace> trace = ReadTrace(directory_.GetPath());
    return trace ? "no error" : trace.error();
  }

  TemporaryDirectory directory_;
};

TEST_F(TraceFileTest, NamesTheFieldOfABadTargetOrRole) {
  constexpr std::string_view kTargetsHeader = "time_ms,player_id,range_m,channels\n";
  EXPECT_THAT(GetError("targets.csv", kTargetsHeader, "0,7,0,\n"), HasSubstr("range_m"));
  EXPECT_THAT(GetError("targets.csv", kTargetsHeader, "0,7,,4/x\n"), HasSubstr("4/x"));
  EXPECT_EQ(GetError("targets.csv", kTargetsHeader, "0,7,0,4/5\n"), "no error");
  EXPECT_THAT(
      GetError("roles.csv",
               "time_ms,player_id,speak_mask,hear_mask,reference_m,channels,speaks_in,stages\n",
               "0,7,1,1,0,4,5,\n"),
      HasSubstr("channels lacks 5"));
}

TEST_F(TraceFileTest, ReadsSpreadsheetVariantsLikeTheCleanFile) {
  const Trace expected = ReadValidTrace();
  ASSERT_EQ(expected.players.at(0).access_delay, 4500us);
  for (
      const std::string_view contents : {
          "\uFEFFplayer_id,city,access_delay_ms,jitter_ms,loss_percent\r\n7,Sao Paulo,4.5,1,0",
          "Players;;\n\nPlayer ID;CITY;access_delay_ms;jitter_ms;loss_percent\n7;Sao Paulo;4,5;1;0",
          "player_id,city,access_delay_ms,jitter_ms,loss_percent\r7.0,Sao\u00A0Paulo,4.5,1,0\r",
          "city\tplayer_id\taccess_delay_ms\tjitter_ms\tloss_percent\nSao Paulo\t7\t4.5\t1\t0\n",
          "player_id, city, access_delay_ms,jitter_ms,loss_percent,\n,,\n7, \"Sao Paulo\",4.5,1,0,",
      }) {
    WriteTable("players.csv", contents, "");
    EXPECT_EQ(ReadValidTrace(), expected) << contents;
  }
}

TEST_F(TraceFileTest, NamesFileLineFieldAndValue) {
  EXPECT_THAT(GetError("faults.csv", kFaultsHeader, "5,explode,all,\n"),
              HasSubstr("faults.csv:2: action is \"explode\""));
  EXPECT_THAT(GetError("faults.csv", kFaultsHeader, "5,delay,link:Pune,1\n"),
              HasSubstr("faults.csv:2: target is \"link:Pune\""));
  EXPECT_THAT(GetError("talk.csv", kTalkHeader, "9,5,7\n"),
              HasSubstr("talk.csv:2: end_ms is \"5\""));
  EXPECT_THAT(GetError("moves.csv", kMovesHeader, "\n0,7,nan,0,0,join\n"),
              HasSubstr("moves.csv:3: x is \"nan\""));
  EXPECT_THAT(GetError("moves.csv", kMovesHeader, "0,8,0,0,0,join\n"),
              HasSubstr("moves.csv:2: player_id is \"8\""));
  EXPECT_THAT(GetError("moves.csv", kMovesHeader, "9,7,0,0,0,join\n5,7,0,0,0,move\n"),
              HasSubstr("moves.csv:3: kind is \"move\": player 7 is offline"));
  EXPECT_THAT(GetError("players.csv", kPlayersHeader, "7,A,1,1,0\n7,B,1,1,0\n"),
              HasSubstr("players.csv:3: player_id is \"7\""));
  EXPECT_THAT(GetError("players.csv", "player_id,city,access_delay_ms,loss_percent\n", ""),
              HasSubstr("lacks jitter_ms"));
}

TEST_F(TraceFileTest, RejectsAmbiguousNumbers) {
  EXPECT_THAT(GetError("talk.csv", "start_ms;end_ms;player_id\n", "0;10.000;7\n"),
              HasSubstr("thousands"));
  EXPECT_THAT(GetError("talk.csv", "start_ms;end_ms;player_id\n", "100;2.500;7\n"),
              HasSubstr("thousands"));
  EXPECT_THAT(GetError("talk.csv", kTalkHeader, "0,\"1\n5\",7\n"),
              HasSubstr("quote is not closed"));
  EXPECT_THAT(GetError("talk.csv", kTalkHeader, "0,1,500,7\n"), HasSubstr("the row has 4 fields"));
  EXPECT_THAT(GetError("talk.csv", kTalkHeader, "0,\"1,500\",7\n"),
              HasSubstr("end_ms is \"1,500\""));
  EXPECT_THAT(GetError("talk.csv", "start_ms;end_ms;player_id\n", "0,5;1.500;7\n"),
              HasSubstr("decimal mark"));
}

TEST_F(TraceFileTest, SortsRowsAndMergesOverlappingSpurts) {
  WriteTable("talk.csv", kTalkHeader, "900,1000,7\n200,400,7\n100,300,7\n");
  WriteTable("faults.csv", kFaultsHeader, "2000,heal,all\n50,Delay,link:Pune/Sao Paulo,30\n");
  const Trace trace = ReadValidTrace();
  EXPECT_THAT(trace.players.at(0).talk_spurts,
              ElementsAre(TalkSpurt{100ms, 400ms}, TalkSpurt{900ms, 1s}));
  EXPECT_THAT(
      trace.faults,
      ElementsAre(
          Fault{50ms, FaultAction::kDelay, {FaultTargetKind::kLink, "Pune", "Sao Paulo"}, 30ms},
          Fault{2s, FaultAction::kHeal, {FaultTargetKind::kAll}}));
  EXPECT_EQ(trace.duration, 2s);
}

TEST_F(TraceFileTest, PreservesCommasAndQuotesInCityNames) {
  Trace trace = ReadValidTrace();
  trace.players.at(0).city = "Washington, \"DC\"";
  ASSERT_TRUE(WriteTrace(trace, directory_.GetPath()));
  EXPECT_EQ(ReadValidTrace(), trace);
}

TEST_F(TraceFileTest, ReadsAndWritesStallsCaptureBlocksAndThrottles) {
  constexpr std::string_view kHeader =
      "player_id,city,access_delay_ms,jitter_ms,loss_percent,Capture Block ms,stall_ms,"
      "stall_period_ms\n";
  WriteTable("players.csv", kHeader, "7,A,4,1,0,21.333,30,500\n8,A,4,1,0\n");
  WriteTable("faults.csv", kFaultsHeader, "50,throttle,mixer:busiest,25\n");
  const Trace trace = ReadValidTrace();
  EXPECT_EQ(trace.players.at(0).stall_period, 500ms);
  EXPECT_EQ(trace.players.at(0).GetJitterBound(), 52333us);
  EXPECT_EQ(trace.players.at(1).GetJitterBound(), 1ms);
  EXPECT_EQ(trace.faults.at(0).percent, 25);
  ASSERT_TRUE(WriteTrace(trace, directory_.GetPath()));
  EXPECT_EQ(ReadValidTrace(), trace);
  EXPECT_THAT(GetError("players.csv", kHeader, "7,A,4,1,0,0,30\n"),
              HasSubstr("stall_ms is \"30\": expected less than stall_period_ms"));
}

}  // namespace
}  // namespace localemix
