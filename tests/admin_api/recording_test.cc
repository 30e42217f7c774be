#include <absl/strings/escaping.h>

#include <numbers>
#include <sndfile.hh>

#include "codec/opus_codec.h"
#include "controller/recording_collector.h"
#include "protocol/media.h"
#include "server/process/files.h"
#include "tests/admin_api/admin_api_fixture.h"
#include "tests/support/temporary_directory.h"

namespace localemix {
namespace {

class RecordingApiTest : public AdminApiFixture {
 protected:
  // Adds the frames from `first` to `last` of a tone in the spurt that starts at `spurt_start`.
  void AddFrames(uint32_t spurt_start, uint32_t first, uint32_t last) {
    for (uint32_t sequence = first; sequence <= last; ++sequence) {
      std::array<float, kFrameSamples> samples{};
      for (size_t index = 0; index < samples.size(); ++index)
        samples[index] =
            0.5F * std::sin(std::numbers::pi_v<float> * static_cast<float>(index) / 48);
      std::array<uint8_t, kMaxVoicePayloadSize> buffer{};
      const ByteView payload = encoder_.Encode(samples, buffer);
      frames_.push_back({.sequence = sequence,
                         .spurt_index = static_cast<uint8_t>(sequence - spurt_start),
                         .capture_time = TimePoint{sequence * kFrameDuration},
                         .position = {static_cast<float>(sequence), 0, 0},
                         .payload = Bytes(payload.begin(), payload.end())});
    }
  }

  nlohmann::json FetchRecording() {
    AnswerRecordingQueries(*mixers[NodeId{1}], frames_);
    return FetchJson(request_);
  }

  // Decodes with libsndfile, and returns whether the middle of each 20 ms has the tone.
  static std::vector<bool> DetectTone(const std::string& base64_file) {
    std::string bytes;
    EXPECT_TRUE(absl::Base64Unescape(base64_file, &bytes));
    const TemporaryDirectory directory;
    EXPECT_TRUE(WriteFileAtomically(directory.GetPath() / "speech.opus", bytes));
    SndfileHandle file(directory.GetPath() / "speech.opus");
    std::vector<bool> has_tone;
    for (std::array<float, kFrameSamples> samples{}; file.read(samples.data(), kFrameSamples) > 0;)
      has_tone.push_back(std::ranges::max(std::span(samples).subspan(500, 200)) > 0.05F);
    return has_tone;
  }

  const AdminRequest request_{"fetchRecording", {{"player_id", "7"}, {"requester", "ada"}}};
  AudioEncoder encoder_{{.channel_count = 1, .bitrate = 32000}};
  std::vector<RecordedFrame> frames_;
};

TEST_F(RecordingApiTest, AudioAndSegmentsShowPausesAndLosses) {
  AddFrames(100, 100, 114);
  AddFrames(100, 118, 119);
  AddFrames(150, 150, 159);
  frames_.push_back(frames_[3]);  // Of a second uplink.
  std::ranges::reverse(frames_);
  const nlohmann::json body = FetchRecording();
  std::vector<std::array<int, 3>> segments;
  for (const nlohmann::json& segment : body.at("segments"))
    segments.push_back(
        {segment.at("offset_ms"), segment.at("duration_ms"), segment.at("missing_before_ms")});
  EXPECT_THAT(segments, testing::ElementsAre(std::array{0, 300, 0}, std::array{360, 40, 60},
                                             std::array{1000, 200, 0}));
  EXPECT_EQ(body["segments"][0]["positions"].at(1).at("x"), 110);
  EXPECT_TRUE(body.at("incomplete_mixers").empty());

  const std::vector<bool> has_tone = DetectTone(body.at("ogg_opus"));
  ASSERT_EQ(has_tone.size(), 60U);
  for (const int index : {1, 14, 51, 59}) EXPECT_TRUE(has_tone[index]) << index;
  for (const int index : {16, 21, 49}) EXPECT_FALSE(has_tone[index]) << index;
}

TEST_F(RecordingApiTest, ModifiedClientHidesNoFrameAndBreaksNoFile) {
  AddFrames(0, 0, 9);
  frames_[1].sequence = 0;
  frames_[5].payload = {0xFF, 0xFF};
  frames_[9].sequence = 2'000'000'000;
  const nlohmann::json body = FetchRecording();
  int speech_ms = 0;
  for (const nlohmann::json& segment : body.at("segments"))
    speech_ms += segment.at("duration_ms").get<int>();
  EXPECT_EQ(speech_ms, 180);
  EXPECT_THAT(DetectTone(body.at("ogg_opus")).size(), testing::AnyOf(9U, 10U));
}

TEST_F(RecordingApiTest, RefusesBadAndFrequentRequests) {
  AnswerRecordingQueries(*mixers[NodeId{1}], {});
  ExpectError({"fetchRecording", {{"player_id", "7"}}}, 400, "requester");
  ExpectError({"fetchRecording", {{"player_id", "7"}, {"requester", " "}}}, 400, "requester");
  ExpectError(request_, 404, "player 7 has no recorded speech");
  for (int count = 0; count < RecordingCollector::kMaxRequestBurst; ++count)
    apis_.at(receiver_).HandleRequest(request_, [](const HttpResponse&) {});
  ExpectError(request_, 429, "one a second");
}

}  // namespace
}  // namespace localemix
