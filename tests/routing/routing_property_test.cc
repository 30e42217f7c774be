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
    uint32_t teleport_frame = 0;  // A teleport starts a spurt.
    Duration settled_time{};      // Frames are required from and for the player after this time.
  };
  struct RequiredFrame {
    uint32_t sequence;
    size_t mixer;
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
      const bool is_relayed = frame.path.size() > 1 && frame.path[1] != members[mixer].site;
      EXPECT_TRUE(copies_.emplace(frame.sequence, mixer, is_relayed).second) << "duplicate frame";
      delivered.emplace(frame.sequence, mixer);
    };
    GetNode(mixer).watermark_handler = [this, mixer](const Watermark& watermark) {
      for (const PublishedRun& run : watermark.runs) {
        for (uint32_t index = 0; index < run.frame_count; ++index)
          revealed.emplace(run.first_sequence + index, mixer);
      }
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
      for (PlayerIndex index = 0; index < kPlayerCount; index += 4) PublishFrame(index);
      ++frame_count_;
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

  void ExpectFewLossesAllReported() {
    const std::vector<RequiredFrame> missing = FindMissingFrames();
    EXPECT_GT(missing.size(), 0);
    EXPECT_LT(missing.size(), required.size() / 20);
    for (const RequiredFrame& frame : missing) {
      ASSERT_TRUE(revealed.contains({frame.sequence, frame.mixer}))
          << "frame " << frame.sequence << " at mixer " << frame.mixer;
    }
  }

  Random random{GetParam()};
  std::vector<Player> players;
  std::map<size_t, Duration> serving_times;  // By mixer.
  std::vector<RequiredFrame> required;
  std::set<std::pair<uint32_t, size_t>> delivered;  // Sequence and mixer.
  std::set<std::pair<uint32_t, size_t>> revealed;   // The mixer knows that the frame exists.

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
    player.teleport_frame = frame_count_;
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
    GetRouter(player.mixer).UpdateListener(index, player.pose);
  }

  // Spurts have 1 to 77 frames. No two speakers share a sequence.
  void PublishFrame(PlayerIndex speaker_index) {
    const Player& speaker = players[speaker_index];
    const VoiceFrame frame{.speaker_id = PlayerId{speaker_index},
                           .sequence = (speaker_index << 16) + frame_count_,
                           .spurt_index = static_cast<uint8_t>(
                               (frame_count_ - speaker.teleport_frame) % (speaker_index + 1)),
                           .capture_time = speaker.pose.time,
                           .pose = speaker.pose,
                           .path = {members[speaker.mixer].site},
                           .payload = kPayload};
    GetRouter(speaker.mixer).PublishFrame(speaker.pose.time, frame, kAllSites);
    GetRouter(speaker.mixer)
        .LogFrame(speaker.pose.time, frame, {frame.capture_time, frame.capture_time});
    for (PlayerIndex index = 0; index < kPlayerCount; ++index) {
      const Player& listener = players[index];
      if (&listener != &speaker && listener.pose.instance == speaker.pose.instance &&
          wire.GetElapsedTime() > std::max(listener.settled_time, speaker.settled_time) &&
          GetLength(listener.pose.pose.position - speaker.pose.pose.position) <= 40) {
        required.push_back({frame.sequence, listener.mixer});
      }
    }
  }

  uint32_t frame_count_ = 0;
  std::set<std::tuple<uint32_t, size_t, bool>> copies_;  // Sequence, mixer and whether relayed.
};

TEST_P(RoutingPropertyTest, DeliversEveryFrameDespiteReordering) {
  StartWorld(0);
  RunWorld(10s);
  EXPECT_EQ(FindMissingFrames().size(), 0);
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
