#include "protocol/control_channel.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace localemix {
namespace {

using Message = std::variant<Bytes>;

TEST(ControlChannelTest, DeliversEachMessageOnceAndInOrderOverABadLink) {
  Random random(7);
  ControlChannel sender;
  ControlChannel receiver;
  std::vector<Bytes> expected;
  std::vector<Bytes> received;
  std::vector<Bytes> in_flight;
  for (TimePoint now{}; now < TimePoint{60s}; now += 10ms) {
    if (expected.size() < 300) {
      expected.emplace_back(random() % 400, static_cast<uint8_t>(expected.size()));
      sender.QueueMessage(Message(expected.back()));
    }
    ControlBuffer buffer;
    in_flight.push_back(Serialize(sender.MakeSegment(now, 80ms, buffer)));
    if (in_flight.size() > 3) in_flight.erase(in_flight.begin());

    ControlSegment segment;
    ASSERT_TRUE(Deserialize(in_flight[random() % in_flight.size()], segment));
    const auto record = [&](const Bytes& message) { received.push_back(message); };
    ASSERT_TRUE(receiver.ReceiveSegment<Message>(now, segment, record));
    if (random() % 3 == 0) continue;
    ASSERT_TRUE(sender.ReceiveSegment<Message>(now, receiver.MakeAcknowledgement(), record));
  }
  EXPECT_EQ(received, expected);
  EXPECT_EQ(sender.GetSendTime(), kDistantFuture);
}

TEST(ControlChannelTest, DeliversAReversedBurstWithoutRetransmission) {
  ControlChannel sender;
  std::vector<Bytes> expected;
  std::array<ControlBuffer, 20> buffers;
  std::vector<ControlSegment> segments;
  for (ControlBuffer& buffer : buffers) {
    expected.emplace_back(500, static_cast<uint8_t>(expected.size()));
    sender.QueueMessage(Message(expected.back()));
    segments.insert(segments.begin(), sender.MakeSegment({}, 80ms, buffer));
  }
  ControlChannel receiver;
  std::vector<Bytes> received;
  for (const ControlSegment& segment : segments) {
    ASSERT_TRUE(receiver.ReceiveSegment<Message>(
        {}, segment, [&](const Bytes& message) { received.push_back(message); }));
  }
  EXPECT_EQ(received, expected);
}

TEST(ControlChannelTest, ResendsLessAfterEachTimeoutAndRecoversWithAcknowledgements) {
  constexpr size_t kMessageCount = 200;
  constexpr size_t kMessageSize = 390;
  ControlChannel sender;
  ControlChannel receiver;
  for (size_t count = 0; count < kMessageCount; ++count)
    sender.QueueMessage(Message(Bytes(kMessageSize)));
  TimePoint now{};
  size_t received_count = 0;
  const auto count_message = [&](const Bytes& /*message*/) { ++received_count; };
  // Returns the bytes sent in one round trip, which equals the resend timeout.
  const auto exchange_segments = [&](bool is_delivered) {
    size_t size = 0;
    for (now += 100ms; sender.GetSendTime() <= now;) {
      ControlBuffer buffer;
      const ControlSegment segment = sender.MakeSegment(now, 100ms, buffer);
      size += segment.messages.size();
      EXPECT_TRUE(!is_delivered || receiver.ReceiveSegment<Message>(now, segment, count_message));
    }
    EXPECT_TRUE(sender.ReceiveSegment<Message>(now, receiver.MakeAcknowledgement(), count_message));
    return size;
  };
  for (int count = 0; count < 7; ++count) exchange_segments(false);
  EXPECT_LE(exchange_segments(false), kMaxControlSegmentSize);
  for (int count = 0; count < 9; ++count) exchange_segments(true);
  EXPECT_EQ(received_count, kMessageCount);
}

TEST(ControlChannelTest, RedundantSegmentsSurviveTwoLossesInARow) {
  ControlChannel sender;
  ControlChannel receiver;
  std::vector<Bytes> expected;
  std::vector<Bytes> received;
  for (uint8_t index = 0; index < 30; ++index) {
    sender.QueueMessage(Message(expected.emplace_back(98, index)));
    ControlBuffer buffer;
    const ControlSegment segment = sender.MakeRedundantSegment({}, 80ms, buffer);
    if (index % 3 < 2) continue;
    EXPECT_EQ(segment.messages.size(), 300U);
    ASSERT_TRUE(receiver.ReceiveSegment<Message>(
        {}, segment, [&](const Bytes& message) { received.push_back(message); }));
    ASSERT_EQ(received, expected);
  }
}

TEST(ControlChannelTest, RepeatsAMessageThatDoesNotFitBesideItsSuccessor) {
  ControlChannel sender;
  ControlChannel receiver;
  std::vector<Bytes> expected;
  std::vector<Bytes> received;
  for (uint8_t index = 0; index < 3; ++index) {
    if (index < 2) sender.QueueMessage(Message(expected.emplace_back(500, index)));
    ControlBuffer buffer;
    const ControlSegment segment = sender.MakeRedundantSegment({}, 80ms, buffer);
    if (index == 0) continue;
    ASSERT_TRUE(receiver.ReceiveSegment<Message>(
        {}, segment, [&](const Bytes& message) { received.push_back(message); }));
  }
  EXPECT_EQ(received, expected);
}

TEST(ControlChannelTest, RejectsAMalformedMessageAndAnImpossibleAcknowledgement) {
  ControlChannel channel;
  channel.QueueMessage(Message());
  const Bytes unknown_alternative{9};
  EXPECT_FALSE(channel.ReceiveSegment<Message>(TimePoint{}, {5, 0, unknown_alternative},
                                               [](const Bytes&) { FAIL(); }));
  EXPECT_EQ(channel.GetBacklogSize(), 1U);
}

TEST(ControlChannelTest, CountsAnUnknownMessageAndDeliversTheNext) {
  using LaterMessage = std::variant<UnknownMessage, Bytes, uint32_t>;
  ControlChannel sender;
  sender.QueueMessage(LaterMessage(uint32_t{300}));
  sender.QueueMessage(LaterMessage(Bytes{5}));
  ControlChannel receiver;
  ControlBuffer buffer;
  std::vector<Bytes> received;
  EXPECT_TRUE((receiver.ReceiveSegment<std::variant<UnknownMessage, Bytes>>(
      TimePoint{}, sender.MakeSegment({}, 1s, buffer),
      [&](const Bytes& message) { received.push_back(message); })));
  EXPECT_EQ(received, std::vector<Bytes>{{5}});
  EXPECT_EQ(receiver.GetReceivedCount(), 2U);
}

}  // namespace
}  // namespace localemix
