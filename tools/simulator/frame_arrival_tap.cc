#include "simulator/frame_arrival_tap.h"

#include "peer/peer_datagram.h"
#include "peer/peer_records.h"
#include "routing/voice_bundle.h"
#include "workload/frame_schedule.h"

namespace localemix {
namespace {

// Calls `visit(header, frame, routing)` for each frame of speech in a datagram between servers.
void ForEachFrame(ByteView datagram, const auto& visit) {
  for (const ByteView packet : SplitPeerDatagram(datagram)) {
    const std::optional<PeerHeader> header = PeekPeerHeader(packet);
    if (!header) continue;
    Reader reader(
        packet.first(packet.size() - kAuthenticationTagSize).subspan(GetHeaderSize(*header)));
    if (PathState preamble; !reader.Read(preamble)) continue;
    for (PeerRecord record; reader.Read(record);) {
      if (!IsVoiceRecord(record)) continue;
      ByteView entries = std::get<MessageRecord>(record).message;
      VoiceFrame frame;
      for (VoiceEntry entry; TakeVoiceEntry(entries, entry);) {
        if (!entry.payload.empty() && VoiceRoute().DecodeFrame(entry, frame))
          visit(*header, frame, entry.routing);
      }
    }
  }
}

}  // namespace

void FrameArrivalTap::TapDatagram(Duration read_time, ByteView datagram) {
  ForEachFrame(datagram,
               [&](const PeerHeader& header, const VoiceFrame& frame, const VoiceRouting& routing) {
                 if (header.destination == node_id_ && !routing.skips_receiver)
                   RecordFrame(read_time, frame.speaker_id, frame.sequence);
               });
}

void FrameArrivalTap::TapSentDatagram(ByteView datagram) {
  ForEachFrame(datagram, [&](const PeerHeader& header, const VoiceFrame& frame,
                             const VoiceRouting& routing) {
    if (header.sender != node_id_) return;
    const Duration time = FrameSchedule(seed_, frame.speaker_id).GetCaptureTime(frame.sequence);
    for (const NodeId mixer_id : routing.fan_out) {
      std::vector<GatewayRun>& runs = gateway_routes_[{mixer_id, frame.speaker_id}];
      const bool continues_run =
          !runs.empty() && runs.back().gateway_id == header.destination &&
          abs(time - runs.back().capture_times.end - kFrameDuration) < kFrameDuration / 2;
      if (!continues_run) runs.push_back({{time, time}, header.destination});
      runs.back().capture_times.end = time;
    }
  });
}

void FrameArrivalTap::AppendGatewayRoutes(GatewayRoutes& routes) const {
  for (const auto& [key, runs] : gateway_routes_)
    std::ranges::copy(runs, std::back_inserter(routes[key]));
}

void FrameArrivalTap::AppendArrivals(FrameArrivals& arrivals) const {
  for (const auto& [speaker_id, stream] : streams_) arrivals[{node_id_, speaker_id}] = stream.runs;
}

void FrameArrivalTap::RecordFrame(Duration read_time, PlayerId speaker_id, uint32_t sequence) {
  // Bounds how much ArrivalRun::max_transit overstates the transit of any one frame.
  constexpr Duration kMaxTransitSpread = 3ms;
  const Duration capture_time = FrameSchedule(seed_, speaker_id).GetCaptureTime(sequence);
  const Duration transit = read_time - capture_time;
  Stream& stream = streams_[speaker_id];
  if (!stream.runs.empty()) {
    ArrivalRun& run = stream.runs.back();
    if (capture_time <= run.capture_times.end) return;
    stream.min_transit = std::min(stream.min_transit, transit);
    const Duration max_transit = std::max(run.max_transit, transit);
    if (capture_time - run.capture_times.end < kFrameDuration * 3 / 2 &&
        max_transit - stream.min_transit <= kMaxTransitSpread) {
      run = {{run.capture_times.start, capture_time}, max_transit};
      return;
    }
  }
  stream.runs.push_back({{capture_time, capture_time}, transit});
  stream.min_transit = transit;
}

}  // namespace localemix
