#include "client/outage_recorder.h"

#include "client/outage_store.h"

namespace localemix {
namespace {

// The game may end the previous client after it has started this one.
constexpr Duration kStoreCheckInterval = 1s;

}  // namespace

OutageRecorder::OutageRecorder(const ClientSession& session, OutageStore* store)
    : session_(session),
      store_(store),
      player_id_(ReadPlayerState(session.token.signed_state).value().player_id) {}

void OutageRecorder::RecordPose(TimePoint now, bool is_reconnecting, bool is_muted_by_moderator) {
  const Bytes& signed_state = session_.token.signed_state;
  if (is_reconnecting) {
    outages_.AddPose(now, session_.pose, signed_state, {kNoNode, is_muted_by_moderator});
  } else if (isolated_holder_ != kNoNode) {
    isolations_.AddPose(now, session_.pose, signed_state,
                        {isolated_holder_, is_muted_by_moderator});
  }
}

void OutageRecorder::ObserveEmission(TimePoint now, MixerLink& link, uint32_t fencing_token) {
  if (store_ != nullptr && now >= store_check_time_) {
    store_check_time_ = now + kStoreCheckInterval;
    outages_.AddEntries(store_->TakeEntries(player_id_));
  }
  outages_.SendReports(now, link, fencing_token);
  isolated_holder_ = link.IsIsolated() ? link.GetMixer().id : kNoNode;
  if (!link.IsIsolated()) isolations_.SendReports(now, link, fencing_token);
}

void OutageRecorder::StoreUnreportedEntries(TimePoint now) {
  if (store_ == nullptr) return;
  for (OutageLog* log : {&outages_, &isolations_})
    store_->AddEntries(now, player_id_, log->TakeEntries());
}

}  // namespace localemix
