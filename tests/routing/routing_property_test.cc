// Players move, teleport and change mixers around the origin, where tiles meet and coordinates
// change sign. Every frame must reach the mixer of every listener in range.

#include <gtest/gtest.h>

#include <numbers>
#include <set>

#include "tests/routing/routing_cluster.h"

namespace localemix {
namespace {

constexpr size_t kSiteCount = 4;
constexpr size_t kPlayerCount = 80;
constexpr float kWorldRadius = 170;  // Metres.

class RoutingPropertyTest : public testing::TestWithParam<uint64_t>, public RoutingCluster {
 protected:
  struct Player {
    VerifiedPose pose;
    size_t mixer = 0;
    Duration settled_time{};  // Frames are required from and for the player after this time.
  };
  struct RequiredFrame {
    uint32_t sequence;
    size_t mixer;
    TimePoint capture_time;  // On the clock of `mixer`.
    bool is_subscribed;      // While it is false, the mixer tells the listener itself.
  };

  RoutingPropertyTest() : RoutingCluster(kSiteCount, 3, GetParam()), players(kPlayerCount) {}

  void StartWorld(double loss_probability) {
    for (size_t first = 0; first < kSiteCount; ++first) {
      for (size_t second = 0; second < first; ++second) {
        const Duration delay = FromMilliseconds(DrawUniform(5, 150));
        SetSiteLinks(first, second, {delay, 25ms, loss_probability, 0.05});
      }
    }
    for (size_t mixer = 0; mixer < members.size(); ++mixer) RestartMixer(mixer);
    wire.RunFor(2s);
    for (Player& player : players) {
      player.mixer = random() % members.size();
      TeleportPlayer(player);
    }
  }

  void RestartMixer(size_t mixer) {
    StartNode(mixer);
    GetRouter(mixer).SetRelayEnabled(true);
    GetNode(mixer).frame_handler = [this, mixer](const VoiceFrame& frame) {
      EXPECT_TRUE(delivered.emplace(frame.sequence, mixer).second) << "duplicate frame";
    };
    std::erase_if(required, [&](const RequiredFrame& frame) { return frame.mixer == mixer; });
    for (Player& player : players) {
      if (player.mixer == mixer) player.settled_time = wire.GetElapsedTime() + 2s;
    }
    serving_times[mixer] = wire.GetElapsedTime() + 2s;
  }

  void RunWorld(Duration duration) {
    for (; duration > 0us; duration -= kFrameDuration) {
      for (PlayerIndex index = 0; index < kPlayerCount; ++index) MovePlayer(index);
      for (PlayerIndex index = 0; index < kPlayerCount; index += 4) PublishFrame(players[index]);
      wire.RunFor(kFrameDuration);
    }
  }

  // Waits for the frames and reports in flight.
  std::vector<RequiredFrame> FindMissingFrames() {
    wire.RunFor(2s);
    EXPECT_GT(required.size(), 5000);
    std::vector<RequiredFrame> missing = required;
    std::erase_if(missing, [&](const RequiredFrame& frame) {
      return delivered.contains({frame.sequence, frame.mixer});
    });
    return missing;
  }

  bool IsReported(const RequiredFrame& frame) {
    const auto& reports = GetNode(frame.mixer).interruptions;
    return std::any_of(reports.begin(), reports.end(), [&](const auto& report) {
      return report.start <= frame.capture_time && frame.capture_time <= report.end;
    });
  }

  void ExpectFewLossesAllReported() {
    const std::vector<RequiredFrame> missing = FindMissingFrames();
    EXPECT_GT(missing.size(), 0);
    EXPECT_LT(missing.size(), required.size() / 20);
    for (const RequiredFrame& frame : missing) {
      ASSERT_TRUE(!frame.is_subscribed || IsReported(frame))
          << "frame " << frame.sequence << " at mixer " << frame.mixer;
    }
  }

  Random random{GetParam()};
  std::vector<Player> players;
  std::map<size_t, Duration> serving_times;  // By mixer.
  std::vector<RequiredFrame> required;
  std::set<std::pair<uint32_t, size_t>> delivered;  // Sequence and mixer.

 private:
  float DrawUniform(float low, float high) { return low + (high - low) * random.DrawFraction(); }

  void DelaySettling(Player& player) {
    player.settled_time = std::max(wire.GetElapsedTime() + 500ms, serving_times[player.mixer]);
  }

