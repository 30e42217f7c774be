#pragma once

#include <gmock/gmock.h>

#include <deque>
#include <memory>

#include "controller/controller.h"
#include "simulator/interleaved_mixer.h"
#include "simulator/memory_map_store.h"
#include "tests/support/memory_record_store.h"
#include "tests/system/test_player.h"

namespace localemix {

struct PlayerOptions {
  int site = 0;  // The player is 5 ms from this site.
  Vector3 position;
  InstanceId instance{};
  std::optional<PlayerId> player_id;
  std::optional<uint64_t> login_generation;
  Duration token_lifetime = 1h;
  Duration clock_offset = 7s;
  std::vector<PlayerId> blocked;
  std::optional<UnixTime> issued_at;  // On the backend's clock. The current time by default.
  Duration wall_clock_error{};
  const Cipher* cipher = &GetDefaultCipher();
  bool is_recorded = false;
  VoiceRole voice;
  ChannelMemberships channels;
};

// Real mixers, clients and a controller in virtual time. Three sites lie on a line, 20 ms apart,
// with two mixers each. The controller is in the middle one.
class ClusterTest : public testing::Test {
 protected:
  static constexpr int kSiteCount = 3;
  static constexpr int kMixersPerSite = 2;
  static constexpr UnixTime kStartTime{500'000h};

  // Sites beyond kSiteCount extend the line, and are in no token.
  explicit ClusterTest(Policy policy = Policy::kNearest, uint32_t capacity = 100,
                       Codec codec = Codec::kTagged, int site_count = kSiteCount);

  TestPlayer& AddPlayer(const PlayerOptions& options);
  // Starts a client with the token of `config`.
  TestPlayer& StartPlayer(const ClientConfig& config, const PlayerOptions& options = {});
  // These two are for a client that is no TestPlayer.
  ClientConfig MakeClientConfig(const PlayerOptions& options);
  Address AddAddress(int site);
  // Signs and applies `player.state` with a new position, as a full update.
  void TeleportPlayer(TestPlayer& player, Vector3 position);
  // Signs the next numbered teleport of `state`, to `position` in `state.instance`.
  Bytes SignNextTeleport(PlayerState& state, Vector3 position);
  Bytes SignNextRole(PlayerState& state);
  // Applies the next numbered teleport. The game keeps its pose, and tags it with the previous one.
  void StartLoadingScreen(TestPlayer& player, Vector3 destination);
  // The game moves the player to the last teleport of `player.state`.
  static void FinishLoadingScreen(TestPlayer& player);
  // Signs and applies only the role of `player.state`.
  void ChangeRole(TestPlayer& player);
  void RunFor(Duration duration) { network_.RunFor(duration); }
  // Long enough for joins and placement to finish.
  void WaitUntilSettled() { RunFor(6s); }
  // Also waits until the last frame has been played.
  void TalkFor(TestPlayer& speaker, Duration duration);
  // As POST /v1/updates. Returns before the mixers have it.
  void SendUpdateToCluster(const Bytes& update) {
    controller_->SubmitUpdates({update}, [](const auto&) {});
  }
  void SubmitCommand(const AdminCommand& command);

  Controller& GetController() { return *controller_; }
  InterleavedMixer& GetMixer(NodeId id) { return *mixers_.at(id); }
  static Address GetAddress(NodeId id) { return VirtualNetwork::MakeAddress(ToInteger(id)); }
  int GetSite(NodeId id) const { return sites_.at(GetAddress(id)); }
  std::vector<NodeId> GetSiteMixers(int site) const;
  void StartMixer(NodeId id);
  void StartMixerWithEmptyDisk(NodeId id);
  void KillSite(int site);
  bool IsPlayerAddress(const Address& address) const {
    return players_by_address_.contains(address);
  }
  // Returns a new address for `player`, in the same city.
  Address AllocateAddress(TestPlayer& player);
  UnixTime GetUnixTime() const { return kStartTime + network_.GetElapsedTime(); }

  VirtualNetwork network_;
  // Changes the conditions of each datagram.
  std::function<void(const Address& source, const Address& destination, LinkConditions&)>
      link_override_;
  VirtualNetwork::Observer datagram_observer_;
  KeyRing token_keys_{{{1, Key{1}}}};
  KeyRing peer_keys_{{{1, Key{2}}}};
  const Cipher* mixer_cipher_ = &GetDefaultCipher();  // For StartMixer.
  std::vector<ConnectToken> tokens_;                  // Of MakeClientConfig.
  Duration backend_clock_error_{};                    // For SignNextTeleport and SignNextRole.
  std::map<NodeId, Duration> wall_clock_errors_;      // Of the mixers. A change is a step.
  // Added to the mixers' MixerClock::ReadSendTime. It does not delay their datagrams.
  std::optional<Duration> poll_duration_;
  MemoryMapDatabase database_;
  // For the next StartMixer.
  InterleavingConfig interleaving_{
      .core_count = 3, .max_wake_delay = 300us, .migration_interval = 3s};
  std::map<NodeId, std::unique_ptr<InterleavedMixer>> mixers_;

 private:
  class VolatileEpochStore : public EpochStore {
    void StoreEpoch(Epoch /*epoch*/) override {}
    Epoch GetStoredEpoch() const override { return Epoch{}; }
  };

  LinkConditions GetLinkConditions(const Address& source, const Address& destination) const;

  Codec codec_;
  size_t login_count_ = 0;
  Random random_{1};
  VolatileEpochStore epoch_store_;
  std::map<NodeId, MemoryRecordStore> update_stores_;
  std::map<NodeId, MemoryRecordStore> token_stores_;
  MemoryMapStore store_{database_, 10ms};
  TaskRunner task_runner_;
  Member controller_member_;
  std::unique_ptr<Controller> controller_;
  std::map<Address, int> sites_;
  std::deque<TestPlayer> players_;
  std::map<Address, TestPlayer*> players_by_address_;
};

// A speaker and a listener 3 m apart, mixed in the two outer sites.
class ConversationTest : public ClusterTest {
 protected:
  ConversationTest() { WaitUntilSettled(); }

  TestPlayer& speaker_ = AddPlayer({.site = 0, .position = {3, 0, 0}});
  TestPlayer& listener_ = AddPlayer({.site = 2});
};

}  // namespace localemix
