#include "base/serialization.h"

#include <gtest/gtest.h>

#include "base/bounded_vector.h"

namespace localemix {
namespace {

enum class Mode : uint8_t { kFirst, kSecond, kMaxValue = kSecond };

struct Record {
  Mode mode{};
  int32_t offset = 0;
  float gain = 0;
  TimePoint time{};
  std::optional<PlayerId> player_id;
  std::variant<bool, std::string> label;
  std::array<uint16_t, 2> ports{};
  std::vector<int64_t> values;
  LOCALEMIX_FIELDS(mode, offset, gain, time, player_id, label, ports, values)
  bool operator==(const Record&) const = default;
};

Record MakeRecord() {
  return {Mode::kSecond,
          -3,
          0.5F,
          TimePoint{-7us},
          PlayerId{UINT64_MAX},
          std::string("label"),
          {1, 65535},
          {INT64_MIN, INT64_MAX}};
}

template <typename T>
bool IsValidEncoding(const Bytes& bytes) {
  T value{};
  return Deserialize(bytes, value);
}

TEST(SerializationTest, MatchesDocumentedEncoding) {
  EXPECT_EQ(Serialize(uint8_t{200}), (Bytes{200}));
  EXPECT_EQ(Serialize(uint32_t{300}), (Bytes{0xAC, 0x02}));
  EXPECT_EQ(Serialize(int32_t{-2}), (Bytes{3}));
  EXPECT_EQ(Serialize(Duration{64}), (Bytes{0x80, 0x01}));
  EXPECT_EQ(Serialize(1.0F), (Bytes{0, 0, 0x80, 0x3F}));
  EXPECT_EQ(Serialize(std::optional<uint16_t>{5}), (Bytes{1, 5}));
  EXPECT_EQ(Serialize(std::string("ab")), (Bytes{2, 'a', 'b'}));
}

TEST(SerializationTest, RoundTripsEveryKindOfField) {
  Record decoded;
  ASSERT_TRUE(Deserialize(Serialize(MakeRecord()), decoded));
  EXPECT_EQ(decoded, MakeRecord());
}

TEST(SerializationTest, RejectsEveryTruncationAndTrailingBytes) {
  Bytes bytes = Serialize(MakeRecord());
  for (auto end = bytes.begin(); end != bytes.end(); ++end) {
    EXPECT_FALSE(IsValidEncoding<Record>({bytes.begin(), end}));
  }
  bytes.push_back(0);
  EXPECT_FALSE(IsValidEncoding<Record>(bytes));
}

TEST(SerializationTest, RejectsValuesOutOfRange) {
  EXPECT_FALSE(IsValidEncoding<bool>({2}));
  EXPECT_FALSE(IsValidEncoding<Mode>({2}));
  EXPECT_FALSE(IsValidEncoding<SiteId>({kMaxSites}));
  EXPECT_FALSE(IsValidEncoding<uint16_t>(Serialize(uint32_t{65536})));
  EXPECT_FALSE(IsValidEncoding<int16_t>(Serialize(int32_t{-32769})));
  EXPECT_FALSE(IsValidEncoding<uint64_t>({255, 255, 255, 255, 255, 255, 255, 255, 255, 2}));
  EXPECT_FALSE(IsValidEncoding<Duration>(Serialize(INT64_MAX)));
  EXPECT_FALSE(IsValidEncoding<float>(Serialize(NAN)));
  EXPECT_FALSE(IsValidEncoding<float>(Serialize(INFINITY)));
  EXPECT_FALSE((IsValidEncoding<std::variant<bool, uint8_t>>({2, 0})));
}

TEST(SerializationTest, RejectsCountAboveCapacityOrInputSize) {
  EXPECT_FALSE((IsValidEncoding<BoundedVector<uint8_t, 2>>({3, 1, 2, 3})));
  EXPECT_FALSE(IsValidEncoding<std::vector<uint64_t>>(Serialize(uint64_t{1} << 40)));
}

TEST(SerializationTest, SerializeToReportsOverflow) {
  Bytes buffer(GetSerializedSize(MakeRecord()));
  EXPECT_TRUE(SerializeTo(MakeRecord(), buffer));
  buffer.pop_back();
  EXPECT_FALSE(SerializeTo(MakeRecord(), buffer));
}

struct EarlierBody {
  uint32_t count = 0;
  std::optional<uint32_t> first;
  LOCALEMIX_FIELDS(count)
  LOCALEMIX_OPTIONAL_FIELDS(first)
};

struct LaterBody {
  uint32_t count = 0;
  std::optional<uint32_t> first;
  std::optional<Bytes> second;
  LOCALEMIX_FIELDS(count)
  LOCALEMIX_OPTIONAL_FIELDS(first, second)
};

TEST(SerializationTest, SkipsUnknownOptionalFieldsAndResetsAbsentOnes) {
  EXPECT_EQ(Serialize(LaterBody{.count = 7}), Bytes{7});
  EarlierBody earlier;
  ASSERT_TRUE(Deserialize(Serialize(LaterBody{7, 300, Bytes{1, 2}}), earlier));
  EXPECT_EQ(earlier.first, 300U);

  LaterBody later{.second = Bytes{1}};
  ASSERT_TRUE(Deserialize(Serialize(earlier), later));
  EXPECT_EQ(later.first, 300U);
  EXPECT_EQ(later.second, std::nullopt);
  EXPECT_FALSE(IsValidEncoding<EarlierBody>({7, 1, 2, 0}));  // A truncated unknown field.
  EXPECT_FALSE(IsValidEncoding<EarlierBody>({7, 0, 0}));     // A known field without a value.
}

TEST(SerializationTest, SkipsUnknownMessagesAndTheUnknownEndOfAKnownOne) {
  using LaterMessage = std::variant<UnknownMessage, LaterBody, Bytes>;
  const Bytes bytes = Serialize(std::array{LaterMessage{Bytes{1, 2, 3}},
                                           LaterMessage{LaterBody{7, 8}}, LaterMessage{Bytes{}}});
  std::array<std::variant<UnknownMessage, uint32_t>, 3> messages;
  ASSERT_TRUE(Deserialize(bytes, messages));
  EXPECT_EQ(messages[0].index(), 0U);
  EXPECT_EQ(std::get<uint32_t>(messages[1]), 7U);
  EXPECT_EQ(messages[2].index(), 0U);
}

}  // namespace
}  // namespace localemix