  void TeleportPlayer(Player& player) {
    const float speed = random() % 4 == 0 ? DrawUniform(10, 80) : DrawUniform(0, 10);
    const float angle = DrawUniform(0, 2 * std::numbers::pi_v<float>);
    player.pose = {.instance = static_cast<InstanceId>(random() % 2),
                   .pose = {{DrawUniform(-1, 1) * kWorldRadius, DrawUniform(-1, 1) * kWorldRadius},
                            {speed * std::cos(angle), speed * std::sin(angle)}},
                   .max_speed = speed};
    DelaySettling(player);
  }

  void ChangeMixer(PlayerIndex index) {
    const size_t previous = std::exchange(players[index].mixer, random() % members.size());
    GetRouter(previous).RemovePlayer(index);
    DelaySettling(players[index]);
    // A mixer without players has nobody to report a loss to.
    const auto is_at_previous = [&](const auto& item) { return item.mixer == previous; };
    if (std::none_of(players.begin(), players.end(), is_at_previous)) {
      std::erase_if(required, is_at_previous);
    }
  }

  void MovePlayer(PlayerIndex index) {
    Player& player = players[index];
    Pose& pose = player.pose.pose;
    pose.position = pose.position + pose.velocity * ToSeconds(kFrameDuration);
    if (std::abs(pose.position.x) > kWorldRadius) pose.velocity.x *= -1;
    if (std::abs(pose.position.y) > kWorldRadius) pose.velocity.y *= -1;
    if (random() % 500 == 0) TeleportPlayer(player);
    if (random() % 500 == 0) ChangeMixer(index);
    player.pose.time = GetTime(player.mixer);
    GetRouter(player.mixer)
        .UpdatePlayer(player.pose.time, index, player.pose, Interest::kActive, {});
  }

  void PublishFrame(const Player& speaker) {
    const VoiceFrame frame{.sequence = next_sequence_++,
                           .capture_time = speaker.pose.time,
                           .pose = speaker.pose,
                           .path = {members[speaker.mixer].site}};
    GetRouter(speaker.mixer).PublishFrame(speaker.pose.time, frame, kAllSites);
    for (PlayerIndex index = 0; index < kPlayerCount; ++index) {
      const Player& listener = players[index];
      if (&listener != &speaker && listener.pose.instance == speaker.pose.instance &&
          wire.GetElapsedTime() > std::max(listener.settled_time, speaker.settled_time) &&
          GetLength(listener.pose.pose.position - speaker.pose.pose.position) <= 40) {
        required.push_back({frame.sequence, listener.mixer, GetTime(listener.mixer),
                            GetRouter(listener.mixer).IsSubscribed(index)});
      }
    }
  }

  uint32_t next_sequence_ = 0;
};

TEST_P(RoutingPropertyTest, DeliversEveryFrameDespiteReordering) {
  StartWorld(0);
  RunWorld(10s);
  EXPECT_EQ(FindMissingFrames().size(), 0);
  for (size_t mixer = 0; mixer < members.size(); ++mixer) {
    EXPECT_EQ(GetNode(mixer).interruptions.size(), 0);
  }
}

TEST_P(RoutingPropertyTest, ReportsEveryFrameLostToFaults) {
  StartWorld(0);
  for (int round = 0; round < 2; ++round) {
    RestartMixer(random() % members.size());
    RunWorld(3s);
    const size_t site = random() % kSiteCount;
    double& loss_probability = GetSiteLink(site, (site + 1) % kSiteCount).loss_probability;
    const double normal_probability = std::exchange(loss_probability, 1);
    RunWorld(2s);
    loss_probability = normal_probability;
    RunWorld(1s);
  }
  SetSiteLoss(random() % kSiteCount, 1);
  RunWorld(200ms);
  for (size_t site = 0; site < kSiteCount; ++site) SetSiteLoss(site, 0);
  RunWorld(1s);
  ExpectFewLossesAllReported();
}

TEST_P(RoutingPropertyTest, ReportsEveryFrameInALostPacket) {
  StartWorld(0.002);
  RunWorld(8s);
  ExpectFewLossesAllReported();
}

// Seeds from 8 on have exposed unreported losses.
INSTANTIATE_TEST_SUITE_P(Seeds, RoutingPropertyTest, testing::Values(0, 8, 37, 57));

}  // namespace
}  // namespace localemix
