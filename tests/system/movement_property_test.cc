// Random legal movement, through late first poses, old tokens, pauses, outages, delayed updates,
// loading screens, reconnects, restarts and skewed clocks. After each step, the player is mixed
// where it says it is, in the instance of its last update. A reconnect with a false position gains
// nothing.

#include <numbers>

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr Vector3 kShortDisplacement{0, 0, 60};

enum class Action : uint8_t {
  kPauseGame,
  kCutNetwork,
  kUpdate,
  kLongTeleport,
  kReconnect,
  kRestartHolder,
  kRestartSite,
  kRestartSiteWithEmptyDisks,
  kPauseHolder,
  kFreezeHolder,
  kShortTeleport,
  kShortTeleportWithReconnect,
  kRestartAllMixers,
  kReportFalsePosition,
  kPauseMixersAroundUpdate,
  kPauseMixersDuringReconnect,
  kRestartMixerWithWrongClock,
  kRestartAllMixersWithNewClocks,
};

// A change of a workload changes the sequence of each of its seeds, so add a workload instead.
struct Workload {
  std::string_view name;
  int step_count = 12;
  bool skews_client_clock = true;
  bool has_random_delays = false;  // Of the player's link, and of each mixer's to its peers.
  std::vector<Action> actions;

  friend void PrintTo(const Workload& workload, std::ostream* stream) { *stream << workload.name; }
};

