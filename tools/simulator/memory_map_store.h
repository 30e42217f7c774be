#pragma once

#include <map>

#include "controller/map_store.h"

namespace localemix {

// The state of a simulated etcd cluster, which all controllers share.
struct MemoryMapDatabase {
  bool has_quorum = true;  // While false, every operation times out.
  Epoch epoch{};
  uint64_t heartbeat_count = 0;
  std::map<Epoch, Bytes> records;
  bool is_unverified = false;
  uint64_t head_digest = 0;

  bool HasHead(Epoch expected_epoch, uint64_t expected_digest) const {
    return epoch == expected_epoch && (expected_digest == 0 || head_digest == expected_digest);
  }
};

// One controller's connection to a MemoryMapDatabase. Controller::Poll drives it. An operation
// takes effect after half a round trip, so an outage can also lose only its response.
class MemoryMapStore : public MapStore {
 public:
  static constexpr Duration kTimeout = 700ms;

  MemoryMapStore(MemoryMapDatabase& database, Duration round_trip)
      : database_(database), round_trip_(round_trip) {}

  void SetRoundTrip(Duration round_trip) { round_trip_ = round_trip; }
  void SetReachable(bool is_reachable) { is_reachable_ = is_reachable; }

  void ReadRecords(Epoch after, ReadCallback callback) override;
  void AppendRecord(Epoch expected_epoch, Epoch epoch, Bytes record, uint64_t expected_digest,
                    WriteCallback callback) override;
  void WriteHeartbeat(Epoch expected_epoch, uint64_t expected_digest,
                      WriteCallback callback) override;
  void CompactRecords(Epoch epoch, Bytes snapshot, uint64_t expected_digest,
                      WriteCallback callback) override;
  TimePoint Poll(TimePoint now) override;

 private:
  template <typename T, typename Operation>
  void StartOperation(Operation operation, std::function<void(Result<T>)> callback);
  bool IsAvailable() const { return is_reachable_ && database_.has_quorum; }

  MemoryMapDatabase& database_;
  Duration round_trip_;
  bool is_reachable_ = true;
  TimePoint now_{};
  std::multimap<TimePoint, std::function<void()>> events_;
};

}  // namespace localemix
