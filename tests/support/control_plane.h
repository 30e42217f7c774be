#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <set>

#include "controller/controller.h"
#include "peer/peer_datagram.h"
#include "simulator/memory_map_store.h"
#include "tests/support/memory_backup_store.h"
#include "tests/support/reporting_mixer.h"
#include "tests/support/virtual_network.h"

namespace localemix {

struct ControlPlaneOptions {
  uint32_t site_count = 5;
  uint32_t mixers_per_site = 1;
  uint32_t controller_count = 3;  // In the first sites.
  LinkConditions inter_site_link{.delay = 60ms};
  Duration store_round_trip = 100ms;
  uint64_t seed = 1;
};

// Controllers and ReportingMixers in virtual time. Mixer IDs count from 1, site by site. It fails
// the test if an epoch has two digests or two committers, or if a node's cited epoch decreases.
class ControlPlane {
 public:
  struct ControllerHost {
    ControllerHost(const ControllerConfig& config, DatagramSink& sink, MemoryMapDatabase& database,
                   Duration round_trip)
        : store(database, round_trip), controller(config, sink, store, task_runner) {}

    MemoryMapStore store;
    TaskRunner task_runner;
    Controller controller;
  };

  explicit ControlPlane(const ControlPlaneOptions& options = {})
      : network(options.seed), options_(options), random_(options.seed) {
    for (uint8_t site = 0; site < options.site_count; ++site) {
      initial_map.site_names.push_back("Site " + std::to_string(site));
      for (uint32_t index = 1; index <= options.mixers_per_site; ++index) {
        AddMember(NodeId{site * options.mixers_per_site + index}, MemberRole::kMixer, SiteId{site});
      }
      if (site < options.controller_count) {
        AddMember(NodeId{1001U + site}, MemberRole::kController, SiteId{site});
      }
    }
    network.SetLinkFunction(std::bind_front(&ControlPlane::GetLink, this));
    network.SetObserver(std::bind_front(&ControlPlane::CheckCitedEpoch, this));
    for (const Member& member : initial_map.members) StartNode(member.id);
  }

  static Address GetAddress(NodeId id) { return VirtualNetwork::MakeAddress(ToInteger(id)); }
  SiteId GetSite(NodeId id) const { return members_.at(GetAddress(id)).site; }

