#include "map/map_replica.h"

#include <gmock/gmock.h>

#include "tests/support/virtual_network.h"

namespace localemix {
namespace {

class MapReplicaTest : public testing::Test, public TaskRunner {
 public:
  void RunTask(const Task& task, const Completion& completion) override {
    tasks_.emplace_back(task, completion);
  }

 protected:
  void FinishTasks() {
    for (; !tasks_.empty(); tasks_.pop_front())
      TaskRunner::RunTask(tasks_.front().first, tasks_.front().second);
  }

  std::deque<std::pair<Task, Completion>> tasks_;
  VirtualNetwork network_{1};
  PeerNetwork peers_{{.node_id = NodeId{1}}, network_.GetSink(VirtualNetwork::MakeAddress(1))};
  MapReplica replica_{peers_, *this};
};

TEST_F(MapReplicaTest, LoadsASnapshotInATaskAndNeverGoesBack) {
  replica_.LoadSnapshot(EncodeDelta({.epoch = Epoch{9}}));
  replica_.LoadSnapshot(EncodeDelta({.epoch = Epoch{5}}));
  replica_.LoadSnapshot({kMapFormatVersion, 20, 0});
  EXPECT_EQ(replica_.GetMap().GetEpoch(), kNoEpoch);
  FinishTasks();
  EXPECT_EQ(replica_.GetMap().GetEpoch(), Epoch{9});
  EXPECT_FALSE(replica_.IsLoadingSnapshot());
}

TEST_F(MapReplicaTest, EncodesOneSnapshotInATaskForConcurrentFetches) {
  ASSERT_TRUE(replica_.ApplyDelta({.epoch = Epoch{9}}, {}));
  for (const uint32_t id : {2, 3, 4}) replica_.AnswerFetch(NodeId{id}, {});
  EXPECT_EQ(tasks_.size(), 1);
}

}  // namespace
}  // namespace localemix
