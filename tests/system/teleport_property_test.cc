// Random teleports, changes of role, loading screens, reconnects, restarts and outages, with late,
// lost, reordered and direct updates, and wrong clocks. A mixer only ever places the player by the
// newest teleport that has reached it, and by that teleport's poses.
//
// Every teleport leads to one of a few rooms, each with a witness, and everybody talks all the
// time. Rooms are just beyond the hearing range but within the distance that the speed limit allows
// after a teleport, so a pose of another teleport would move the player.

#include <numbers>

#include "tests/system/cluster_fixture.h"

namespace localemix {
namespace {

constexpr size_t kRoomCount = 6;
constexpr int kStepCount = 120;
// The player stays within 1.5 m of a witness.
constexpr float kMinGain = 0.6F;
// From an event at the client until the last mix that precedes it is played.
constexpr Duration kMaxPlayoutLag = kMaxPositionAge + 300ms;
// From the client's sending of an update until every mixer applies it to each attachment.
constexpr Duration kMaxSpreadTime = 2s;
constexpr Duration kNever = Duration::max() / 2;

Vector3 GetRoomPosition(size_t room) { return {45 * static_cast<float>(room % 3), 0, 0}; }
InstanceId GetRoomInstance(size_t room) { return static_cast<InstanceId>(room / 3); }

struct Teleport {
  size_t room = 0;
  Bytes update;
  Duration delivery_time = kNever;  // To a client or to the cluster.
  Duration spread_time = kNever;    // From then on, every mixer has it.
};

// A state of the game and its client, from `start` until the next period.
struct Period {
  Duration start{};
  const TestPlayer* client = nullptr;
  uint32_t applied_id = 0;  // The highest that this client has been given.
  uint32_t pose_id = 0;
  bool is_muted = false;  // By the newest role that this client has been given.
};

class TeleportPropertyTest : public ClusterTest, public testing::WithParamInterface<int> {
 protected:
  TeleportPropertyTest() {
    for (const auto& [id, mixer] : mixers_) wall_clock_errors_[id] = DrawError(10min);
    for (size_t room = 0; room < kRoomCount; ++room) {
      witnesses_.push_back(&AddPlayer({.site = static_cast<int>(room % kSiteCount),
                                       .position = GetRoomPosition(room),
                                       .instance = GetRoomInstance(room)}));
      witnesses_.back()->is_talking = true;
    }
    link_override_ = [this](const Address& source, const Address& destination,
                            LinkConditions& link) {
      if (source != player_->GetAddress() && destination != player_->GetAddress()) return;
      link.delay += DrawDuration(jitter_);
      link.loss_probability = loss_probability_;
    };
    Connect();
    RunFor(2s);
  }

  Duration GetTime() const { return network_.GetElapsedTime(); }
  Duration DrawDuration(Duration limit) { return Duration{random_() % limit.count()}; }
  Duration DrawError(Duration limit) { return DrawDuration(2 * limit) - limit; }
  bool DrawChance(uint64_t denominator) { return random_() % denominator == 0; }

  Period& StartPeriod() {
    periods_.push_back(periods_.empty() ? Period{} : periods_.back());
    periods_.back().start = GetTime();
    return periods_.back();
  }

  // With the first token.
  void Connect() {
    const TestPlayer* previous = player_;
    if (previous != nullptr) player_->GetClient().Disconnect(player_->GetTime());
    config_.started_at = GetUnixTime() + client_clock_error_ + clients_.size() * 1us;
    ++config_.seed;
    player_ = clients_.emplace_back(
        &StartPlayer(config_, {.site = static_cast<int>(random_() % kSiteCount)}));
    player_->is_talking = true;
    player_->next_sequence = 1'000'000 * clients_.size();
    player_->pose_teleport_id = previous != nullptr ? previous->pose_teleport_id : 0;
    if (previous != nullptr) player_->pose = previous->pose;
    Period& period = StartPeriod();
    period = {period.start, player_, 0, period.pose_id};
    applied_role_ = {};
  }

