#pragma once

// The messages of PeerChannel::kMap. Every delta in them is committed, and encoded by EncodeDelta.

#include <variant>
#include <vector>

#include "map/map_delta.h"

namespace localemix {

// Asks which epoch the receiver holds. Unreliable, and repeated.
struct EpochRequest {
  uint64_t session_id = 0;     // Differs at every start of the sender.
  Epoch highest_seen_epoch{};  // Includes the sender's disk.
  LOCALEMIX_FIELDS(session_id, highest_seen_epoch)
};

struct EpochReply {
  uint64_t session_id = 0;
  Epoch epoch{};
  // `epoch` includes a linearizable read that started after the session's first request arrived.
  bool is_linearizable = false;
  Epoch highest_seen_epoch{};  // Includes the sender's disk.
  // The sender's stored branches, if it no longer holds their map. A restore discards them.
  MapBranches orphaned_branches;
  LOCALEMIX_FIELDS(session_id, epoch, is_linearizable, highest_seen_epoch, orphaned_branches)
};

// Asks for the deltas after `epoch`. kNoEpoch asks for a snapshot.
struct FetchRequest {
  Epoch epoch{};
  LOCALEMIX_FIELDS(epoch)
};

struct FetchReply {
  std::vector<ByteView> deltas;
  LOCALEMIX_FIELDS(deltas)
};

// A new delta. The receiver applies it and forwards it to `recipients`.
struct DeltaPush {
  std::vector<NodeId> recipients;
  ByteView delta;
  LOCALEMIX_FIELDS(recipients, delta)
};

// Tells the leader which tokens a mixer had seen before a kick. Unreliable, and repeated until the
// map includes them.
struct KickReport {
  KickRecord kick;
  LOCALEMIX_FIELDS(kick)
};

// Asks for the leader's wall clock, which dates kicks. Unreliable, and repeated.
struct TimeRequest {
  TimePoint stamp{};  // The sender's monotonic clock.
  LOCALEMIX_FIELDS(stamp)
};

struct TimeReply {
  TimePoint echoed_stamp{};
  UnixTime time{};
  MapVersion version;  // Of the sender's map. Reveals two histories at one epoch.
  LOCALEMIX_FIELDS(echoed_stamp, time, version.epoch, version.digest)
};

// A part of the encoding of a large message.
struct MessagePart {
  uint64_t offset = 0;
  bool is_last = false;
  ByteView bytes;
  LOCALEMIX_FIELDS(offset, is_last, bytes)
};

// Tells a controller that the sender holds a conflicting map. Unreliable, and repeated until a
// restore.
struct ConflictReport {
  MapBranch branch;  // The last one of that map.
  LOCALEMIX_FIELDS(branch)
};

// Asks for a FetchReply with the snapshot of a conflicting map.
struct ConflictRequest {
  Epoch epoch{};
  LOCALEMIX_FIELDS(epoch)
};

// Tells a controller that the sender's map lacks a branch that it applied before its restart.
// Unreliable, and repeated until a restore.
struct LostBranchReport {
  MapBranch branch;
  LOCALEMIX_FIELDS(branch)
};

// Signed updates that the game's backend has sent to a controller. Reliable, like the reply.
struct UpdatePush {
  uint64_t batch_id = 0;
  std::vector<ByteView> updates;
  LOCALEMIX_FIELDS(batch_id, updates)
};

struct UpdateRejection {
  uint32_t index = 0;  // In the UpdatePush.
  std::string error;
  LOCALEMIX_FIELDS(index, error)
};

struct UpdateReply {
  uint64_t batch_id = 0;
  std::vector<UpdateRejection> rejections;
  LOCALEMIX_FIELDS(batch_id, rejections)
};

using MapMessage = std::variant<EpochRequest, EpochReply, FetchRequest, FetchReply, DeltaPush,
                                KickReport, MessagePart, TimeRequest, TimeReply, ConflictReport,
                                ConflictRequest, LostBranchReport, UpdatePush, UpdateReply>;

}  // namespace localemix