class MovementPropertyTest : public ClusterTest,
                             public testing::WithParamInterface<std::tuple<Workload, int>> {
 protected:
  Duration DrawDuration(Duration limit) { return Duration{random_() % limit.count()}; }

  void ConfigureLinks() {
    Duration access_delay{};
    std::map<Address, Duration> mixer_delays;
    if (workload_.has_random_delays) {
      access_delay = DrawDuration(150ms);
      for (const auto& [id, mixer] : mixers_) mixer_delays[GetAddress(id)] = DrawDuration(30ms);
    }
    link_override_ = [=, this](const Address& source, const Address& destination,
                               LinkConditions& link) mutable {
      if (!IsPlayerAddress(source) && !IsPlayerAddress(destination))
        link.delay += mixer_delays[source] + mixer_delays[destination];
      else if (player_ != nullptr &&
               (source == player_->GetAddress() || destination == player_->GetAddress()))
        link.delay += access_delay;
      if (link_fault_) link_fault_(source, destination, link);
    };
  }

  // Includes those of standbys, of which the client is not told. A restart resets a mixer's count.
  uint64_t CountMixerClamps() const {
    uint64_t count = 0;
    for (const auto& [id, mixer] : mixers_) count += mixer->GetStatus().clamped_positions;
    return count;
  }

  // The player moves meanwhile, whether or not it has a client.
  void Advance(Duration duration) {
    pose_.position = pose_.position + pose_.velocity * ToSeconds(duration);
    RunFor(duration);
  }

  void ChangeVelocity() {
    const auto angle = static_cast<float>(2 * std::numbers::pi * random_.DrawFraction());
    const float speed = state_.max_speed * std::array{0.0F, 0.5F, 1.0F, 1.0F}[random_() % 4];
    player_->pose.velocity = pose_.velocity = Vector3{std::cos(angle), std::sin(angle), 0} * speed;
  }

  // Uses the first token, whatever has been applied since.
  void Connect(Duration max_pose_delay = 500ms) {
    if (player_ != nullptr && random_() % 2 == 0)
      player_->GetClient().Disconnect(player_->GetTime());
    Advance(1ms);
    config_.started_at = GetUnixTime() + client_clock_error_;
    ++config_.seed;
    player_ = &StartPlayer(config_, {.site = static_cast<int>(random_() % kSiteCount)});
    player_->pose = pose_;
    player_->pose_teleport_id = state_.teleport->id;
    PauseGame(DrawDuration(max_pose_delay));
  }

  void PauseGame(Duration duration) {
    player_->is_setting_pose = false;
    Advance(duration);
    player_->is_setting_pose = true;
  }

  void CutNetwork() {
    link_fault_ = [this](const Address& source, const Address& destination, LinkConditions& link) {
      if (source == player_->GetAddress() || destination == player_->GetAddress())
        link.loss_probability = 1;
    };
    Advance(DrawDuration(90s));
    link_fault_ = nullptr;
  }

  // With `holds_packets`, they wait outside the host, which then cannot date their arrival.
  void PauseHolder(bool holds_packets) {
    const Address address = GetAddress(player_->GetMixerId());
    const Duration duration = DrawDuration(20s);
    const Duration resume_time = network_.GetElapsedTime() + duration;
    link_fault_ = [&](const Address&, const Address& destination, LinkConditions& link) {
      if (holds_packets && destination == address)
        link.delay = std::max(link.delay, resume_time - network_.GetElapsedTime());
    };
    network_.PauseNode(address);
    Advance(duration + 1ms);
    network_.ResumeNode(address);
    link_fault_ = nullptr;
  }

  // Pauses the mixers of a site while the player turns.
  void PauseSite(
      int site, const std::function<void()>& action_during_pause = [] {}) {
    for (const NodeId id : GetSiteMixers(site)) network_.PauseNode(GetAddress(id));
    action_during_pause();
    Advance(DrawDuration(2s));
    ChangeVelocity();
    Advance(DrawDuration(5s));
    for (const NodeId id : GetSiteMixers(site)) network_.ResumeNode(GetAddress(id));
  }

  void SkewClock(NodeId id) { wall_clock_errors_[id] = DrawDuration(4s) - 2s; }

  // The host's clock is corrected 2 s after the start.
  void RestartMixerWithWrongClock() {
    const NodeId id =
        std::next(mixers_.begin(), static_cast<int>(random_() % mixers_.size()))->first;
    wall_clock_errors_[id] = DrawDuration(120s) - 60s;
    StartMixer(id);
    Advance(2s);
    SkewClock(id);
  }

  void ApplyUpdateWithoutDelay() {
    state_.position = pose_.position;
    player_->state = state_;
    TeleportPlayer(*player_, pose_.position);
  }

  void ApplyUpdate(Vector3 displacement, bool reconnects = false) {
    state_.instance = static_cast<InstanceId>(ToInteger(state_.instance) + 1);
    state_.position = pose_.position = pose_.position + displacement;
    state_.version = state_.position_time = GetUnixTime();
    const bool is_teleport = displacement != Vector3{};
    const Bytes update = is_teleport ? SignNextTeleport(state_, state_.position)
                                     : SignPlayerState(token_keys_.keys.back(), state_);
    Advance(DrawDuration(3s));
    ASSERT_TRUE(player_->GetClient().ApplySignedState(player_->GetTime(), update));
    if (!is_teleport) return;
    const Pose old_pose = player_->pose;
    if (reconnects) {
      Advance(200ms + DrawDuration(2s));
      Connect();
      player_->pose = old_pose;
      --*player_->pose_teleport_id;
    }
    Advance(DrawDuration(5s));  // A loading screen.
    player_->pose = pose_;
    player_->pose_teleport_id = state_.teleport->id;
  }

  // Returns the frames that a new player at `position` hears of half a second of speech.
  size_t CountAudibleFrames(const Pose& pose, InstanceId instance) {
    TestPlayer& witness = AddPlayer({.site = 1, .position = pose.position, .instance = instance});
    witness.pose = pose;
    witness.state.max_speed = state_.max_speed;
    Advance(1ms);
    TeleportPlayer(witness, pose.position);
    Advance(2s);
    player_->capture_times.clear();
    player_->is_talking = true;
    Advance(500ms);
    player_->is_talking = false;
    Advance(500ms);
    witness.GetClient().Disconnect(witness.GetTime());
    return witness.CountHeardFrames(*player_);
  }

  void ExpectNoGainFromAFalsePosition() {
    // The first token alone would allow it, once it is a minute old.
    const Pose true_pose = pose_;
    pose_ = {pose_.position + Vector3{0, 0, 60 + 12 * state_.max_speed}};
    Connect();
    EXPECT_EQ(CountAudibleFrames(pose_, state_.instance), 0U);
    pose_ = {true_pose.position};
    player_->pose = pose_;
    Advance(10s);
    player_->clamp_count = 0;
  }

  void RunAction(Action action) {
    const NodeId holder = player_->GetMixerId();
    switch (action) {
      case Action::kPauseGame:
        return PauseGame(DrawDuration(20s));
      case Action::kCutNetwork:
        return CutNetwork();
      case Action::kUpdate:
        return ApplyUpdate({});
      case Action::kLongTeleport:
        return ApplyUpdate({0, 5000, 0});
      case Action::kReconnect:
        return Connect();
      case Action::kRestartHolder:
        return StartMixer(holder);
      case Action::kRestartSite:
        for (const NodeId id : GetSiteMixers(GetSite(holder))) StartMixer(id);
        return;
      case Action::kRestartSiteWithEmptyDisks:
        for (const NodeId id : GetSiteMixers(GetSite(holder))) StartMixerWithEmptyDisk(id);
        return;
      case Action::kPauseHolder:
      case Action::kFreezeHolder:
        return PauseHolder(action == Action::kFreezeHolder);
      case Action::kShortTeleport:
        return ApplyUpdate(kShortDisplacement);
      case Action::kShortTeleportWithReconnect:
        return ApplyUpdate(kShortDisplacement, true);
      case Action::kRestartAllMixers:
      case Action::kRestartAllMixersWithNewClocks:
        player_->GetClient().Disconnect(player_->GetTime());
        for (const auto& [id, mixer] : mixers_) {
          if (action == Action::kRestartAllMixersWithNewClocks) SkewClock(id);
          StartMixer(id);
        }
        return Connect();
      case Action::kReportFalsePosition:
        return ExpectNoGainFromAFalsePosition();
      case Action::kPauseMixersAroundUpdate:
        if (random_() % 2 == 0)
          return PauseSite(GetSite(holder), [this] { ApplyUpdateWithoutDelay(); });
        ApplyUpdate({});
        Advance(DrawDuration(1s));
        return PauseSite(GetSite(holder));
      case Action::kPauseMixersDuringReconnect:
        Connect(/*max_pose_delay=*/100ms);
        return PauseSite(static_cast<int>(random_() % kSiteCount));
      case Action::kRestartMixerWithWrongClock:
        return RestartMixerWithWrongClock();
    }
  }

  Workload workload_ = std::get<Workload>(GetParam());
  Random random_{static_cast<uint64_t>(std::get<int>(GetParam()))};
  ClientConfig config_ = MakeClientConfig({});
  PlayerState state_ = ReadPlayerState(config_.token.signed_state).value();
  Duration client_clock_error_ = workload_.skews_client_clock ? DrawDuration(10s) - 5s : 0us;
  decltype(link_override_) link_fault_;
  Pose pose_;
  TestPlayer* player_ = nullptr;
};

