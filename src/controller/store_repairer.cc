#include "controller/store_repairer.h"

namespace localemix {
namespace {

constexpr Duration kFetchTimeout = 5s;

}  // namespace

void StoreRepairer::Poll(TimePoint now) {
  if (!log_.IsRolledBack() || log_.HasProposal()) return;
  if (const NodeId holder = survey_.FindNewerMap(); holder != kNoNode) return FetchMap(now, holder);
  // An empty store may be another cluster's, so only an operator writes to it.
  if (log_.GetStoreEpoch() == kNoEpoch || map_.GetEpoch() < log_.GetHighestSeenEpoch()) return;
  // Only an operator chooses between two histories.
  if (log_.NeedsComparison() || log_.NeedsRestore()) return;
  // A server that has not answered may hold a later epoch.
  if (survey_.FindSilentMember() != kNoNode || !survey_.HasNewestReachableMap()) return;
  log_.ProposeRepair(config_.node_id);
}

void StoreRepairer::FetchMap(TimePoint now, NodeId holder) {
  if (holder == fetch_source_ && now - fetch_time_ < kFetchTimeout) return;
  fetch_source_ = holder;
  fetch_time_ = now;
  // Deltas would not apply if the local map is of another history.
  network_.SendReliableMessage(holder, PeerChannel::kMap,
                               Serialize(MapMessage(FetchRequest{kNoEpoch})));
}

}  // namespace localemix
