#include "routing/voice_message.h"

#include <gtest/gtest.h>

#include "peer/peer_types.h"

namespace localemix {
namespace {

// Every field has its longest encoding.
class VoiceMessageTest : public testing::Test {
 protected:
  VoiceMessageTest() {
    frame.pose = {
        InstanceId{UINT32_MAX}, {{1, -2, 3}, {4, 5, 6}}, TimePoint(Duration(int64_t{1} << 59)), 12};
    frame.best_delays.delays.resize(kMaxSites, UINT16_MAX);
    frame.path.resize(4, SiteId{31});
    frame.block_list_digest = UINT64_MAX;
    frame.confirmed_sites = kAllSites;
    fan_out.mixers.resize(fan_out.mixers.max_size(), NodeId{UINT32_MAX});
  }

  static Bytes EncodeMessage(const VoiceFrame& source, const FanOut& mixers) {
    Bytes message(2 * kMaxPeerMessageSize);
    Writer writer(message);
    WriteVoiceFrame(source, source.best_delays, kDistantFuture, writer);
    writer.Write(mixers);
    message.resize(writer.GetSize());
    return message;
  }

  Bytes payload = Bytes(kMaxVoicePayloadSize, 7);
  VoiceFrame frame{.speaker_id = PlayerId{UINT64_MAX},
                   .stream_id = UINT16_MAX,
                   .sequence = UINT32_MAX,
                   .spurt_index = 9,
                   .is_performer = true,
                   .capture_time = kDistantFuture,
                   .payload = payload};
  FanOut fan_out;
  VoiceFrame decoded;
  TimePoint receive_time;
  FanOut decoded_fan_out;
};

TEST_F(VoiceMessageTest, LargestMessageFitsAndRoundTrips) {
  const Bytes message = EncodeMessage(frame, fan_out);
  EXPECT_LE(message.size(), kMaxPeerMessageSize);
  ASSERT_TRUE(ReadVoiceMessage(message, decoded, receive_time, decoded_fan_out));
  EXPECT_EQ(Serialize(decoded.pose), Serialize(frame.pose));
  EXPECT_EQ(decoded.block_list_digest, frame.block_list_digest);
  EXPECT_EQ(EncodeMessage(decoded, decoded_fan_out), message);
}

TEST_F(VoiceMessageTest, OmitsFieldsThatAreZero) {
  const Bytes full_message = EncodeMessage(frame, fan_out);
  decoded = frame;
  frame.pose.pose.velocity.y = 0;
  frame.block_list_digest = 0;
  const Bytes message = EncodeMessage(frame, fan_out);
  EXPECT_EQ(full_message.size() - message.size(), sizeof(float) + GetSerializedSize(UINT64_MAX));
  ASSERT_TRUE(ReadVoiceMessage(message, decoded, receive_time, decoded_fan_out));
  EXPECT_EQ(decoded.pose.pose.velocity, (Vector3{4, 0, 6}));
  EXPECT_EQ(decoded.block_list_digest, 0);
  EXPECT_EQ(decoded.confirmed_sites, kAllSites);
  EXPECT_TRUE(decoded.is_performer);
  EXPECT_FALSE(decoded.is_joining);
}

TEST_F(VoiceMessageTest, RejectsTruncatedMessages) {
  const Bytes message = EncodeMessage(frame, fan_out);
  for (size_t size = 0; size < message.size(); ++size) {
    EXPECT_FALSE(
        ReadVoiceMessage(ByteView(message).first(size), decoded, receive_time, decoded_fan_out));
  }
}

TEST_F(VoiceMessageTest, IgnoresFieldsOfALaterRelease) {
  Bytes message = EncodeMessage(frame, fan_out);
  message.insert(message.end(), {0, 1, 7});
  ASSERT_TRUE(ReadVoiceMessage(message, decoded, receive_time, decoded_fan_out));
  EXPECT_EQ(decoded_fan_out, fan_out);
}

TEST_F(VoiceMessageTest, RejectsAPositionOutsideTheWorld) {
  frame.pose.pose.position.x = 2 * kMaxCoordinate;
  EXPECT_FALSE(
      ReadVoiceMessage(EncodeMessage(frame, fan_out), decoded, receive_time, decoded_fan_out));
}

}  // namespace
}  // namespace localemix
