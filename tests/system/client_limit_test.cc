// The limits of docs/protocol.md.

#include "protocol/handshake.h"
#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

TEST_F(ConversationTest, VoiceAboveTheRateLimitIsCountedAndAffectsNoOtherSpeaker) {
  TestPlayer& sender = AddPlayer({.site = 1, .position = {1000, 0, 0}});
  WaitUntilSettled();
  const InterleavedMixer& mixer = GetMixer(sender.GetMixerId());
  const auto count_dropped_packets = [&](int frame_count) {
    const uint64_t initial_count = mixer.GetStatus().rate_limited_packets;
    for (int index = 0; index < frame_count; ++index) {
      sender.GetClient().SendVoiceFrame(sender.GetTime(), sender.GetTime() - kFrameDuration,
                                        sender.next_sequence++, Bytes{1});
    }
    TalkFor(speaker_, 3s);
    return mixer.GetStatus().rate_limited_packets - initial_count;
  };
  EXPECT_EQ(count_dropped_packets(100), 0U);
  EXPECT_EQ(count_dropped_packets(130), 30U);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

TEST_F(ConversationTest, PacketsAboveTheRateLimitAreCountedAndTheClientRecovers) {
  ClientConfig config = MakeClientConfig({.site = 2});
  config.limits = {.packets = {10'000, 10'000}, .bytes = {1'000'000, 1'000'000}};
  TestPlayer& sender = StartPlayer(config, {.site = 2});
  WaitUntilSettled();
  const InterleavedMixer& mixer = GetMixer(sender.GetMixerId());
  // Repeats of one sequence number count as packets, but not as voice frames.
  for (int index = 0; index < 600; ++index) {
    sender.GetClient().SendVoiceFrame(sender.GetTime(), sender.GetTime() - kFrameDuration, 1,
                                      Bytes{1});
  }
  TalkFor(speaker_, 3s);
  EXPECT_NEAR(mixer.GetStatus().rate_limited_packets, 100, 2);
  EXPECT_EQ(sender.CountMissedFrames(speaker_), 0U);
}

TEST_F(ConversationTest, ClientRefusesTooManyVolumesAndBlocks) {
  Client& client = listener_.GetClient();
  for (uint64_t count = 1; count <= 2001; ++count) {
    EXPECT_EQ(client.SetSpeakerVolume(PlayerId{100 + count}, 2).has_value(), count <= 1024);
    EXPECT_EQ(client.BlockPlayer(PlayerId{100 + count}).has_value(), count <= 2000);
  }
  TalkFor(speaker_, 3s);
  EXPECT_EQ(listener_.CountMissedFrames(speaker_), 0U);
}

class AttachmentLimitTest : public ClusterTest {
 protected:
  AttachmentLimitTest() : ClusterTest(Policy::kNearest, /*capacity=*/2) { WaitUntilSettled(); }

  // Sends `request_count` attach requests, and returns how many the mixer refused.
  uint64_t CountRefusals(PlayerId player_id, int request_count) {
    const NodeId mixer_id = GetSiteMixers(0)[0];
    const UnixTime now = GetUnixTime();
    const ConnectToken token =
        MintToken(token_keys_.keys[0], {player_id, 1, now, now + 1h, Key{3}},
                  {.player_id = player_id, .version = now, .position_time = now},
                  {GetAddress(mixer_id)})
            .value();
    const Hello hello{.login_started_at = now, .attach = AttachRequest{token.signed_state}};
    const uint64_t initial_count = GetMixer(mixer_id).GetStatus().refused_attachments;
    for (int index = 0; index < request_count; ++index) {
      DatagramBuffer buffer;
      const ConnectionId connection_id{++connection_count_};
      network_.GetSink(GetAddress(GetSiteMixers(0)[1]))
          .Send(GetAddress(mixer_id),
                SealHello(token.ticket, token.session_key, connection_id, 1, hello, buffer));
    }
    RunFor(150ms);
    return GetMixer(mixer_id).GetStatus().refused_attachments - initial_count;
  }

  uint64_t connection_count_ = 0;
};

TEST_F(AttachmentLimitTest, AdmitsEightForEachPlayerAndEightTimesTheCapacity) {
  EXPECT_EQ(CountRefusals(PlayerId{1}, 9), 1U);
  EXPECT_EQ(CountRefusals(PlayerId{2}, 8), 0U);
  EXPECT_EQ(CountRefusals(PlayerId{3}, 1), 1U);
}

}  // namespace
}  // namespace localemix
