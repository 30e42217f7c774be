#include <gmock/gmock.h>

#include "localemix/localemix.h"
#include "net/clock.h"
#include "net/udp_socket.h"
#include "protocol/media.h"
#include "tests/protocol/test_credentials.h"
#include "tests/sdk/api_matchers.h"
#include "tests/sdk/test_signals.h"

namespace localemix {
namespace {

// The client's only bootstrap address is a socket that never answers.
struct ClientApiTest : ::testing::Test, TestCredentials {
  ClientApiTest() {
    token.bootstrap_addresses = {socket.GetLocalAddress()};
    token_text = FormatToken(token);
    config.token = token_text.c_str();
  }
  ~ClientApiTest() override { localemix_disconnect(client); }

  localemix_result ConnectClient() { return localemix_connect(&config, &client); }

  UdpSocket socket = UdpSocket::Bind(MakeIpv4Address(kLoopbackIp, 0)).value();
  std::string token_text;
  localemix_config config{};
  localemix_client* client = nullptr;
};

TEST_F(ClientApiTest, MicrophoneProcessingRejectsUnknownStagesAndBadOutput) {
  ASSERT_EQ(ConnectClient(), LOCALEMIX_OK);
  EXPECT_THAT(localemix_set_microphone_processing(client, 8), FailsWith("stages 8"));
  std::vector<float> samples(2 * (kSampleRate + 1));
  EXPECT_EQ(localemix_push_output(client, samples.data(), kSampleRate), LOCALEMIX_OK);
  EXPECT_EQ(localemix_push_output(client, samples.data(), kSampleRate + 1),
            LOCALEMIX_INVALID_ARGUMENT);
  samples[1] = NAN;
  EXPECT_EQ(localemix_push_output(client, samples.data(), 1), LOCALEMIX_INVALID_ARGUMENT);
}

TEST_F(ClientApiTest, ConnectErrorNamesFieldAndValue) {
  config.transmit_mode = 3;
  EXPECT_THAT(ConnectClient(), FailsWith("transmit_mode 3"));
  config.output_sample_rate = 192001;
  EXPECT_THAT(ConnectClient(), FailsWith("output_sample_rate 192001"));
  config.microphone_sample_rate = 7999;
  EXPECT_THAT(ConnectClient(), FailsWith("microphone_sample_rate 7999"));
  config.has_preferred_site = true;
  config.preferred_site = 32;
  EXPECT_THAT(ConnectClient(), FailsWith("preferred_site 32"));
  config.token = "eyJhbGci";
  EXPECT_THAT(ConnectClient(), FailsWith("token prefix \"eyJhb\""));
  config.token = nullptr;
  EXPECT_THAT(ConnectClient(), FailsWith("token is NULL"));
  EXPECT_EQ(client, nullptr);
}

TEST_F(ClientApiTest, RefusesInvalidPoseVolumeAndUpdate) {
  ASSERT_EQ(ConnectClient(), LOCALEMIX_OK);
  localemix_pose pose{};
  EXPECT_EQ(localemix_set_pose(client, &pose), LOCALEMIX_OK);
  EXPECT_THAT(localemix_set_pose(nullptr, &pose), FailsWith("client is NULL"));
  for (const float value : {NAN, INFINITY, 2e6F}) {
    pose.position.x = value;
    EXPECT_THAT(localemix_set_pose(client, &pose), FailsWith("position"));
    EXPECT_THAT(localemix_set_speaker_volume(client, 1, value), FailsWith("volume"));
  }
  EXPECT_THAT(localemix_apply_update(client, config.token), FailsWith("expected \"lms1.\""));
}

TEST_F(ClientApiTest, RefusesInvalidRangeEarOffsetAndFilter) {
  ASSERT_EQ(ConnectClient(), LOCALEMIX_OK);
  EXPECT_EQ(localemix_set_voice_range(client, INFINITY), LOCALEMIX_OK);
  EXPECT_THAT(localemix_set_voice_range(client, 0), FailsWith("range 0: expected at least 0.1"));
  EXPECT_THAT(localemix_set_voice_range(client, NAN), FailsWith("range nan"));
  EXPECT_THAT(localemix_set_ear_offset(client, nullptr), FailsWith("offset is NULL"));
  for (const localemix_vector offset : {localemix_vector{NAN}, {80, 80}, {3e38F, 3e38F}})
    EXPECT_THAT(localemix_set_ear_offset(client, &offset), FailsWith("offset"));
  for (const float frequency : {-1.0F, 99.0F, 20001.0F, 65636.0F, NAN})
    EXPECT_THAT(localemix_set_speaker_filter(client, 1, frequency), FailsWith("cutoff_frequency"));

  for (uint64_t id = 1; id <= 32; ++id)
    ASSERT_EQ(localemix_set_speaker_filter(client, id, 500), LOCALEMIX_OK);
  EXPECT_THAT(localemix_set_speaker_filter(client, 33, 500),
              FailsWith("speaker_id 33 exceeds the limit of 32 filters"));
  EXPECT_EQ(localemix_set_speaker_filter(client, 32, 600), LOCALEMIX_OK);
  EXPECT_EQ(localemix_set_speaker_filter(client, 32, 0), LOCALEMIX_OK);
  EXPECT_EQ(localemix_set_speaker_filter(client, 33, 500), LOCALEMIX_OK);
}

TEST_F(ClientApiTest, StatusFollowsMicrophone) {
  config.transmit_mode = LOCALEMIX_TRANSMIT_ON;
  ASSERT_EQ(ConnectClient(), LOCALEMIX_OK);
  const std::vector<float> samples = MakeTone(1000, 48000, 0, 480);
  localemix_status status{};
  const auto is_transmitting = [&] {
    localemix_get_status(client, &status);
    return status.is_transmitting;
  };
  const auto push_block = [&] {
    localemix_push_microphone(client, samples.data(), samples.size());
    return is_transmitting() && status.microphone_level_db > -10;
  };
  EXPECT_TRUE(WaitUntil(push_block, 10s));
  EXPECT_TRUE(WaitUntil(std::not_fn(is_transmitting), 10s));
}

TEST_F(ClientApiTest, AudioCallsWorkBeforeConnectionAndRefuseInvalidBlocks) {
  ASSERT_EQ(ConnectClient(), LOCALEMIX_OK);
  std::vector<float> samples(2 * 48000, NAN);
  EXPECT_EQ(localemix_push_microphone(client, samples.data(), 480), LOCALEMIX_INVALID_ARGUMENT);
  EXPECT_EQ(localemix_pull_mix(client, samples.data(), 48001), LOCALEMIX_INVALID_ARGUMENT);
  EXPECT_EQ(localemix_pull_mix(client, nullptr, 1), LOCALEMIX_INVALID_ARGUMENT);
  EXPECT_EQ(localemix_pull_mix(client, samples.data(), 48000), LOCALEMIX_OK);
  EXPECT_THAT(samples, ::testing::Each(0));
  EXPECT_EQ(localemix_push_microphone(client, samples.data(), 48001), LOCALEMIX_INVALID_ARGUMENT);
  EXPECT_EQ(localemix_push_microphone(client, samples.data(), 48000), LOCALEMIX_OK);
  EXPECT_EQ(localemix_push_microphone(client, nullptr, 0), LOCALEMIX_OK);

  localemix_status status{};
  ASSERT_EQ(localemix_get_status(client, &status), LOCALEMIX_OK);
  EXPECT_EQ(status.state, LOCALEMIX_STATE_CONNECTING);
}

}  // namespace
}  // namespace localemix
