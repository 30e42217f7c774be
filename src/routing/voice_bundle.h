#pragma once

// A message on PeerChannel::kVoice is a sequence of entries, one for each frame or marker:
//
//   1 byte        flags, which differ between the copies for different mixers
//   1 byte each   the size of the fields, and of the payload
//   4 bytes       the low bits of the time at which the sender received the frame
//   optionally    the mixers to which the receiver passes the frame on
//   the fields    a reader ignores further bytes, which are fields of a later release
//   the payload
//
// No entry depends on another, so a lost packet affects no other frame, and any thread can read.

#include <array>
#include <optional>

#include "base/serialization.h"
#include "protocol/media.h"

namespace localemix {

// What one mixer is to do with a frame.
struct VoiceRouting {
  // The other mixers of the receiver's site to which it passes the frame on.
  BoundedVector<NodeId, 16> fan_out;
  bool skips_receiver = false;  // The receiver is only the gateway, and no subscriber.
  bool is_confirmed = false;    // The receiver's site is one of VoiceFrame::confirmed_sites.
  bool operator==(const VoiceRouting&) const = default;
};

// Encodes a frame once for all of its destinations.
class VoiceEntryWriter {
 public:
  // Times are on the sender's clock. The speaker's yaw affects no mix, and is not sent.
  // `best_delays` and `issued_at` rarely change, and are sent only with `has_profile`.
  void SetFrame(const VoiceFrame& frame, TimePoint receive_time, bool has_profile);
  // The result is valid until the next call.
  ByteView MakeEntry(const VoiceRouting& routing);

 private:
  static constexpr size_t kMaxPrefixSize = 96;

  std::array<uint8_t, kMaxPrefixSize + UINT8_MAX + kMaxVoicePayloadSize> buffer_{};
  uint8_t frame_flags_ = 0;
  uint8_t fields_size_ = 0;
  uint8_t payload_size_ = 0;
  uint32_t receive_time_ = 0;
};

// An entry whose fields have not been decoded. Its views point into the message.
struct VoiceEntry {
  VoiceRouting routing;
  bool has_block_list = false;
  uint32_t receive_time = 0;
  ByteView fields;
  ByteView payload;  // Empty for a marker.
};

// Removes the first entry from `entries`. Returns false if it is malformed.
[[nodiscard]] bool TakeVoiceEntry(ByteView& entries, VoiceEntry& entry);

// How a packet has reached this mixer.
struct VoiceRoute {
  TimePoint arrival{};
  Duration clock_offset{};  // The sender's clock minus the local clock.
  Duration path_delay{};    // One-way. It follows a growing queue.
  Duration route_delay{};   // As in PeerPacketInfo.
  // By how much this packet was slower than `path_delay`. 0 through a relay, which may have
  // stalled.
  Duration jitter{};
  BoundedVector<SiteId, 2> sites;  // The relay's, if there is one, and the local site.

  // The wait of the frame in the mixers that have forwarded it.
  Duration GetHoldTime(const VoiceEntry& entry) const;
  // Whether a stalled mixer has held the frame for too long to play it.
  bool IsExpired(const VoiceEntry& entry) const;
  // Overwrites all of `frame`, with local times. Its `best_delays` is empty and its `issued_at` is
  // 0 if the sender has omitted them. Returns false if the fields are malformed.
  [[nodiscard]] bool DecodeFrame(const VoiceEntry& entry, VoiceFrame& frame) const;

 private:
  TimePoint GetReceiveTime(const VoiceEntry& entry) const;
};

// The entries of one packet.
struct VoiceBundle {
  VoiceRoute route;
  ByteView entries;
};

// Decodes a bundle on any thread. It skips the frames that this mixer only passes on, the expired
// ones, and those with a block list, which the Router delivers by themselves.
class VoiceBundleReader {
 public:
  explicit VoiceBundleReader(const VoiceBundle& bundle)
      : route_(bundle.route), entries_(bundle.entries) {}

  // As VoiceRoute::DecodeFrame. Returns false at the end.
  [[nodiscard]] bool ReadFrame(VoiceFrame& frame);
  size_t GetMalformedCount() const { return malformed_count_; }

 private:
  const VoiceRoute& route_;
  ByteView entries_;
  size_t malformed_count_ = 0;
};

}  // namespace localemix
