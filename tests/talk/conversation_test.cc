#include <csignal>
#include <sndfile.hh>

#include "localemix/localemix.h"
#include "server/cluster/launcher.h"
#include "tests/sdk/test_signals.h"
#include "tests/support/program_fixture.h"

namespace localemix {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

// The integral of a channel's squared samples over time.
double MeasureEnergy(const std::filesystem::path& path, size_t channel) {
  SndfileHandle file(path);
  std::vector<float> samples(file.frames() * file.channels());
  EXPECT_GT(file.read(samples.data(), std::ssize(samples)), 0) << path;
  if (file.channels() == 2) samples = ExtractChannel(samples, channel);
  return std::pow(MeasureRms(samples), 2) * static_cast<double>(file.frames()) / file.samplerate();
}

class TalkTest : public ProgramFixture {
 protected:
  void SetUp() override {
    StartCommand("espeak-ng -w speech.wav 'Meet me at the lantern by the northern gate.'")
        .ExpectExit(0);
    ASSERT_TRUE(WriteCluster(launcher_.GetLayout()));
    const Result<> result =
        launcher_.StartAll().and_then([&] { return launcher_.WaitUntilReady(); });
    ASSERT_TRUE(result) << result.error();
  }

  RunningProgram StartListener(const std::string& flags) {
    RunningProgram listener = StartCommand("localemix talk --site London " + flags);
    listener.ExpectOutput("mixer_id=1");
    listener.ExpectOutput("state=connected");
    return listener;
  }

