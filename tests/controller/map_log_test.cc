#include "controller/map_log.h"

#include <gmock/gmock.h>

#include <deque>

#include "simulator/memory_map_store.h"
#include "tests/support/virtual_network.h"

namespace localemix {
namespace {

struct PausableTaskRunner : TaskRunner {
  void RunTask(const Task& task, const Completion& completion) override {
    tasks.emplace_back([task, completion] { TaskRunner().RunTask(task, completion); });
  }

  std::deque<Task> tasks;
  bool is_paused = false;
};

struct FailingMapStore : MemoryMapStore {
  using MemoryMapStore::MemoryMapStore;

  void AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record, uint64_t expected_digest,
                    WriteCallback callback) override {
    MemoryMapStore::AppendRecord(fails_appends ? Epoch{UINT64_MAX} : expected_epoch, epoch,
                                 std::move(record), expected_digest,
                                 [callback, fails = fails_appends](const Result<bool>& result) {
                                   callback(fails ? MakeError("the upload timed out") : result);
                                 });
  }

  bool fails_appends = false;
};

class MapLogTest : public testing::Test {
 protected:
  void SetUp() override {
    StoreSnapshot(Epoch{1});
    RunFor(1s);
    ASSERT_TRUE(log_.IsSynchronized());
  }

  void StoreSnapshot(Epoch epoch) {
    database_.epoch = epoch;
    database_.records = {{epoch, EncodeDelta({.epoch = epoch})}};
  }
  void RunFor(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 10ms) {
      store_.Poll(now_);
      log_.Poll(now_, /*is_leader=*/true);
      for (; !runner_.is_paused && !runner_.tasks.empty(); runner_.tasks.pop_front()) {
        runner_.tasks.front()();
      }
    }
  }

  TimePoint now_{1s};
  MemoryMapDatabase database_;
  FailingMapStore store_{database_, 20ms};
  PausableTaskRunner runner_;
  VirtualNetwork virtual_network_{1};
  PeerNetwork network_{{.node_id = NodeId{1}, .keys = {{{.id = 1, .secret = {1}}}}},
                       virtual_network_.GetSink(VirtualNetwork::MakeAddress(1))};
  MapReplica replica_{network_, runner_};
  MapLog log_{store_, replica_, runner_, 1, [](const MapDelta&, ByteView, bool) {}};
};

TEST_F(MapLogTest, BuildsAnotherControllersSnapshotInATask) {
  runner_.is_paused = true;
  StoreSnapshot(Epoch{5});
  const uint64_t read_number = log_.RequestRead();
  RunFor(1s);
  EXPECT_EQ(replica_.GetMap().GetEpoch(), Epoch{1});
  EXPECT_FALSE(log_.HasCompletedRead(read_number));

  runner_.is_paused = false;
  RunFor(100ms);
  EXPECT_EQ(replica_.GetMap().GetEpoch(), Epoch{5});
  EXPECT_TRUE(log_.HasCompletedRead(read_number));
}

TEST_F(MapLogTest, HeartbeatsDoNotHideFailingAppends) {
  store_.fails_appends = true;
  log_.ProposeDelta(replica_.GetMap().MakeDelta({}), nullptr);
  RunFor(5s);
  EXPECT_THAT(log_.GetStoreError(), testing::HasSubstr("the upload timed out"));

  store_.fails_appends = false;
  RunFor(100ms);
  EXPECT_EQ(log_.GetStoreError(), "");
}

}  // namespace
}  // namespace localemix
