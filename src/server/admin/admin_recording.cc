#include "server/admin/admin_recording.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "controller/recording_collector.h"
#include "controller/recording_timeline.h"
#include "server/admin/ogg_opus.h"

namespace localemix {
namespace {

constexpr size_t kMaxRequesterSize = 100;
constexpr size_t kFramesPerPosition = 10;

int64_t ToFrameMilliseconds(int64_t frame_count) { return frame_count * kFrameDuration / 1ms; }

Result<std::string> CheckRequester(const std::string& requester) {
  if (!TrimText(requester).empty() && requester.size() <= kMaxRequesterSize) return requester;
  return MakeError(fmt::format("requester {} must name who asks, in 1 to {} bytes",
                               QuoteText(requester), kMaxRequesterSize));
}

Json DescribeRecordedSegment(const RecordingSegment& segment) {
  Json positions = Json::array();
  for (size_t index = 0; index < segment.frames.size(); index += kFramesPerPosition) {
    const RecordedFrame& frame = *segment.frames[index];
    positions.push_back(
        {{"offset_ms", ToFrameMilliseconds(segment.start_index + static_cast<int64_t>(index))},
         {"instance", ToInteger(frame.instance)},
         {"x", frame.position.x},
         {"y", frame.position.y},
         {"z", frame.position.z}});
  }
  return {{"offset_ms", ToFrameMilliseconds(segment.start_index)},
          {"duration_ms", ToFrameMilliseconds(std::ssize(segment.frames))},
          {"missing_before_ms", ToFrameMilliseconds(segment.missing_count)},
          {"positions", std::move(positions)}};
}

HttpResponse MakeRecordingResponse(PlayerId player_id, UnixTime request_time,
                                   const CollectedRecording& recording) {
  if (recording.answer_count == 0) return MakeHttpError(503, "no mixer has answered");
  Json incomplete_mixers = Json::array();
  for (const NodeId id : recording.incomplete_mixers) incomplete_mixers.push_back(ToInteger(id));
  // A malformed packet would make players reject the whole file.
  std::vector<RecordedFrame> frames;
  std::ranges::copy_if(recording.frames, std::back_inserter(frames),
                       [](const RecordedFrame& frame) { return IsOpusFrame(frame.payload); });
  if (frames.empty()) {
    return MakeHttpError(
        404, fmt::format("player {} has no recorded speech in the last {} s. Mixers that may have "
                         "lost some: {}",
                         ToInteger(player_id), kRecordingDuration / 1s, incomplete_mixers.dump()));
  }

  const std::vector<RecordingSegment> timeline = BuildRecordingTimeline(frames);
  Json segments = Json::array();
  std::vector<ByteView> packets;
  for (const RecordingSegment& segment : timeline) {
    segments.push_back(DescribeRecordedSegment(segment));
    packets.resize(segment.start_index);
    for (const RecordedFrame* frame : segment.frames) packets.emplace_back(frame->payload);
  }
  const UnixTime start_time =
      request_time + (timeline.front().frames.front()->capture_time - recording.request_time);
  return MakeJsonResponse({{"player_id", std::to_string(ToInteger(player_id))},
                           {"start_time_ms", start_time.time_since_epoch() / 1ms},
                           {"duration_ms", ToFrameMilliseconds(std::ssize(packets))},
                           {"incomplete_mixers", std::move(incomplete_mixers)},
                           {"segments", std::move(segments)},
                           {"ogg_opus", absl::Base64Escape(WriteOggOpus(packets))}});
}

}  // namespace

void AdminCall::SendRecording(PlayerId player_id) {
  if (!AcceptInput()) return;
  const auto send_response = [player_id, time = GetTime(),
                              respond = respond_](const CollectedRecording& recording) {
    respond(MakeRecordingResponse(player_id, time, recording));
  };
  if (!controller_.GetRecordings().RequestRecording(player_id, send_response)) {
    respond_(MakeHttpError(
        429, fmt::format("over {} recordings were requested at once: expected one a second",
                         RecordingCollector::kMaxRequestBurst)));
  }
}

void HandleFetchRecording(AdminCall& call) {
  // Only the audit log uses it.
  call.UnwrapResult(CheckRequester(call.ReadParameter("requester")));
  call.SendRecording(PlayerId{call.ReadIntegerParameter<uint64_t>("player_id")});
}

}  // namespace localemix