  // Replaces the node if it is running.
  void StartNode(NodeId id) {
    const Address address = GetAddress(id);
    const VirtualClock clock{.offset = Duration{random_() % 1'000'000'000}};
    const KeyRing keys{{{.id = 1, .secret = {1}}}};
    if (members_.at(address).role == MemberRole::kMixer) {
      mixers[id] = std::make_unique<ReportingMixer>(
          PeerNetworkConfig{.node_id = id, .keys = keys, .seed = random_()},
          network.GetSink(address), controller_members_, disks[id]);
      network.AddNode(address, *mixers[id], clock);
      return;
    }
    const ControllerConfig config{
        .node_id = id,
        .initial_map = initial_map,
        .peer_keys = keys,
        .seed = random_(),
        .epoch_observer = std::bind_front(&ControlPlane::CheckEvent, this),
        .backup_store = &backup_stores[id]};
    controllers[id] = std::make_unique<ControllerHost>(config, network.GetSink(address), database,
                                                       options_.store_round_trip);
    network.AddNode(address, controllers[id]->controller, clock);
  }

  void KillNode(NodeId id) {
    network.RemoveNode(GetAddress(id));
    mixers.erase(id);
    controllers.erase(id);
  }

  Controller& GetController(NodeId id) { return controllers.at(id)->controller; }

  // Returns the first controller for which IsLeader() equals `is_leader`, or kNoNode.
  NodeId FindController(bool is_leader) const {
    for (const auto& [id, host] : controllers) {
      if (host->controller.IsLeader() == is_leader) return id;
    }
    return kNoNode;
  }
  NodeId FindLeader() const { return FindController(true); }
  NodeId FindFollower() const { return FindController(false); }
  Controller& GetLeader() { return GetController(FindLeader()); }

  // Waits until a controller leads, and every running mixer holds the store's newest epoch.
  [[nodiscard]] bool WaitForConvergence(Duration timeout = 5s) {
    const auto is_current = [this](const auto& entry) {
      const MapFollower& follower = entry.second->follower;
      return follower.IsCurrent() && follower.GetMap().GetEpoch() == database.epoch;
    };
    const auto has_converged = [&] {
      return FindLeader() != kNoNode && std::all_of(mixers.begin(), mixers.end(), is_current);
    };
    if (!network.RunUntil(has_converged, timeout)) return false;
    for (const auto& [id, mixer] : mixers) {
      CheckEvent(EpochEventKind::kApplied, mixer->follower.GetMap().GetVersion());
    }
    return true;
  }

  CommandResult RunCommand(AdminCommand command, NodeId controller_id = kNoNode) {
    std::optional<CommandResult> result;
    GetController(controller_id == kNoNode ? FindLeader() : controller_id)
        .SubmitCommand(std::move(command), [&](const CommandResult& value) { result = value; });
    network.RunUntil([&] { return result.has_value(); }, 5s);
    return result.value();
  }

  // Call while no node runs. No server then knows the earlier epochs, so they may be used again.
  void EraseMixerDisks() {
    disks.clear();
    ClearObservedEpochs();
  }
  void ClearObservedEpochs() {
    cited_epochs_.clear();
    digests_.clear();
    acknowledged_epochs_.clear();
  }
  // Lets each epoch above `epoch` be committed once more, and restarted controllers cite it.
  void ClearObservedCommitsAfter(Epoch epoch) {
    for (const Member& controller : controller_members_) cited_epochs_[controller.id] = epoch;
    digests_.erase(digests_.upper_bound(epoch), digests_.end());
    acknowledged_epochs_.erase(acknowledged_epochs_.upper_bound(epoch), acknowledged_epochs_.end());
  }

  VirtualNetwork network;
  InitialMap initial_map;
  MemoryMapDatabase database;
  std::map<NodeId, FakeEpochStore> disks;
  std::map<NodeId, MemoryBackupStore> backup_stores;
  std::map<NodeId, std::unique_ptr<ReportingMixer>> mixers;
  std::map<NodeId, std::unique_ptr<ControllerHost>> controllers;
  std::set<NodeId> disconnected_nodes;
  std::set<std::pair<SiteId, SiteId>> failed_links;  // Source and destination.

 private:
  void AddMember(NodeId id, MemberRole role, SiteId site) {
    const Member member{id, role, MemberState::kActive, site, GetAddress(id), GetAddress(id), 6400};
    initial_map.members.push_back(member);
    members_[member.peer_address] = member;
    if (role == MemberRole::kController) controller_members_.push_back(member);
  }

  LinkConditions GetLink(const Address& source_address, const Address& destination_address) const {
    if (!members_.contains(destination_address)) return {.loss_probability = 1};
    const Member& source = members_.at(source_address);
    const Member& destination = members_.at(destination_address);
    if (disconnected_nodes.contains(source.id) || disconnected_nodes.contains(destination.id) ||
        failed_links.contains({source.site, destination.site})) {
      return {.loss_probability = 1};
    }
    return source.site == destination.site ? LinkConditions{} : options_.inter_site_link;
  }

  void CheckCitedEpoch(const Address& source, const Address& /*destination*/, ByteView datagram) {
    for (const ByteView packet : SplitPeerDatagram(datagram)) {
      const auto header = PeekPeerHeader(packet);
      if (!header || GetAddress(header->sender) != source || header->epoch == kNoEpoch) continue;
      EXPECT_GE(header->epoch, std::exchange(cited_epochs_[header->sender], header->epoch));
    }
  }

  void CheckEvent(EpochEventKind kind, const MapVersion& version) {
    EXPECT_EQ(digests_.emplace(version.epoch, version.digest).first->second, version.digest);
    if (kind == EpochEventKind::kAcknowledged) {
      EXPECT_TRUE(acknowledged_epochs_.insert(version.epoch).second);
    }
  }

  ControlPlaneOptions options_;
  Random random_;
  std::map<Address, Member> members_;
  std::vector<Member> controller_members_;
  std::map<NodeId, Epoch> cited_epochs_;
  std::map<Epoch, Digest> digests_;
  std::set<Epoch> acknowledged_epochs_;
};

}  // namespace localemix
