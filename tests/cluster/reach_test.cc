// A cluster and a client in network namespaces of their own, joined by a virtual cable.

#include <fmt/format.h>

#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

constexpr char kVoiceEvent[] = "speaker_level player_id=7";

class ReachTest : public ClusterFixture {
 protected:
  void SetUp() override {
    if (StartCommand("unshare --map-root-user --net true").process.WaitForExit(60s) != 0)
      GTEST_SKIP() << "this user cannot create network namespaces";
    servers_ = CreateNamespace("unshare --map-root-user --net");
    client_ = CreateNamespace(servers_ + "unshare --net");
    RunCommand(fmt::format("{}ip link add cable type veth peer name cable netns {}", servers_,
                           namespaces_.back().process.GetProcessId()));
    for (const std::string& side : {servers_, client_})
      RunCommand(side + "sh -ec 'ip link set lo up; ip link set cable up'");
    for (const char* address : {"192.0.2.1/24", "192.0.2.2/24", "2001:db8::1/64 nodad"})
      RunCommand(servers_ + "ip address add dev cable " + address);

    ASSERT_TRUE(WriteFileAtomically(GetPath("topology.toml"), R"(
        sites = ["A", "B", "C"]
        control_sites = ["A"]
        hosts = ["192.0.2.1"]
        mixers_per_site = 1
        threads_per_mixer = 1
        first_port = 7400)"));
    RunCommand(servers_ + "localemix cluster init topology.toml");
    RunCommand(R"(sed -i -E 's/^(listen = .)192.0.2.1/\1[::]/' .localemix/mixer-*/config.toml)");
    cluster_ = StartCommand(servers_ + "localemix cluster up --foreground");
    cluster_->ExpectOutput("processes are ready");
    RunCommand("espeak-ng -w speech.wav 'One two three four five six seven eight'");
    speaker_ =
        StartCommand(servers_ + "localemix talk --player-id 7 --site 0 --play speech.wav --loop");
  }

  // Returns the prefix of commands that run in the new namespace.
  std::string CreateNamespace(const std::string& unshare_command) {
    namespaces_.push_back(StartCommand(unshare_command + " sh -c 'echo created; exec sleep 600'"));
    namespaces_.back().ExpectOutput("created");
    return fmt::format(
        "PATH=$PATH:/usr/sbin nsenter --preserve-credentials --user --net --target {} ",
        namespaces_.back().process.GetProcessId());
  }

  // The token names only mixer 2, so the client must learn its standby's address from there.
  void StartListener(const std::string& side, const std::string& host) {
    listener_ = StartCommand(fmt::format(
        "{}localemix talk --player-id 8 --site 1 --play speech.wav --loop --bootstrap '{}:7402'",
        side, host));
    listener_->ExpectOutput(kVoiceEvent);
    speaker_->ExpectOutput("speaker_level player_id=8");
  }

  void SetUdpRule(const std::string& action) {
    RunCommand(client_ + "ip rule " + action + " ipproto udp blackhole");
  }

  // The longest time without the speaker's voice in the next few seconds, in milliseconds.
  double MeasureLongestGap() const {
    Duration longest{};
    size_t event_offset = 0;
    for (TimePoint voice_time = ReadClock(), end = voice_time + 4s; ReadClock() < end;) {
      std::this_thread::sleep_for(10ms);
      longest = std::max(longest, ReadClock() - voice_time);
      const size_t offset = listener_->ReadOutput().rfind(kVoiceEvent);
      if (std::exchange(event_offset, offset) != offset) voice_time = ReadClock();
    }
    fmt::print("longest gap: {:.0f} ms\n", ToMilliseconds(longest));
    return ToMilliseconds(longest);
  }

  void ExpectFailover() {
    // After a host stall, the listener may be on another mixer until its handover back.
    std::string output;
    const auto is_on_mixer_2 = [&] {
      output = listener_->ReadOutput();
      const size_t offset = output.rfind("mixer_changed mixer_id=2");
      return offset != std::string::npos && offset == output.rfind("mixer_changed");
    };
    ASSERT_TRUE(WaitUntil(is_on_mixer_2, 30s)) << output;
    RunCommand(servers_ + "localemix cluster pause mixer-2");
    EXPECT_LT(MeasureLongestGap(), 2000) << listener_->ReadOutput();
    EXPECT_THAT(listener_->ReadOutput().substr(output.size()),
                testing::ContainsRegex("mixer_changed mixer_id=[13]"));
  }

  bool HasTunnel() {
    return !RunCommand(client_ + "ss --tcp --no-header state established").empty();
  }

  std::vector<RunningProgram> namespaces_;
  std::string servers_;
  std::string client_;
  std::optional<RunningProgram> cluster_;
  std::optional<RunningProgram> speaker_;
  std::optional<RunningProgram> listener_;
};

TEST_F(ReachTest, Ipv6OnlyClientHearsAVoiceAndFailsOver) {
  for (int index = 0; index < 3; ++index) {
    RunCommand(fmt::format(
        "{}localemix admin member add {} --site {} --capacity 100 --peer-address 192.0.2.1:{port} "
        "--client-address 192.0.2.1:{port} --extra-client-addresses '[2001:db8::1]:{port}'",
        servers_, index + 1, "ABC"[index], fmt::arg("port", 7400 + 2 * index)));
  }
  RunCommand(client_ + "ip address add dev cable 2001:db8::9/64 nodad");
  StartListener(client_, "[2001:db8::1]");
  ExpectFailover();
}

// The mixers' host stands in for the translator: the map has only their IPv4 address.
TEST_F(ReachTest, ClientBehindNat64FailsOverToAMixerThatItsTokenLacks) {
  RunCommand(servers_ + "ip address add dev cable 64:ff9b::192.0.2.1/96 nodad");
  RunCommand(client_ + "ip address add dev cable 64:ff9b::9/96 nodad");
  StartListener(client_, "[64:ff9b::192.0.2.1]");
  ExpectFailover();
}

TEST_F(ReachTest, ClientWithoutUdpHearsAVoiceAndFailsOver) {
  RunCommand(client_ + "ip address add dev cable 192.0.2.9/24");
  SetUdpRule("add");
  StartListener(client_, "192.0.2.1");
  ExpectFailover();
}

TEST_F(ReachTest, ClientOfASecondAddressUsesTlsOnlyWhileUdpIsBlocked) {
  RunCommand(client_ + "ip address add dev cable 192.0.2.9/24");
  StartListener(client_, "192.0.2.2");
  SetUdpRule("add");
  EXPECT_LT(MeasureLongestGap(), 2000) << listener_->ReadOutput();
  EXPECT_TRUE(HasTunnel());
  SetUdpRule("delete");
  EXPECT_LT(MeasureLongestGap(), 2000) << listener_->ReadOutput();
  EXPECT_TRUE(WaitUntil([&] { return !HasTunnel(); }, 30s));
  EXPECT_LT(MeasureLongestGap(), 2000) << listener_->ReadOutput();
}

// On UDP, a site to which the client has a link is probed only every 11 s.
TEST_F(ReachTest, ClientReturnsToUdpWithinSeconds) {
  RunCommand(client_ + "ip address add dev cable 192.0.2.9/24");
  RunCommand(servers_ + "localemix cluster kill mixer-3");
  StartListener(client_, "192.0.2.1");
  std::this_thread::sleep_for(3s);
  SetUdpRule("add");
  ASSERT_TRUE(WaitUntil([&] { return HasTunnel(); }, 10s));
  std::this_thread::sleep_for(1500ms);
  SetUdpRule("delete");
  const auto count_datagrams = [&] {
    return std::stoi(RunCommand(client_ + "awk '/^Udp: [0-9]/ { print $2 }' /proc/net/snmp"));
  };
  const int first_count = count_datagrams();
  // An iteration takes about 20 ms. One that includes a host stall counts as at most 500 ms.
  Duration waiting_time{};
  for (TimePoint start = ReadClock(); count_datagrams() <= first_count + 20;) {
    ASSERT_LT(waiting_time, 6s);
    std::this_thread::sleep_for(10ms);
    const TimePoint now = ReadClock();
    waiting_time += std::min<Duration>(now - std::exchange(start, now), 500ms);
  }
}

TEST_F(ReachTest, ClientResolvesTheHostNameInItsToken) {
  EXPECT_THAT(RunCommand("localemix token --player-id 8 --bootstrap localhost:7402"),
              testing::StartsWith("lmt2."));
  StartListener(servers_, "localhost");
}

}  // namespace
}  // namespace localemix
