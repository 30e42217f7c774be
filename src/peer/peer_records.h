#pragma once

// The encrypted body of a peer packet: a PathState as its preamble, then any number of PeerRecords.

#include <absl/functional/function_ref.h>

#include <optional>
#include <variant>

#include "base/serialization.h"
#include "peer/peer_packet.h"
#include "peer/peer_types.h"
#include "protocol/clock_sync.h"
#include "protocol/site_delays.h"

namespace localemix {

// An interval that stands for no heartbeats at all.
inline constexpr uint16_t kNoHeartbeatsMs = UINT16_MAX;

// The sender's view of the path, direct or relayed, that the packet takes.
struct PathState {
  LinkTiming timing;
  uint16_t promised_interval_ms = kNoHeartbeatsMs;   // The next packet follows within this time.
  uint16_t requested_interval_ms = kNoHeartbeatsMs;  // For packets in the opposite direction.
  bool is_receiving = false;                         // Whether those packets arrive.
  // These two are as in CongestionController::Feedback, and cover both paths of the link.
  uint8_t read_delay_ms = 0;
  uint8_t loss_percent = 0;
  LOCALEMIX_FIELDS(timing, promised_interval_ms, requested_interval_ms, is_receiving, read_delay_ms,
                   loss_percent)
};

inline constexpr size_t kMaxPeerPreambleSize = 44;
inline constexpr size_t kMaxPeerRecordsSize = kMaxPeerMessageSize + 6;
static_assert(kMaxPeerHeaderSize + kMaxPeerPreambleSize + kMaxPeerRecordsSize +
                  kAuthenticationTagSize <=
              kMaxDatagramSize);

struct MessageRecord {
  PeerChannel channel{};
  ByteView message;
  LOCALEMIX_FIELDS(channel, message)
};

// A part of a reliable channel's byte stream, in which each message follows its size. No size spans
// two segments. Each channel numbers its segments from 0 in each session.
struct SegmentRecord {
  PeerChannel channel{};
  uint64_t sequence = 0;
  bool is_retransmission = false;
  ByteView data;
  LOCALEMIX_FIELDS(channel, sequence, is_retransmission, data)
};
// Leaves room for the fields of a RoutedRecord.
inline constexpr size_t kMaxSegmentSize = kMaxPeerRecordsSize - 34;
inline constexpr size_t kSegmentWindow = 1024;

struct AcknowledgementRecord {
  PeerChannel channel{};
  uint64_t next_sequence = 0;  // Every lower one has arrived.
  // Bit `i` is set if segment `next_sequence + i` has arrived.
  BoundedVector<uint8_t, kSegmentWindow / 8> bitmap;
  bool confirms_loss = false;  // A retransmission has arrived, and was no duplicate.
  LOCALEMIX_FIELDS(channel, next_sequence, bitmap, confirms_loss)
};

using StreamRecord = std::variant<SegmentRecord, AcknowledgementRecord>;

// The two disjoint routes of a bundled channel. See BundlingPolicy. Retransmissions alternate
// between them, and so do their acknowledgements.
enum class StreamRoute : uint8_t { kPrimary, kAlternate };
// Queues `record`, or returns when a segment may be offered again. Never refuses an
// acknowledgement.
using StreamRecordSender =
    absl::FunctionRef<std::optional<TimePoint>(const StreamRecord& record, StreamRoute route)>;

// A record of the link from `origin` to `destination`. It travels on two other links: to a gateway
// in the site of either end, and from there. The gateway keeps no state.
struct RoutedRecord {
  NodeId origin{};
  NodeId destination{};
  uint32_t session_tag = 0;  // See PeerSession::GetTag.
  StreamRecord record;
  LOCALEMIX_FIELDS(origin, destination, session_tag, record)
};

// A message from `origin` to every mixer.
struct BroadcastRecord {
  NodeId origin{};
  bool needs_fan_out = false;  // The receiver passes it on to the other mixers of its site.
  PeerChannel channel{};
  ByteView message;
  LOCALEMIX_FIELDS(origin, needs_fan_out, channel, message)
};

// The sender's row of the site matrix.
struct DelayRecord {
  SiteDelays delays;
  LOCALEMIX_FIELDS(delays)
};

// From the monitor of `node` to the other servers of the monitor's site.
struct HealthRecord {
  NodeId node{};
  bool is_responding = false;
  LOCALEMIX_FIELDS(node, is_responding)
};

// The sender has a standing queue in its sockets or frequent stalls, so it would delay what it
// passes on.
struct BacklogRecord {
  LOCALEMIX_FIELDS()
};

// Names the clock of the packet's stamp.
struct ClockRecord {
  ClockId clock_id{};
  LOCALEMIX_FIELDS(clock_id)
};

// Accompanies each ClockRecord. Until one arrives in a session, its link uses ChaCha20-Poly1305.
struct CipherRecord {
  CipherSuite preferred_suite{};
  LOCALEMIX_FIELDS(preferred_suite)
};

// The messages in the rest of this packet are copies of some in the `packet_count` packets before
// it.
struct CopyRecord {
  uint32_t packet_count = 0;
  LOCALEMIX_FIELDS(packet_count)
};

using PeerRecord = std::variant<UnknownMessage, MessageRecord, StreamRecord, DelayRecord,
                                HealthRecord, RoutedRecord, BacklogRecord, ClockRecord,
                                CipherRecord, BroadcastRecord, CopyRecord>;

inline bool IsVoiceRecord(const PeerRecord& record) {
  const auto* message = std::get_if<MessageRecord>(&record);
  return message != nullptr && message->channel == PeerChannel::kVoice;
}

inline PeerChannel GetChannel(const StreamRecord& record) {
  return std::visit([](const auto& alternative) { return alternative.channel; }, record);
}

// In ascending order.
enum class RecordUrgency : uint8_t {
  kDeferred,  // Waits for another packet, or for BundlingPolicy::deferral_interval.
  kPaced,     // Waits for its link's PacketPacer.
  kImmediate,
};

inline RecordUrgency GetUrgency(const PeerRecord& record) {
  if (std::holds_alternative<BroadcastRecord>(record)) return RecordUrgency::kDeferred;
  const auto* stream_record = std::get_if<StreamRecord>(&record);
  const bool is_paced = stream_record != nullptr ? IsBundledChannel(GetChannel(*stream_record))
                                                 : !std::holds_alternative<MessageRecord>(record);
  return is_paced ? RecordUrgency::kPaced : RecordUrgency::kImmediate;
}

}  // namespace localemix
