// Random legal movement, through late first poses, old tokens, pauses, outages, delayed updates,
// loading screens, reconnects, restarts and skewed clocks. After each step, the player is mixed
// where it says it is, in the instance of its last update. A reconnect with a false position gains
// nothing.

#include <numbers>

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr Vector3 kShortTeleport{0, 0, 60};

class MovementPropertyTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  Duration DrawDuration(Duration limit) { return Duration{random_() % limit.count()}; }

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
  void Connect() {
    if (player_ != nullptr && random_() % 2 == 0)
      player_->GetClient().Disconnect(player_->GetTime());
    Advance(1ms);
    config_.started_at = GetUnixTime() + client_clock_error_;
    ++config_.seed;
    player_ = &StartPlayer(config_, {.site = static_cast<int>(random_() % kSiteCount)});
    player_->pose = pose_;
    PauseGame(DrawDuration(500ms));
  }

  void PauseGame(Duration duration) {
    player_->is_setting_pose = false;
    Advance(duration);
    player_->is_setting_pose = true;
  }

  void CutNetwork() {
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (source == player_->GetAddress() || destination == player_->GetAddress())
        link.loss_probability = 1;
    };
    Advance(DrawDuration(90s));
    link_override_ = nullptr;
  }

  // With `holds_packets`, they wait outside the host, which then cannot date their arrival.
  void PauseHolder(bool holds_packets) {
    const Address address = GetAddress(player_->GetMixerId());
    const Duration duration = DrawDuration(20s);
    const Duration resume_time = network_.GetElapsedTime() + duration;
    link_override_ = [&](const Address&, const Address& destination, LinkConditions& link) {
      if (holds_packets && destination == address)
        link.delay = std::max(link.delay, resume_time - network_.GetElapsedTime());
    };
    network_.PauseNode(address);
    Advance(duration + 1ms);
    network_.ResumeNode(address);
    link_override_ = nullptr;
  }

  void ApplyUpdate(Vector3 displacement, bool reconnects = false) {
    state_.instance = static_cast<InstanceId>(ToInteger(state_.instance) + 1);
    state_.position = pose_.position = pose_.position + displacement;
    state_.version = state_.position_time = GetUnixTime();
    Advance(DrawDuration(3s));
    ASSERT_TRUE(player_->GetClient().ApplySignedState(
        player_->GetTime(), SignPlayerState(token_keys_.keys.back(), state_)));
    if (displacement == Vector3{}) return;
    const Pose old_pose{player_->pose.position};
    // See MovementKnownIssueTest for an avatar that moves on within reach of the destination.
    if (displacement == kShortTeleport) player_->pose = old_pose;
    if (reconnects) {
      Advance(200ms + DrawDuration(2s));
      Connect();
      player_->pose = old_pose;
    }
    Advance(DrawDuration(5s));  // A loading screen.
    player_->pose = pose_;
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

  Random random_{static_cast<uint64_t>(GetParam())};
  ClientConfig config_ = MakeClientConfig({});
  PlayerState state_ = ReadPlayerState(config_.token.signed_state).value();
  Duration client_clock_error_ = DrawDuration(10s) - 5s;
  Pose pose_;
  TestPlayer* player_ = nullptr;
};

TEST_P(MovementPropertyTest, PlayerIsMixedAtItsReportedPositionUnderItsLastUpdate) {
  for (const auto& [id, mixer] : mixers_) wall_clock_errors_[id] = DrawDuration(4s) - 2s;
  state_.max_speed = std::array{2.0F, 10.0F, 50.0F}[random_() % 3];
  config_.token.signed_state = SignPlayerState(token_keys_.keys.back(), state_);
  pose_.velocity = {state_.max_speed, 0, 0};
  Advance(2s + DrawDuration(100s));
  Connect();
  Advance(2s);

  for (int step = 0; step < 12 && !HasFailure(); ++step) {
    ChangeVelocity();
    Advance(1s + DrawDuration(3s));
    const uint64_t action = random_() % 13;
    SCOPED_TRACE(testing::Message() << "step " << step << ", action " << action);
    switch (action) {
      case 0:
        PauseGame(DrawDuration(20s));
        break;
      case 1:
        CutNetwork();
        break;
      case 2:
        ApplyUpdate({});
        break;
      case 3:
        ApplyUpdate({0, 5000, 0});
        break;
      case 4:
        Connect();
        break;
      case 5:
        StartMixer(player_->GetMixerId());
        break;
      case 6: {
        const int site = GetSite(player_->GetMixerId());
        for (const NodeId id : GetSiteMixers(site)) StartMixerWithEmptyDisk(id);
        break;
      }
      case 7:
      case 8:
        PauseHolder(action == 8);
        break;
      case 9:
        ApplyUpdate(kShortTeleport);
        break;
      case 10:
        ApplyUpdate(kShortTeleport, true);
        break;
      case 11:
        player_->GetClient().Disconnect(player_->GetTime());
        for (const auto& [id, mixer] : mixers_) StartMixer(id);
        Connect();
        break;
      default:
        ExpectNoGainFromAFalsePosition();
    }
    Advance(3s);
    const size_t heard_count =
        CountAudibleFrames({pose_.position + Vector3{0, 0, 2}, pose_.velocity}, state_.instance);
    EXPECT_EQ(heard_count, player_->capture_times.size());
    EXPECT_EQ(player_->clamp_count, 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MovementPropertyTest,
                         testing::Values(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 85));

}  // namespace
}  // namespace localemix