  Launcher launcher_{PlanCluster({.sites = {"London", "Tokyo"}}, GetPath(".localemix")).value()};
};

TEST_F(TalkTest, ModeratorSavesTheSpeechOfARecordedPlayerOnly) {
  const RunningProgram other = StartListener("--player-id 2 --play speech.wav --loop");
  StartCommand("localemix talk --player-id 7 --position 3,0,0 --recorded --play speech.wav")
      .ExpectExit(0);
  const std::string output =
      StartCommand("localemix admin recording 7 7.opus --requester 'Ada L' --json").ExpectExit(0);
  EXPECT_THAT(output, HasSubstr(R"("x": 3.0)"));
  EXPECT_NEAR(MeasureEnergy(GetPath("7.opus"), 0) / MeasureEnergy(GetPath("speech.wav"), 0), 1,
              0.3);
  EXPECT_THAT(StartCommand("localemix admin recording 2 2.opus --requester Ada").ExpectExit(1),
              HasSubstr("player 2 has no recorded speech"));
  StartCommand("grep -r 'fetchRecording.*requester=Ada L' .localemix").ExpectExit(0);
}

TEST_F(TalkTest, ChannelReachesADistantMemberAndNoNeighbor) {
  const std::array listeners = {
      StartListener("--position 9000,0,0 --instance 2 --channel 5:listen --record member.wav"),
      StartListener("--position 1,0,0 --channel 6 --record neighbor.wav")};
  StartCommand("localemix talk --player-id 7 --site Tokyo --channel 5 --to 5 --play speech.wav")
      .ExpectExit(0);
  listeners[0].ExpectOutput("channel_speaker_started channel_id=5 player_id=7");
  listeners[0].ExpectOutput("channel_speaker_stopped channel_id=5 player_id=7");
  EXPECT_NEAR(MeasureEnergy(GetPath("member.wav"), 0) / MeasureEnergy(GetPath("speech.wav"), 0), 1,
              0.3);
  EXPECT_EQ(MeasureEnergy(GetPath("neighbor.wav"), 0), 0);
}

TEST_F(TalkTest, ShortTeleportOutlastsTheOldTaggedPose) {
  const auto sign_text = [&](const std::string& flags) {
    return StartCommand("localemix token --player-id 1 " + flags).ExpectExit(0);
  };
  const RunningProgram speaker = StartListener("--player-id 2 --play speech.wav --loop");
  const std::string token = sign_text("--position 35,0,0");
  const localemix_config config{.token = token.c_str()};
  localemix_client* client = nullptr;
  ASSERT_EQ(localemix_connect(&config, &client), LOCALEMIX_OK);
  const std::unique_ptr<localemix_client, void (*)(localemix_client*)> owner(client,
                                                                             localemix_disconnect);
  uint32_t teleport_id = 0;
  const auto hears_speaker = [&] {
    const localemix_pose pose{.position = {35, 0, 0}};
    EXPECT_EQ(localemix_set_tagged_pose(client, &pose, teleport_id), LOCALEMIX_OK);
    bool is_heard = false;
    for (localemix_event event; localemix_poll_event(client, &event);) {
      EXPECT_NE(event.type, LOCALEMIX_EVENT_POSITION_CLAMPED);
      is_heard |= event.type == LOCALEMIX_EVENT_SPEAKER_LEVEL;
    }
    return is_heard;
  };
  ASSERT_TRUE(WaitUntil(hears_speaker, 10s));
  const std::string update =
      sign_text("--update --teleport-id 1 --position 44,0,0 --token " + token);
  ASSERT_EQ(localemix_apply_update(client, update.c_str()), LOCALEMIX_OK);
  WaitUntil([&] { return hears_speaker() && false; }, 1s);
  EXPECT_FALSE(WaitUntil(hears_speaker, 4s));
  teleport_id = 1;  // The player has walked back.
  EXPECT_TRUE(WaitUntil(hears_speaker, 10s));
}

TEST_F(TalkTest, SpeechFromAnotherMixerHasDirectionAttenuationAndRange) {
  const std::array listeners = {
      StartListener("--position -3,0,0 --record near.wav"),
      StartListener("--position -3,0,0 --facing 0,-1 --record turned.wav"),
      StartListener("--position -30,0,0 --record far.wav"),
      StartListener("--position -41,0,0 --record out_of_range.wav"),
      StartListener("--position -3,0,0 --block 7 --record blocking.wav"),
      StartListener("--position -3,0,0 --instance 1 --record other_instance.wav"),
      StartListener(
          "--token $(localemix token --player-id 8 --position 5000,0,0) --record teleported.wav "
          "--update $(localemix token --player-id 8 --position -3,0,0 --update)")};
  // With both addresses, a host stall could leave the speaker in London for all of its speech.
  const Address tokyo = launcher_.GetLayout().GetProcesses(ProcessRole::kMixer)[1].client_address;
  EXPECT_THAT(
      StartCommand("localemix talk --player-id 7 --site tokyo --play speech.wav --bootstrap " +
                   FormatAddress(tokyo))
          .ExpectExit(0),
      HasSubstr("mixer_id=2"));
  listeners[0].ExpectOutput("speaker_stopped player_id=7");
  for (const RunningProgram& listener : listeners) {
    listener.process.SendSignal(SIGINT);
    listener.ExpectExit(0);
  }

  const auto get_left = [&](const char* name) { return MeasureEnergy(GetPath(name), 0); };
  const auto get_right = [&](const char* name) { return MeasureEnergy(GetPath(name), 1); };
  const double near_energy = get_right("near.wav");
  EXPECT_GT(near_energy, 0.1 * MeasureEnergy(GetPath("speech.wav"), 0));
  EXPECT_GT(near_energy, 4 * get_left("near.wav"));
  EXPECT_GT(get_left("turned.wav"), 4 * get_right("turned.wav"));
  EXPECT_GT(get_right("far.wav"), 4 * get_left("far.wav"));
  EXPECT_GT(near_energy, 10 * get_right("far.wav"));
  EXPECT_GT(get_right("teleported.wav"), near_energy / 2);
  for (const char* name : {"out_of_range.wav", "blocking.wav", "other_instance.wav"}) {
    EXPECT_EQ(get_left(name) + get_right(name), 0) << name;
  }
  EXPECT_THAT(listeners[3].ReadOutput(), Not(HasSubstr("player_id=7")));
}

TEST_F(TalkTest, FlagsSetRangeMasksLoudnessFilterAndEars) {
  const std::string spectator = "--speak-mask 2 --hear-mask 3 ";
  const std::array listeners = {
      StartListener(spectator + "--position -10,0,0 --record plain.wav"),
      StartListener(spectator +
                    "--position -10,0,0 --filter 7:100 --filter 8:500 --record filtered.wav"),
      StartListener(
          spectator +
          "--position -10,0,0 --max-ear-offset 20 --ear-offset 20,0,0 --record camera.wav"),
      StartListener(spectator + "--position -21,0,0 --record out_of_range.wav"),
      StartListener("--position -10,0,0 --record living.wav")};
  StartCommand(
      "localemix talk --player-id 7 --play speech.wav --range 20 --reference-distance 15 " +
      spectator)
      .ExpectExit(0);
  listeners[0].ExpectOutput("speaker_stopped player_id=7");
  for (const RunningProgram& listener : listeners) {
    listener.process.SendSignal(SIGINT);
    listener.ExpectExit(0);
  }

  const auto get_left = [&](const char* name) { return MeasureEnergy(GetPath(name), 0); };
  const auto get_right = [&](const char* name) { return MeasureEnergy(GetPath(name), 1); };
  EXPECT_GT(get_right("plain.wav"), 0.5 * MeasureEnergy(GetPath("speech.wav"), 0));
  EXPECT_GT(get_right("plain.wav"), 4 * get_right("filtered.wav"));
  EXPECT_GT(get_right("filtered.wav"), 0);
  EXPECT_GT(get_left("camera.wav"), 4 * get_right("camera.wav"));
  for (const char* name : {"out_of_range.wav", "living.wav"}) EXPECT_EQ(get_right(name), 0) << name;
}

TEST_F(TalkTest, SiteNameSelectsTheMixerInAnyLetterCase) {
  StartCommand("localemix talk --site tokyo").ExpectOutput("mixer_id=2");
}

TEST_F(TalkTest, ExamplesHearVoiceThroughSharedLibrary) {
  const RunningProgram speaker = StartCommand(
      "localemix talk --player-id 7 --position 3,0,0 --play speech.wav --loop --voice-activity");
  const RunningProgram sdl = StartCommand(
      "SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy example_sdl_voice $(localemix token --player-id "
      "2)");
  EXPECT_THAT(StartCommand("example_listen $(localemix token --player-id 1)").ExpectExit(0),
              HasSubstr("heard a voice"));
  sdl.ExpectOutput("speaker_level player_id=7");
}

TEST_F(TalkTest, SdlExampleStaysAtItsTokensPosition) {
  const RunningProgram speaker =
      StartCommand("localemix talk --player-id 7 --position 503,0,0 --play speech.wav --loop");
  for (const std::string position : {"", "500,0,0"}) {
    const RunningProgram sdl = StartCommand(
        "SDL_VIDEODRIVER=dummy SDL_AUDIODRIVER=dummy example_sdl_voice "
        "$(localemix token --player-id 2 --position 500,0,0) " +
        position);
    sdl.ExpectOutput("speaker_level player_id=7");
    std::this_thread::sleep_for(1s);
    EXPECT_THAT(sdl.ReadOutput(), Not(HasSubstr("position_clamped")));
  }
}

TEST_F(TalkTest, ExitsWithReasonWhenEvicted) {
  const RunningProgram first = StartListener("--player-id 7");
  const RunningProgram second = StartListener("--player-id 7");
  EXPECT_THAT(first.ExpectExit(1), HasSubstr("reason=evicted"));
}

}  // namespace
}  // namespace localemix
