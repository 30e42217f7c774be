#include "checker/listener_sample.h"
#include "tests/checker/synthetic_run.h"

namespace localemix {
namespace {

using JudgeTest = SyntheticRun;
using testing::HasSubstr;

TEST_F(JudgeTest, PassesFaultlessRun) {
  const RunReport report = JudgeEvidence();
  EXPECT_TRUE(HasPassed(report));
  EXPECT_EQ(report["violations"].size(), 15);
  EXPECT_EQ(report["delivered_percent"], 100);
  EXPECT_THAT(FormatSummary(report), testing::Not(HasSubstr("FAIL")));
}

TEST_F(JudgeTest, SummaryNamesBrokenPromiseAndExample) {
  RemoveFrames({4s, 4020ms});
  const RunReport report = JudgeEvidence();
  EXPECT_FALSE(HasPassed(report));
  EXPECT_THAT(FormatSummary(report), HasSubstr("FAIL  A mix holds every speaker"));
  EXPECT_THAT(FormatSummary(report),
              HasSubstr("listener 1 on mixer 1 lacks 2 frames of speaker 2"));
}

TEST_F(JudgeTest, FailsRunWhoseGeneratorFellBehind) {
  evidence.invalid_reasons = {"fell behind"};
  EXPECT_FALSE(HasPassed(JudgeEvidence()));
  EXPECT_THAT(FormatSummary(JudgeEvidence()), HasSubstr("INVALID RUN: fell behind"));
}

TEST_F(JudgeTest, FailsRunWhoseBotsSkippedSpeech) {
  frames.resize(590);
  EXPECT_EQ(JudgeEvidence()["valid"], false);
}

TEST_F(JudgeTest, DividesLoadByMixerCores) {
  EXPECT_TRUE(JudgeEvidence()["players_per_core"].is_null());
  evidence.costs.mixer_cores = 0.01;
  for (PlayedMix& mix : mixes) mix.duration = 10ms;
  EXPECT_DOUBLE_EQ(GetMetric("players_per_core"), 200);
  EXPECT_NEAR(GetMetric("active_listeners_per_core"), 50, 0.2);
}

TEST_F(JudgeTest, RejectsRepeatedAndTruncatedShards) {
  JudgeEvidence();
  evidence.shard_results.push_back(evidence.shard_results[0]);
  EXPECT_THAT(JudgeRun(setup, evidence).error(), HasSubstr("shard 2 has player 2"));
  evidence.shard_results[1].pop_back();
  EXPECT_THAT(JudgeRun(setup, evidence).error(), HasSubstr("shard 1 is malformed"));
}

TEST_F(JudgeTest, ChecksEveryListenerUpTo2000Players) {
  while (trace.players.size() < 2000) AddPlayer({});
  EXPECT_EQ(SelectCheckedListeners(setup, 1).size(), 2000);
}

TEST_F(JudgeTest, AcceptsPlayerWhoNeverJoins) {
  AddPlayer({}).waypoints.clear();
  setup.checked_listeners = SelectCheckedListeners(setup, 1);
  EXPECT_TRUE(HasPassed(JudgeEvidence()));
}

TEST_F(JudgeTest, SampleLimitsCrowdsAndCoversEverySite) {
  while (trace.players.size() < 1200) AddPlayer({});
  const PlayerId eastern_id = AddPlayer({}).id;
  GetPlayer(eastern_id).city = "East";
  for (int index = 1; index <= 1000; ++index) AddPlayer({100.0F * index, 0, 0});

  const std::vector<PlayerId> sample = SelectCheckedListeners(setup, 1);
  const auto crowd_count = std::ranges::upper_bound(sample, eastern_id) - sample.begin();
  EXPECT_THAT(crowd_count, testing::AllOf(testing::Gt(40), testing::Lt(50)));
  EXPECT_EQ(sample.size() - crowd_count, 1000);
  EXPECT_THAT(sample, testing::Contains(eastern_id));
  EXPECT_NE(sample, SelectCheckedListeners(setup, 2));
}

}  // namespace
}  // namespace localemix