  void SignTeleport() {
    const size_t room = (teleports_.back().room + 1 + random_() % (kRoomCount - 1)) % kRoomCount;
    state_.instance = GetRoomInstance(room);
    backend_clock_error_ = DrawError(1h);  // Each signing host has its own.
    teleports_.push_back({room, SignNextTeleport(state_, GetRoomPosition(room))});
  }

  void SignRole(bool is_muted) {
    state_.is_muted = is_muted;
    state_.max_speed = std::array{10.0F, 30.0F, 200.0F}[random_() % 3];
    backend_clock_error_ = role_clock_error_;
    RunFor(1us);
    roles_.push_back(SignNextRole(state_));
  }

  // One of the last three, so that others are late, lost or reordered.
  size_t DrawRecentIndex(size_t count) {
    return count - 1 - random_() % std::min<size_t>(count, 3);
  }

  void ApplyTeleport(uint32_t id) {
    if (id == 0) return;
    const bool is_newer = id > periods_.back().applied_id;
    EXPECT_EQ(player_->GetClient()
                  .ApplySignedState(player_->GetTime(), teleports_[id].update)
                  .has_value(),
              is_newer);
    if (!is_newer) return;
    StartPeriod().applied_id = id;
    teleports_[id].delivery_time = std::min(teleports_[id].delivery_time, GetTime());
  }

  void SendTeleportToCluster(uint32_t id) {
    if (id == 0) return;
    SendUpdateToCluster(teleports_[id].update);
    teleports_[id].delivery_time = std::min(teleports_[id].delivery_time, GetTime());
  }

  void ApplyRole(size_t index) {
    const PlayerState role = ReadSignedUpdate(roles_[index]).value();
    const bool is_newer = role.version > applied_role_;
    EXPECT_EQ(player_->GetClient().ApplySignedState(player_->GetTime(), roles_[index]).has_value(),
              is_newer);
    if (!is_newer) return;
    applied_role_ = role.version;
    // An earlier client may have passed on a later role.
    StartPeriod().is_muted = role.is_muted && index + 1 == roles_.size();
  }

  // The game finishes a loading screen, before or after the update.
  void MoveGame(uint32_t id) {
    StartPeriod().pose_id = std::max(id, periods_.back().pose_id);
    player_->pose_teleport_id = periods_.back().pose_id;
    const auto angle = static_cast<float>(2 * std::numbers::pi * random_.DrawFraction());
    player_->pose.position = GetRoomPosition(teleports_[periods_.back().pose_id].room) +
                             Vector3{std::cos(angle), std::sin(angle), 0};
  }

  void RunRandomAction() {
    const auto draw_teleport = [&] {
      return static_cast<uint32_t>(DrawRecentIndex(teleports_.size()));
    };
    switch (random_() % 13) {
      case 0:
      case 1:
        return SignTeleport();
      case 2:
      case 3:
        return ApplyTeleport(draw_teleport());
      case 4:
      case 5:
        return MoveGame(draw_teleport());
      case 6:
        return SignRole(DrawChance(4));
      case 7:
        return roles_.empty() ? void() : ApplyRole(DrawRecentIndex(roles_.size()));
      case 8:
        return Connect();
      case 9:
        jitter_ = DrawChance(2) ? 1us : 40ms;
        loss_probability_ = std::array{0.0, 0.0, 0.2, 1.0}[random_() % 4];
        return;
      case 10:
        if (player_->GetMixerId() != kNoNode && DrawChance(3)) StartMixer(player_->GetMixerId());
        return;
      case 11:
        return SendTeleportToCluster(draw_teleport());
      default:
        return ExpectConvergence();
    }
  }

  // Once the game has the newest updates and the network works, nothing else is needed.
  void ExpectConvergence() {
    const auto id = static_cast<uint32_t>(teleports_.size() - 1);
    jitter_ = 1us;
    loss_probability_ = 0;
    if (state_.is_muted) SignRole(false);
    if (!roles_.empty()) ApplyRole(roles_.size() - 1);
    RunFor(2s);
    if (teleports_[id].spread_time == kNever)
      DrawChance(2) ? ApplyTeleport(id) : SendTeleportToCluster(id);
    if (DrawChance(2)) MoveGame(id);
    RunFor(1s + kMaxSpreadTime);
    teleports_[id].spread_time = std::min(teleports_[id].spread_time, GetTime());
    TestPlayer& witness = *witnesses_[teleports_[id].room];
    const size_t heard_count = witness.CountHeardFrames(*player_);
    const size_t played_count = player_->CountHeardFrames(witness);
    RunFor(1s);
    EXPECT_GE(witness.CountHeardFrames(*player_) - heard_count, 45U) << "teleport " << id;
    EXPECT_GE(player_->CountHeardFrames(witness) - played_count, 45U) << "teleport " << id;
  }

