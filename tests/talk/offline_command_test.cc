#include <sndfile.hh>

#include "net/udp_socket.h"
#include "protocol/key_file.h"
#include "tests/protocol/test_credentials.h"
#include "tests/support/program_fixture.h"

namespace localemix {
namespace {

using ::testing::_;
using ::testing::ElementsAre;
using ::testing::FieldsAre;
using ::testing::HasSubstr;

// Has a key file, and as its bootstrap address a socket that never answers.
struct OfflineCommandTest : ProgramFixture {
  OfflineCommandTest() { EXPECT_TRUE(WriteFileAtomically(GetPath("keys"), FormatKeyFile(ring))); }

  std::string RunCommand(const std::string& arguments, int expected_status) {
    return StartCommand("localemix " + arguments + " --keys keys --bootstrap " + address)
        .ExpectExit(expected_status);
  }

  KeyRing ring{{{1, MakeTestKey(1)},
                {200, MakeTestKey(2), UnixTime{1s}},
                {3, MakeTestKey(3), ReadWallClock() + 1h}}};
  UdpSocket socket = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
  std::string address = FormatAddress(socket.GetLocalAddress());
};

TEST_F(OfflineCommandTest, TokenCarriesEveryFlag) {
  const ConnectToken token =
      ParseToken(RunCommand("token --player-id 010 --position -1,2,3 --instance 4 --max-speed 25 "
                            "--performer --muted --block 5,6 --lifetime 60 --login-generation 9",
                            0))
          .value();
  const Identity identity = OpenTicket(ring, {}, token.ticket).value();
  EXPECT_THAT(identity, FieldsAre(PlayerId{10}, 9, _, identity.issued_at + 60s, token.session_key));
  EXPECT_THAT(
      VerifyPlayerState(ring, {}, token.signed_state).value(),
      FieldsAre(PlayerId{10}, _, InstanceId{4}, Vector3{-1, 2, 3}, _, 25, true, true, false,
                ElementsAre(PlayerId{5}, PlayerId{6}), _, _, _, false, VoiceRole{}, ElementsAre()));
}

TEST_F(OfflineCommandTest, TokenCarriesTheVoiceRoleAndTheChannels) {
  const std::string text = RunCommand(
      "token --player-id 1 --speak-mask 0 --hear-mask 4294967295 --reference-distance 30 "
      "--max-ear-offset 4.5 --channel 5,6:listen --channel 7:stage,8:stage:listen",
      0);
  const PlayerState state =
      VerifyPlayerState(ring, {}, ParseToken(text).value().signed_state).value();
  EXPECT_EQ(state.voice, (VoiceRole{0, UINT32_MAX, 30, 4.5}));
  EXPECT_THAT(
      state.channels,
      ElementsAre(FieldsAre(ChannelId{5}, true, false), FieldsAre(ChannelId{6}, false, false),
                  FieldsAre(ChannelId{7}, true, true), FieldsAre(ChannelId{8}, false, true)));
}

TEST_F(OfflineCommandTest, UpdateHasOnlyTheRequestedPart) {
  const auto start_command = [&](const std::string& flags) {
    return StartCommand("localemix token --keys keys --player-id 1 --update " + flags);
  };
  const auto sign_update = [&](const std::string& flags) {
    const std::string text = start_command(flags).ExpectExit(0);
    return VerifySignedUpdate(ring, {}, ParseSignedState(text).value()).value();
  };
  const std::string token =
      StartCommand("localemix token --keys keys --player-id 1 --bootstrap 192.0.2.1:7400")
          .ExpectExit(0);
  const std::string teleport_flags = "--teleport-id 3 --position 1,2,3 --token '" + token + "'";
  const PlayerState teleport = sign_update(teleport_flags);
  EXPECT_EQ(teleport.teleport->id, 3U);
  EXPECT_FALSE(teleport.role_version);
  const PlayerState role = sign_update("--role --muted");
  EXPECT_TRUE(role.is_muted);
  EXPECT_FALSE(role.teleport);
  EXPECT_TRUE(sign_update("--position 1,2,3").IsComplete());
  for (const std::string& flags : {teleport_flags + " --muted", std::string("--role --instance 1")})
    start_command(flags).ExpectOutput("excludes");
  EXPECT_THAT(start_command("--muted").ExpectExit(1), HasSubstr("requires --position"));
  EXPECT_THAT(start_command("--position 1,2,3 --speak-mask 2").ExpectExit(1),
              HasSubstr("--speak-mask requires --role"));
}

TEST_F(OfflineCommandTest, PythonExampleMintsValidToken) {
  const UnixTime start = ReadWallClock();
  const std::string command =
      "/usr/bin/python3 '" EXAMPLES_DIRECTORY "/mint_token.py' keys 300 1,-2,3 " + address;
  const ConnectToken token = ParseToken(StartCommand(command).ExpectExit(0)).value();
  EXPECT_EQ(PeekKeyId(token.ticket), 200);
  EXPECT_THAT(token.bootstrap_addresses, ElementsAre(socket.GetLocalAddress()));
  const Identity identity = OpenTicket(ring, {}, token.ticket).value();
  const UnixTime time = identity.issued_at;
  EXPECT_TRUE(time >= start && time <= ReadWallClock());
  EXPECT_THAT(identity, FieldsAre(PlayerId{300}, time.time_since_epoch().count(), time, time + 300s,
                                  token.session_key));
  EXPECT_THAT(VerifyPlayerState(ring, {}, token.signed_state).value(),
              FieldsAre(PlayerId{300}, time, InstanceId{0}, Vector3{1, -2, 3}, time, 10, false,
                        false, false, ElementsAre(), _, _, _, false, VoiceRole{}, ElementsAre()));
}

TEST_F(OfflineCommandTest, ErrorNamesFieldAndValue) {
  const std::array<float, 100> samples{};
  SndfileHandle(GetPath("low_rate.wav"), SFM_WRITE, SF_FORMAT_WAV | SF_FORMAT_PCM_16, 1, 4000)
      .write(samples.data(), samples.size());
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"token --player-id 1 --position 1,nan,3", "position (1, nan, 3)"},
      {"talk --play missing.wav", "missing.wav: "},
      {"talk --play keys", "keys: Format not recognised"},
      {"talk --play low_rate.wav", "low_rate.wav: sample rate 4000 Hz"},
      {"talk --play low_rate.wav --record ./low_rate.wav", "would overwrite"},
      {"token --player-id 1 --reference-distance 201", "reference_distance 201"},
      {"token --player-id 1 --max-ear-offset -1", "max_ear_offset -1"},
      {"talk --filter 7:50", "cutoff_frequency 50"},
      {"talk --play low_rate.wav --channel 5:listen --to 5",
       "--to 5: expected a signed --channel 5"},
      {"talk --ear-offset 3,0,0 --max-ear-offset 2", "--ear-offset 3,0,0"},
      {"talk --site 32", "preferred_site 32"},
      {"talk --update wrong", "signed update prefix \"wrong\""}};
  for (const auto& [arguments, expected] : cases)
    EXPECT_THAT(RunCommand(arguments, 1), HasSubstr(expected));
  StartCommand("localemix token --player-id -1").ExpectOutput("--player-id: \"-1\" is not");
  StartCommand("localemix token --player-id 1 --channel 5:x").ExpectOutput("\"5:x\": expected ID");
  StartCommand("localemix talk --token x --position 1,2,3").ExpectOutput("excludes");
}

}  // namespace
}  // namespace localemix
