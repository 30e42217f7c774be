#include <fmt/format.h>
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>

#include "net/clock.h"
#include "server/process/child_process.h"
#include "server/process/files.h"
#include "tests/support/free_address.h"
#include "tests/support/spinning_cores.h"
#include "tests/support/temporary_directory.h"
#include "workload/csv_reader.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;
using testing::HasSubstr;
using Arguments = std::vector<std::string>;

Arguments operator+(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

const Arguments kSmallRun = {"--scenario=city-loss",
                             "--players=40",
                             "--seconds=9",
                             "--settle-seconds=4",
                             "--sites=London,Washington,Tokyo",
                             "--mixers-per-site=1"};

class CommandTest : public testing::Test {
 protected:
  std::string GetPath(const std::string& name) const { return directory_.GetPath() / name; }
  std::string ReadOutput() const { return ReadFile(GetPath("output")).value_or(""); }

  ChildProcess StartCommand(const Arguments& arguments) const {
    fs::create_directory(GetPath("temporary"));
    const Arguments command = {"env", "TMPDIR=" + GetPath("temporary"),
                               GetSiblingProgram("localemix-loadtest")};
    return ChildProcess::Spawn(command + arguments, GetPath("output")).value();
  }
  std::optional<int> RunCommand(const Arguments& arguments) const {
    return StartCommand(arguments).WaitForExit(5min);
  }

  // No run may have a violation. It may be invalid only by a lateness that the host's stalls
  // explain.
  void ExpectFailoverReport(std::optional<int> exit_status) const {
    SCOPED_TRACE(ReadOutput());
    ASSERT_THAT(exit_status, AnyOf(0, 3));
    const auto report = nlohmann::json::parse(ReadFile(GetPath("report")).value());
    EXPECT_THAT(report.at("violation_details"), testing::IsEmpty());
    EXPECT_EQ(report.at("valid"), exit_status == 0);
    if (exit_status != 0) {
      EXPECT_THAT(
          report.at("invalid_reasons").get<std::vector<std::string>>(),
          testing::ElementsAre(testing::MatchesRegex("the load generator fell .* dropped 0")));
      const nlohmann::json& generator = report.at("load_generator");
      EXPECT_TRUE(generator.at("emulator_lateness_p99_ms") > 5 ||
                  generator.at("emulator_lateness_max_ms") > 250);
      EXPECT_LE(generator.at("emulator_lateness_p99_ms"), report.at("host_stall_max_ms"));
    }
    EXPECT_EQ(report.at("label"), "measured");
    EXPECT_GT(report.at("delivered_percent"), 99);
    EXPECT_GT(report.at("failover_count"), 0);
    EXPECT_GT(report.at("acknowledged_change_count"), 0);
    EXPECT_GT(report.at("mixer_cores"), 0);
    ExpectHostCosts(report);
    EXPECT_TRUE(fs::is_empty(GetPath("temporary")));
  }

  static void ExpectHostCosts(const nlohmann::json& report) {
    std::map<std::string, double> core_seconds;
    ASSERT_EQ(report.at("hosts").size(), report.at("settings").at("hosts"));
    for (const nlohmann::json& host : report.at("hosts")) {
      ASSERT_EQ(host.at("phases").size(), 4);
      for (const nlohmann::json& phase : host.at("phases")) {
        if (phase.at("name") == "joins") continue;
        const double seconds = phase.at("end_s").get<double>() - phase.at("start_s").get<double>();
        for (const auto& [name, cores] : phase.at("cores").items())
          core_seconds[name] += cores.get<double>() * seconds;
      }
    }
    for (const char* name : {"mixer_user", "mixer_system", "emulator", "bots"})
      EXPECT_GT(core_seconds[name], 0) << name;
    const double mixer_seconds = 9 * report.at("mixer_cores").get<double>();
    EXPECT_NEAR(core_seconds["mixer_user"] + core_seconds["mixer_system"], mixer_seconds,
                mixer_seconds / 10);
  }

 private:
  SpinningCores cores_{4};
  TemporaryDirectory directory_;
};

TEST_F(CommandTest, RealProcessesSurviveTheLossOfACityAndTheRecordReplays) {
  ASSERT_NO_FATAL_FAILURE(ExpectFailoverReport(
      RunCommand(kSmallRun + Arguments{"--codec=opus", "--report", GetPath("report"), "--wav",
                                       GetPath("wav"), "--record", GetPath("record")})));
  EXPECT_GT(nlohmann::json::parse(ReadFile(GetPath("report")).value()).at("verified_mix_count"), 0);
  const std::string samples = ReadFile(GetPath("wav")).value();
  EXPECT_LT(std::count(samples.begin(), samples.end(), 0), samples.size() * 0.9);
  EXPECT_EQ(RunCommand({"--simulate", "--trace", GetPath("record"), "--report", GetPath("report")}),
            0)
      << ReadOutput();
}

TEST_F(CommandTest, RecordHasTheFramesWhoseRepeatsArePendingAtTheEnd) {
  ASSERT_EQ(RunCommand({"--simulate", "--scenario=rooms", "--players=20", "--room-size=10",
                        "--talkers=10", "--seconds=3", "--access-loss=30", "--record",
                        GetPath("record")}),
            0)
      << ReadOutput();
  std::set<uint64_t> final_speaker_ids;
  CsvReader frames(GetPath("record/frames.csv"), {"capture_us", "speaker_id"});
  while (frames.ReadRow()) {
    if (std::chrono::microseconds(frames.ParseInteger(0)) >= 3s - 2 * kFrameDuration)
      final_speaker_ids.insert(frames.ParseInteger(1));
  }
  EXPECT_EQ(final_speaker_ids.size(), 20U);
}

TEST_F(CommandTest, TwoHostsGiveOneReport) {
  ASSERT_TRUE(WriteFileAtomically(GetPath("secret"), std::string(32, 's')));
  const Arguments arguments =
      kSmallRun + Arguments{"--hosts=127.0.0.1,127.0.0.1", "--secret-file", GetPath("secret"),
                            fmt::format("--base-port={}", ReserveFreeAddress().port)};
  ChildProcess second_host = StartCommand(arguments + Arguments{"--host-index=1"});
  const std::optional<int> exit_status =
      RunCommand(arguments + Arguments{"--host-index=0", "--report", GetPath("report")});
  EXPECT_EQ(second_host.WaitForExit(1min), 0);
  ExpectFailoverReport(exit_status);
}

TEST_F(CommandTest, ProbeRatesEveryHost) {
  ASSERT_TRUE(WriteFileAtomically(GetPath("secret"), std::string(32, 's')));
  const Arguments arguments = {"--probe-hosts", "--hosts=127.0.0.1,127.0.0.1", "--secret-file",
                               GetPath("secret"),
                               fmt::format("--base-port={}", ReserveFreeAddress().port)};
  ChildProcess second_host = StartCommand(arguments + Arguments{"--host-index=1"});
  ASSERT_EQ(RunCommand(arguments + Arguments{"--host-index=0", "--report", GetPath("report")}), 0)
      << ReadOutput();
  EXPECT_EQ(second_host.WaitForExit(1min), 0);
  const auto hosts = nlohmann::json::parse(ReadFile(GetPath("report")).value());
  ASSERT_EQ(hosts.size(), 2);
  for (const nlohmann::json& host : hosts) {
    for (const char* key : {"relative_speed", "datagram_cost_us", "round_trip_p50_ms"})
      EXPECT_GT(host.at(key), 0) << key;
    EXPECT_LT(host.at("loss_percent"), 100);
  }
}

TEST_F(CommandTest, InterruptLeavesNoFiles) {
  ChildProcess command = StartCommand(kSmallRun);
  ASSERT_TRUE(
      WaitUntil([&] { return ReadOutput().find("players connected") != std::string::npos; }, 2min));
  EXPECT_FALSE(fs::is_empty(GetPath("temporary")));
  kill(command.GetProcessId(), SIGINT);
  // The command reaps every server before it exits.
  EXPECT_EQ(command.WaitForExit(1min), 128 + SIGTERM);
  EXPECT_TRUE(fs::is_empty(GetPath("temporary")));
}

TEST_F(CommandTest, StalledLoadGeneratorInvalidatesTheRun) {
  ChildProcess command = StartCommand(kSmallRun + Arguments{"--report", GetPath("report")});
  ASSERT_TRUE(
      WaitUntil([&] { return ReadOutput().find("players connected") != std::string::npos; }, 2min));
  command.SendSignal(SIGSTOP);
  SleepUntil(ReadClock() + 500ms);
  command.SendSignal(SIGCONT);
  EXPECT_THAT(command.WaitForExit(5min), AnyOf(1, 3));
  EXPECT_THAT(ReadOutput(), HasSubstr("the load generator fell behind"));
  const auto report = nlohmann::json::parse(ReadFile(GetPath("report")).value());
  EXPECT_GT(report.at("host_stall_max_ms"), 400);
}

TEST_F(CommandTest, BadInputIsNamed) {
  ASSERT_TRUE(WriteFileAtomically(GetPath("faults"),
                                  "time_ms,action,target,value\n5,kill,city:Atlantis,\n"));
  const std::pair<Arguments, std::string> cases[] = {
      {{"--players=0"}, "--players: Value 0"},
      {{"--policy=best"}, "\"best\" is not one of"},
      {{"--sites=London,Nowhere"}, "site \"Nowhere\" is not in the latency matrix"},
      {{"--faults", GetPath("faults")}, "time_ms 5: target \"city:Atlantis\""},
      {{"--wav", GetPath("wav")}, "--wav needs --codec opus"},
      {{"--report", GetPath("faults/report")}, "faults: Not a directory"},
  };
  for (const auto& [arguments, expected] : cases) {
    EXPECT_EQ(RunCommand(arguments), 2);
    EXPECT_THAT(ReadOutput(), HasSubstr(expected));
  }
}

TEST_F(CommandTest, MapIsRestoredAfterAWipeOfMostControlDisks) {
  ASSERT_TRUE(WriteFileAtomically(GetPath("faults"),
                                  "time_ms,action,target,value\n"
                                  "4000,wipe,control:majority,\n4100,restart,all,\n"));
  RunCommand({"--players=4", "--seconds=10", "--settle-seconds=2",
              "--sites=London,Frankfurt,Washington", "--mixers-per-site=1", "--faults",
              GetPath("faults")});
  EXPECT_THAT(ReadOutput(), HasSubstr("PASS  Acknowledged map changes survive"));
}

}  // namespace
}  // namespace localemix