  // Whether `client` may have been in `room` at some time from `start` to `end`.
  bool MayBeInRoom(const TestPlayer& client, size_t room, Duration start, Duration end,
                   bool is_speaking) const {
    uint32_t spread_id = 0;
    for (uint32_t id = 0; id < teleports_.size(); ++id) {
      if (teleports_[id].spread_time <= start) spread_id = id;
    }
    for (size_t index = 0; index < periods_.size() && periods_[index].start <= end; ++index) {
      const Period& period = periods_[index];
      const bool has_ended = index + 1 < periods_.size() && periods_[index + 1].start < start;
      if (period.client != &client || has_ended || (is_speaking && period.is_muted)) continue;
      for (uint32_t id = std::max({spread_id, period.applied_id, period.pose_id});
           id < teleports_.size(); ++id) {
        if (teleports_[id].room == room && teleports_[id].delivery_time <= end) return true;
      }
    }
    return false;
  }

  void CheckHistory(size_t room) {
    TestPlayer& witness = *witnesses_[room];
    for (const HeardFrame& frame : witness.heard[state_.player_id]) {
      const TestPlayer& client = *clients_[frame.sequence / 1'000'000 - 1];
      const Duration time = client.capture_times.at(frame.sequence) + kFrameDuration;
      ASSERT_TRUE(MayBeInRoom(client, room, time - 1ms, time + 1ms, true))
          << "room " << room << " hears the frame of " << ToMilliseconds(time) << " ms";
      ASSERT_GE(frame.gain, kMinGain) << "room " << room << " at " << ToMilliseconds(time) << " ms";
    }
    for (TestPlayer* client : clients_) {
      for (const HeardFrame& frame : client->heard[witness.GetId()]) {
        ASSERT_TRUE(
            MayBeInRoom(*client, room, frame.play_time - kMaxPlayoutLag, frame.play_time, false))
            << "room " << room << " is heard at " << ToMilliseconds(frame.play_time) << " ms";
      }
    }
  }

  Random random_{static_cast<uint64_t>(GetParam())};
  // The token precedes every signing host's time.
  ClientConfig config_ = MakeClientConfig({.token_lifetime = 24h, .issued_at = GetUnixTime() - 2h});
  PlayerState state_ = ReadPlayerState(config_.token.signed_state).value();  // The backend's.
  Duration client_clock_error_ = DrawError(24h);
  Duration role_clock_error_ = DrawError(1h);
  std::vector<Teleport> teleports_{{.delivery_time = 0s, .spread_time = 0s}};  // By ID.
  std::vector<Bytes> roles_;
  UnixTime applied_role_{};
  std::vector<Period> periods_;
  std::vector<TestPlayer*> witnesses_;
  std::vector<TestPlayer*> clients_;
  TestPlayer* player_ = nullptr;
  Duration jitter_ = 1us;
  double loss_probability_ = 0;
};

TEST_P(TeleportPropertyTest, PlayerIsOnlyWhereItsNewestTeleportAndThatOnesPosesPlaceIt) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(testing::Message()
                 << "step " << step << " at " << ToMilliseconds(GetTime()) << " ms");
    RunRandomAction();
    RunFor(DrawDuration(std::array<Duration, 3>{5ms, 100ms, 1500ms}[random_() % 3]));
  }
  ExpectConvergence();
  for (size_t room = 0; room < kRoomCount; ++room) CheckHistory(room);
  for (const auto& [id, mixer] : mixers_) EXPECT_EQ(mixer->GetStatus().clamped_positions, 0U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TeleportPropertyTest, testing::Range(0, 16));

}  // namespace
}  // namespace localemix
