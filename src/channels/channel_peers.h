#pragma once

#include <absl/container/flat_hash_map.h>

#include "channels/channel_records.h"
#include "peer/peer_network.h"

namespace localemix {

// The reliable streams of ChannelRecords between this mixer and all mixers, itself included.
class ChannelPeers {
 public:
  struct Mixer {
    NodeId id{};
    SiteId site{};
  };

  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `clock_offset` is the sender's clock minus the local one.
    virtual void ReceiveRecord(TimePoint now, NodeId sender, Duration clock_offset,
                               ChannelRecord& record) = 0;
    // `peer` has forgotten all records, and some in either direction may be lost.
    virtual void ResetPeer(TimePoint now, NodeId peer) = 0;
  };

  ChannelPeers(NodeId local_id, PeerNetwork& network, Receiver& receiver);
  ~ChannelPeers();

  void SetMembers(std::span<const Member> members);
  // Follows the sessions and failures. Returns true if GetAvailableMixers or IsAbsent has changed.
  bool UpdateStatus(TimePoint now);

  NodeId GetLocalId() const { return local_id_; }
  // Those in the map that have not failed.
  std::span<const Mixer> GetAvailableMixers() const { return available_mixers_; }
  // Whether `peer` has failed so long ago that its clients have left, and all have noticed.
  bool IsAbsent(NodeId peer) const;
  // kAllSites for a mixer that is not in the map.
  SiteMask GetSiteMask(NodeId mixer) const;
  // Of the last ChannelWatermark from `peer`.
  TimePoint GetWatermarkTime(NodeId peer) const;

  void QueueRecord(NodeId destination, const ChannelRecord& record);
  // Makes the next SendWatermarks include `peer`.
  void RequestWatermark(NodeId peer) { peers_[peer].needs_watermark = true; }
  void SendWatermarks(TimePoint now);
  // Also handles the records for this mixer, and sends those that they cause.
  void SendRecords(TimePoint now);

  uint64_t GetSentRecordCount() const { return sent_record_count_; }
  uint64_t GetMalformedCount() const { return malformed_count_; }

 private:
  struct Peer {
    Bytes unsent_records;
    std::optional<SiteId> site;  // Absent unless it is a mixer of the map.
    uint32_t session_tag = 0;
    TimePoint watermark_time = kDistantPast;
    TimePoint failure_time = kDistantFuture;
    bool is_absent = false;
    bool needs_watermark = false;
  };

  void ReceiveMessage(TimePoint now, NodeId sender, Duration clock_offset, ByteView message);
  void CheckSession(TimePoint now, NodeId peer_id);
  std::vector<NodeId> ListPeers() const;

  NodeId local_id_;
  PeerNetwork& network_;
  Receiver& receiver_;
  absl::flat_hash_map<NodeId, Peer> peers_;
  std::vector<NodeId> pending_peers_;  // Those with unsent records.
  std::vector<Mixer> available_mixers_;
  bool has_new_members_ = false;
  uint64_t sent_record_count_ = 0;
  uint64_t malformed_count_ = 0;
};

}  // namespace localemix
