#include "tests/system/cluster_fixture.h"

namespace localemix {

ClusterTest::ClusterTest(Policy policy, uint32_t capacity, Codec codec, int site_count)
    : codec_(codec) {
  InitialMap map{.site_names = {"West", "Middle", "East"}, .policy = policy};
  for (int site = kSiteCount; site < site_count; ++site)
    map.site_names.push_back("East " + std::to_string(site));
  for (int index = 0; index <= site_count * kMixersPerSite; ++index) {
    const bool is_mixer = index < site_count * kMixersPerSite;
    const int site = is_mixer ? index / kMixersPerSite : 1;
    const Address address = AddAddress(site);
    map.members.push_back(
        {static_cast<NodeId>(index + 1), is_mixer ? MemberRole::kMixer : MemberRole::kController,
         MemberState::kActive, static_cast<SiteId>(site), address, address, capacity});
  }
  controller_member_ = map.members.back();
  controller_ = std::make_unique<Controller>(ControllerConfig{.node_id = controller_member_.id,
                                                              .initial_map = map,
                                                              .peer_keys = peer_keys_,
                                                              .clock_origin = kStartTime,
                                                              .seed = random_()},
                                             network_.GetSink(controller_member_.peer_address),
                                             store_, task_runner_);
  network_.AddNode(controller_member_.peer_address, *controller_);
  for (const Member& member : map.members) {
    if (member.role == MemberRole::kMixer) StartMixer(member.id);
  }

  network_.SetLinkFunction(std::bind_front(&ClusterTest::GetLinkConditions, this));
  network_.SetObserver(
      [this](const Address& source, const Address& destination, ByteView datagram) {
        if (IsPlayerAddress(destination))
          players_by_address_[destination]->ObserveDatagram(datagram);
        if (datagram_observer_) datagram_observer_(source, destination, datagram);
      });
  for (const auto& entry : mixers_) {
    EXPECT_TRUE(network_.RunUntil([&] { return entry.second->GetStatus().is_serving; }, 10s));
  }
}

ClientConfig ClusterTest::MakeClientConfig(const PlayerOptions& options) {
  const size_t index = login_count_++;
  const PlayerId player_id = options.player_id.value_or(PlayerId{index + 1});
  const UnixTime now = GetUnixTime();
  std::vector<Address> bootstrap_addresses;
  bootstrap_addresses.reserve(kSiteCount);
  for (int site = 0; site < kSiteCount; ++site) {
    bootstrap_addresses.push_back(GetAddress(GetSiteMixers(site)[index % kMixersPerSite]));
  }
  const Identity identity{player_id, options.login_generation.value_or(index + 1),
                          options.issued_at.value_or(now), now + options.token_lifetime,
                          Key{static_cast<uint8_t>(index), 3}};
  const PlayerState state{.player_id = player_id,
                          .version = identity.issued_at,
                          .instance = options.instance,
                          .position = options.position,
                          .position_time = now,
                          .is_audited = true,
                          .blocked = options.blocked,
                          .is_recorded = options.is_recorded,
                          .voice = options.voice,
                          .channels = options.channels};
  const ConnectToken& token = tokens_.emplace_back(
      MintToken(token_keys_.keys.back(), identity, state, bootstrap_addresses).value());
  return {token, now + options.wall_clock_error, random_(), options.cipher};
}

TestPlayer& ClusterTest::AddPlayer(const PlayerOptions& options) {
  return StartPlayer(MakeClientConfig(options), options);
}

TestPlayer& ClusterTest::StartPlayer(const ClientConfig& config, const PlayerOptions& options) {
  const Address address = AddAddress(options.site);
  TestPlayer& player =
      players_.emplace_back(network_, address, VirtualClock{options.clock_offset, 1e-4}, config);
  players_by_address_[address] = &player;
  return player;
}

void ClusterTest::TeleportPlayer(TestPlayer& player, Vector3 position) {
  player.pose.position = player.state.position = position;
  player.state.version = player.state.position_time = GetUnixTime();
  EXPECT_TRUE(player.GetClient().ApplySignedState(
      player.GetTime(), SignPlayerState(token_keys_.keys.back(), player.state)));
}

Bytes ClusterTest::SignNextTeleport(PlayerState& state, Vector3 position) {
  state.position = position;
  state.position_time = GetUnixTime() + backend_clock_error_;
  state.peak_speed = 0;
  const auto token = std::find_if(tokens_.rbegin(), tokens_.rend(), [&](const ConnectToken& other) {
    const PlayerState token_state = ReadPlayerState(other.signed_state).value();
    return state.teleport->token_digest == DigestToken(other.session_key) ||
           (state.teleport->token_digest == 0 && token_state.player_id == state.player_id &&
            token_state.version == state.teleport->version);
  });
  if (token == tokens_.rend()) throw std::invalid_argument("no token has the teleport of `state`");
  state.teleport = MakeTeleportStamp(*token, state.teleport->id + 1, state.position_time);
  return SignTeleport(token_keys_.keys.back(), state);
}

Bytes ClusterTest::SignNextRole(PlayerState& state) {
  state.role_version = GetUnixTime() + backend_clock_error_;
  return SignRole(token_keys_.keys.back(), state);
}

void ClusterTest::StartLoadingScreen(TestPlayer& player, Vector3 destination) {
  if (!player.pose_teleport_id) player.pose_teleport_id = player.state.teleport->id;
  EXPECT_TRUE(player.GetClient().ApplySignedState(player.GetTime(),
                                                  SignNextTeleport(player.state, destination)));
}

void ClusterTest::FinishLoadingScreen(TestPlayer& player) {
  player.pose = {player.state.position};
  player.pose_teleport_id = player.state.teleport->id;
}

void ClusterTest::ChangeRole(TestPlayer& player) {
  EXPECT_TRUE(player.GetClient().ApplySignedState(player.GetTime(), SignNextRole(player.state)));
}

void ClusterTest::TalkFor(TestPlayer& speaker, Duration duration) {
  speaker.is_talking = true;
  RunFor(duration);
  speaker.is_talking = false;
  RunFor(500ms);
}

void ClusterTest::SubmitCommand(const AdminCommand& command) {
  std::optional<CommandResult> result;
  controller_->SubmitCommand(command, [&](const CommandResult& outcome) { result = outcome; });
  ASSERT_TRUE(network_.RunUntil([&] { return result.has_value(); }, 6s));
  ASSERT_TRUE(*result) << result->error().message;
}

std::vector<NodeId> ClusterTest::GetSiteMixers(int site) const {
  std::vector<NodeId> ids;
  for (const auto& [id, mixer] : mixers_) {
    if (GetSite(id) == site) ids.push_back(id);
  }
  return ids;
}

void ClusterTest::StartMixer(NodeId id) {
  const VirtualClock clock{Duration{random_() % 1'000'000'000}, -1e-4};
  const MixerConfig config{.node_id = id,
                           .controllers = {controller_member_},
                           .token_keys = token_keys_,
                           .peer_keys = peer_keys_,
                           .engine = {.codec = codec_},
                           .clock_origin = ClockOrigin([this, id, clock] {
                             return kStartTime - clock.offset + wall_clock_errors_[id];
                           }),
                           .read_clock =
                               [this, id] {
                                 return poll_duration_ ? network_.GetLocalTime(GetAddress(id)) +
                                                             *poll_duration_
                                                       : kDistantPast;
                               },
                           .seed = random_(),
                           .cipher = mixer_cipher_,
                           .update_store = &update_stores_[id],
                           .token_store = &token_stores_[id]};
  mixers_[id] = std::make_unique<InterleavedMixer>(config, network_.GetSink(GetAddress(id)),
                                                   epoch_store_, interleaving_);
  network_.AddNode(GetAddress(id), *mixers_[id], clock);
}

void ClusterTest::StartMixerWithEmptyDisk(NodeId id) {
  update_stores_[id] = token_stores_[id] = {};
  StartMixer(id);
}

void ClusterTest::KillSite(int site) {
  for (const NodeId id : GetSiteMixers(site)) network_.RemoveNode(GetAddress(id));
}

Address ClusterTest::AllocateAddress(TestPlayer& player) {
  const Address address = AddAddress(sites_.at(player.GetAddress()));
  players_by_address_[address] = &player;
  return address;
}

LinkConditions ClusterTest::GetLinkConditions(const Address& source,
                                              const Address& destination) const {
  const bool is_access_link = IsPlayerAddress(source) || IsPlayerAddress(destination);
  LinkConditions link{std::abs(sites_.at(source) - sites_.at(destination)) * 20ms +
                      (is_access_link ? 5000us : 500us)};
  if (link_override_) link_override_(source, destination, link);
  return link;
}

Address ClusterTest::AddAddress(int site) {
  const Address address = VirtualNetwork::MakeAddress(sites_.size() + 1);
  sites_[address] = site;
  return address;
}

}  // namespace localemix