TEST_P(MovementPropertyTest, PlayerIsMixedAtItsReportedPositionUnderItsLastUpdate) {
  ConfigureLinks();
  for (const auto& [id, mixer] : mixers_) SkewClock(id);
  state_.max_speed = std::array{2.0F, 10.0F, 50.0F}[random_() % 3];
  config_.token.signed_state = SignPlayerState(token_keys_.keys.back(), state_);
  pose_.velocity = {state_.max_speed, 0, 0};
  Advance(2s + DrawDuration(100s));
  Connect();
  Advance(2s);

  for (int step = 0; step < workload_.step_count && !HasFailure(); ++step) {
    ChangeVelocity();
    Advance(1s + DrawDuration(3s));
    const Action action = workload_.actions[random_() % workload_.actions.size()];
    SCOPED_TRACE(testing::Message() << "step " << step << ", action " << static_cast<int>(action));
    const uint64_t previous_clamp_count = CountMixerClamps();
    RunAction(action);
    Advance(3s);
    const size_t heard_count =
        CountAudibleFrames({pose_.position + Vector3{0, 0, 2}, pose_.velocity}, state_.instance);
    EXPECT_EQ(heard_count, player_->capture_times.size());
    EXPECT_EQ(player_->clamp_count, 0);
    if (action != Action::kReportFalsePosition) {
      EXPECT_LE(CountMixerClamps(), previous_clamp_count);
    }
  }
}

using enum Action;

INSTANTIATE_TEST_SUITE_P(Reconnects, MovementPropertyTest,
                         testing::Combine(testing::Values(Workload{
                                              .name = "Reconnects",
                                              .step_count = 8,
                                              .skews_client_clock = false,
                                              .actions = {kPauseGame, kCutNetwork, kUpdate,
                                                          kLongTeleport, kReconnect, kRestartHolder,
                                                          kRestartSite, kReportFalsePosition}}),
                                          testing::Range(0, 16)));

INSTANTIATE_TEST_SUITE_P(
    Teleports, MovementPropertyTest,
    testing::Combine(testing::Values(Workload{
                         .name = "Teleports",
                         .actions = {kPauseGame, kCutNetwork, kUpdate, kLongTeleport, kReconnect,
                                     kRestartHolder, kRestartSiteWithEmptyDisks, kPauseHolder,
                                     kFreezeHolder, kShortTeleport, kShortTeleportWithReconnect,
                                     kRestartAllMixers, kReportFalsePosition}}),
                     testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 85)));

INSTANTIATE_TEST_SUITE_P(
    MixerFaults, MovementPropertyTest,
    testing::Combine(testing::Values(Workload{
                         .name = "MixerFaults",
                         .has_random_delays = true,
                         .actions = {kPauseGame, kCutNetwork, kUpdate, kLongTeleport, kReconnect,
                                     kRestartHolder, kRestartSite, kFreezeHolder,
                                     kReportFalsePosition, kPauseMixersAroundUpdate,
                                     kPauseMixersDuringReconnect, kRestartMixerWithWrongClock,
                                     kRestartAllMixersWithNewClocks}}),
                     testing::Range(0, 16)));

}  // namespace
}  // namespace localemix
