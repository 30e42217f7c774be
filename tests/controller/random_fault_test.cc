#include "tests/support/control_plane.h"

namespace localemix {
namespace {

class RandomFaultTest : public testing::TestWithParam<uint64_t>, public ControlPlane {
 protected:
  RandomFaultTest()
      : ControlPlane({.inter_site_link = {.delay = 60ms,
                                          .jitter = 30ms,
                                          .loss_probability = 0.03,
                                          .duplication_probability = 0.03},
                      .seed = GetParam()}) {}

  void InjectFault() {
    const NodeId id = initial_map.members[random_() % initial_map.members.size()].id;
    switch (random_() % 8) {
      case 0:
        disks[id].epoch = kNoEpoch;
        return StartNode(id);
      case 1:
        return StartNode(id);
      case 2:
        return network.PauseNode(GetAddress(id));
      case 3:
        disconnected_nodes.insert(id);
        return;
      case 4:
        if (controllers.contains(id)) controllers[id]->store.SetReachable(false);
        return;
      case 5:
        database.has_quorum = !database.has_quorum;
        return;
      default:
        if (random_() % 2 == 0) HealFaults();
    }
  }

  void HealFaults() {
    database.has_quorum = true;
    disconnected_nodes.clear();
    for (const auto& [id, host] : controllers) host->store.SetReachable(true);
    for (const Member& member : initial_map.members) network.ResumeNode(member.peer_address);
  }

  // Every controller gets a command, whether or not it leads.
  void SubmitCommands() {
    for (const auto& [id, host] : controllers) {
      const PlayerId player_id{random_()};
      host->controller.SubmitCommand(UpdateSanction{player_id, true},
                                     [this, player_id](const CommandResult& result) {
                                       EXPECT_TRUE(results_.emplace(player_id, result).second);
                                     });
    }
  }

  Random random_{GetParam()};
  std::map<PlayerId, CommandResult> results_;
};

TEST_P(RandomFaultTest, KeepsAcknowledgedChangesAndOmitsRefusedOnes) {
  ASSERT_TRUE(WaitForConvergence());
  for (int step = 1; step <= 300; ++step) {
    if (step % 5 == 0) InjectFault();
    SubmitCommands();
    network.RunFor(Duration{random_() % 400'000});
  }
  HealFaults();
  network.RunFor(5s);
  ASSERT_TRUE(WaitForConvergence());

  const LocaleMap& map = mixers[NodeId{1}]->follower.GetMap();
  size_t acknowledged_count = 0;
  for (const auto& [player_id, result] : results_) {
    acknowledged_count += result.has_value();
    if (result || result.error().code != CommandErrorCode::kUnknownOutcome) {
      EXPECT_EQ(map.GetSanction(player_id).is_muted, result.has_value());
    }
  }
  EXPECT_GT(acknowledged_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range<uint64_t>(1, 21));

}  // namespace
}  // namespace localemix
