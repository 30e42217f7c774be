#include "routing/voice_bundle.h"

#include <gmock/gmock.h>

#include "peer/peer_types.h"

namespace localemix {
namespace {

using testing::ElementsAre;

// Every field has its longest encoding.
class VoiceBundleTest : public testing::Test {
 protected:
  static constexpr TimePoint kReceiveTime{Duration(int64_t{1} << 40)};

  VoiceBundleTest() {
    frame.pose = {InstanceId{UINT32_MAX},
                  {{1, -2, 3}, {4, 5, 6}},
                  TimePoint(Duration(int64_t{1} << 57)),
                  12.5F};
    frame.best_delays.delays.resize(kMaxSites, UINT16_MAX);
    frame.path.resize(4, SiteId{31});
    frame.block_list_digest = UINT64_MAX;
    routing.fan_out.resize(routing.fan_out.max_size(), NodeId{UINT32_MAX});
  }

  static Bytes EncodeEntry(const VoiceFrame& source, const VoiceRouting& source_routing = {},
                           bool has_profile = true, TimePoint receive_time = kReceiveTime) {
    VoiceEntryWriter writer;
    writer.SetFrame(source, receive_time, has_profile);
    const ByteView bytes = writer.MakeEntry(source_routing);
    return {bytes.begin(), bytes.end()};
  }
  bool DecodeEntry(ByteView bytes) {
    return TakeVoiceEntry(bytes, entry) && bytes.empty() && route.DecodeFrame(entry, decoded);
  }

  Bytes payload = Bytes(kMaxVoicePayloadSize, 7);
  VoiceFrame frame{.speaker_id = PlayerId{UINT64_MAX},
                   .stream_id = UINT32_MAX,
                   .sequence = UINT32_MAX,
                   .spurt_index = 9,
                   .is_performer = true,
                   .issued_at = UnixTime(Duration(int64_t{1} << 59)),
                   .capture_time = TimePoint{},
                   .payload = payload,
                   .lead = {UINT16_MAX, UINT16_MAX},
                   .queue_time = kUnreachable,
                   .pose_lead = UINT16_MAX};
  VoiceRouting routing{.skips_receiver = true, .is_confirmed = true};
  VoiceRoute route{.arrival = kReceiveTime};
  VoiceEntry entry;
  VoiceFrame decoded;
};

TEST_F(VoiceBundleTest, LargestEntryFitsAndRoundTrips) {
  const Bytes bytes = EncodeEntry(frame, routing);
  EXPECT_LE(bytes.size(), kMaxPeerMessageSize);
  ASSERT_TRUE(DecodeEntry(bytes));
  EXPECT_EQ(Serialize(decoded.pose), Serialize(frame.pose));
  EXPECT_EQ(decoded.block_list_digest, frame.block_list_digest);
  EXPECT_EQ(decoded.capture_time, frame.capture_time);
  EXPECT_EQ(decoded.issued_at, frame.issued_at);
  EXPECT_EQ(decoded.best_delays, frame.best_delays);
  EXPECT_EQ(entry.routing, routing);
  EXPECT_EQ(EncodeEntry(decoded, entry.routing), bytes);
}

TEST_F(VoiceBundleTest, OmitsFieldsThatAreZero) {
  const Bytes full_bytes = EncodeEntry(frame);
  decoded = frame;
  frame.pose.pose.velocity.y = 0;
  frame.block_list_digest = 0;
  const Bytes bytes = EncodeEntry(frame);
  EXPECT_EQ(full_bytes.size() - bytes.size(), sizeof(float) + GetSerializedSize(UINT64_MAX));
  ASSERT_TRUE(DecodeEntry(bytes));
  EXPECT_EQ(decoded.pose.pose.velocity, (Vector3{4, 0, 6}));
  EXPECT_EQ(decoded.block_list_digest, 0);
  EXPECT_EQ(decoded.confirmed_sites, 0);
  EXPECT_TRUE(decoded.is_performer);
  EXPECT_FALSE(decoded.is_joining);
}

TEST_F(VoiceBundleTest, OmitsTheProfile) {
  decoded = frame;
  const Bytes bytes = EncodeEntry(frame, {}, /*has_profile=*/false);
  ASSERT_TRUE(DecodeEntry(bytes));
  EXPECT_EQ(decoded.issued_at, UnixTime{});
  EXPECT_EQ(decoded.best_delays, SiteDelays{});
}

TEST_F(VoiceBundleTest, ConvertsTimesAcrossTheWrapOfTheirLowBits) {
  frame.capture_time = kReceiveTime - 45ms;
  frame.pose.time = kReceiveTime - 24ms;
  route = {.arrival = TimePoint(1s),
           .clock_offset = kReceiveTime + 53ms - TimePoint(1s),
           .path_delay = 50ms};
  const Bytes bytes = EncodeEntry(frame, {}, true, kReceiveTime - 1ms);
  ASSERT_TRUE(DecodeEntry(bytes));
  EXPECT_EQ(decoded.hold_time, 4ms);
  EXPECT_EQ(decoded.capture_time, frame.capture_time - route.clock_offset);
  EXPECT_EQ(decoded.pose.time, frame.pose.time - route.clock_offset);
}

TEST_F(VoiceBundleTest, RejectsTruncatedEntries) {
  Bytes bytes = EncodeEntry(frame, routing);
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(DecodeEntry(ByteView(bytes).first(size)));
  ASSERT_TRUE(DecodeEntry(bytes));
  while (!entry.fields.empty()) {
    entry.fields = entry.fields.first(entry.fields.size() - 1);
    EXPECT_FALSE(route.DecodeFrame(entry, decoded));
  }
}

TEST_F(VoiceBundleTest, IgnoresFieldsOfALaterRelease) {
  Bytes bytes = EncodeEntry(frame, routing);
  bytes.insert(bytes.end() - std::ssize(payload), {0, 1, 9});
  bytes[1] += 3;
  ASSERT_TRUE(DecodeEntry(bytes));
  EXPECT_EQ(entry.routing, routing);
  EXPECT_THAT(decoded.payload, testing::ElementsAreArray(payload));
}

TEST_F(VoiceBundleTest, RejectsAPositionOutsideTheWorld) {
  frame.pose.pose.position.x = 2 * kMaxCoordinate;
  EXPECT_FALSE(DecodeEntry(EncodeEntry(frame)));
}

TEST_F(VoiceBundleTest, ReaderYieldsOnlyTheFramesThatNeedNoRouter) {
  Bytes entries;
  const auto append_entry = [&](const VoiceRouting& entry_routing, TimePoint receive_time) {
    ++frame.sequence;
    std::ranges::copy(EncodeEntry(frame, entry_routing, true, receive_time),
                      std::back_inserter(entries));
  };
  frame.sequence = 0;
  append_entry({}, kReceiveTime);
  frame.block_list_digest = 0;
  append_entry({.skips_receiver = true}, kReceiveTime);
  append_entry({}, kReceiveTime - 300ms);
  append_entry({.fan_out = {NodeId{2}}}, kReceiveTime);
  append_entry({}, kReceiveTime - 200ms);
  const VoiceBundle bundle{route, entries};
  std::vector<uint32_t> sequences;
  for (VoiceBundleReader reader(bundle); reader.ReadFrame(decoded);)
    sequences.push_back(decoded.sequence);
  EXPECT_THAT(sequences, ElementsAre(4, 5));
}

}  // namespace
}  // namespace localemix
