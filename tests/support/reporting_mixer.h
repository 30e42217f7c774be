#pragma once

#include "map/map_follower.h"
#include "map/reports.h"

namespace localemix {

struct FakeEpochStore : EpochStore {
  void StoreEpoch(Epoch new_epoch) override {
    if (!is_full) epoch = new_epoch;
  }
  Epoch GetStoredEpoch() const override { return epoch; }
  void StoreBranches(const MapBranches& new_branches, Epoch new_change_epoch) override {
    if (is_full) return;
    branches = new_branches;
    change_epoch = new_change_epoch;
  }
  MapBranches GetStoredBranches() const override { return branches; }
  Epoch GetStoredChangeEpoch() const override { return change_epoch; }

  Epoch epoch{};
  MapBranches branches;
  Epoch change_epoch{UINT64_MAX};
  bool is_full = false;
};

// The part of a mixer that controllers see: it follows the map and reports `listeners`.
class ReportingMixer : public Node {
 public:
  ReportingMixer(const PeerNetworkConfig& config, DatagramSink& sink,
                 const std::vector<Member>& controllers, EpochStore& store)
      : network(config, sink), follower(controllers, network, store, config.seed) {}

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override {
    network.ReceiveDatagram(arrival, source, datagram);
  }

  TimePoint Poll(TimePoint now) override {
    const TimePoint follower_time = is_following_ ? follower.Poll(now) : kDistantFuture;
    if (now >= next_report_time_) {
      next_report_time_ =
          now + GetReportInterval(follower.GetMap().GetMembers().size()) / kSliceCount;
      if (follower.HasCaughtUp()) SendReports();
    }
    return std::min({follower_time, network.Poll(now), next_report_time_});
  }

  // From now on, deltas are acknowledged and discarded.
  void StopFollowing() {
    is_following_ = false;
    network.SetHandler(PeerChannel::kMap, [](TimePoint, NodeId, ByteView) {});
  }

  PeerNetwork network;
  MapFollower follower;
  MixerReport report;
  std::vector<ListenerReport> listeners;

 private:
  static constexpr int kSliceCount = 5;
  static constexpr size_t kListenersPerMessage = 14;

  void SendReports() {
    SendReport(report);
    ListenerReports batch;
    for (size_t index = slice_index_; index < listeners.size(); index += kSliceCount) {
      batch.listeners.push_back(listeners[index]);
      if (batch.listeners.size() == kListenersPerMessage) SendReport(std::exchange(batch, {}));
    }
    if (!batch.listeners.empty()) SendReport(batch);
    slice_index_ = (slice_index_ + 1) % kSliceCount;
  }

  void SendReport(const Report& message) {
    network.SendMessage(follower.GetLeader(), PeerChannel::kReport, Serialize(message));
  }

  TimePoint next_report_time_ = kDistantPast;
  size_t slice_index_ = 0;
  bool is_following_ = true;
};

}  // namespace localemix
