#include "client/outages/outage_recorder.h"

#include "client/outages/outage_store.h"

namespace localemix {
namespace {

// The game may end the previous client after it has started this one.
constexpr Duration kStoreCheckInterval = 1s;

}  // namespace

OutageRecorder::OutageRecorder(const ClientSession& session, OutageStore* store)
    : session_(session),
      store_(store),
      player_id_(ReadPlayerState(session.player.GetSignedState()).value().player_id) {}

void OutageRecorder::RecordPose(TimePoint now, bool is_reconnecting) {
  if (is_reconnecting) {
    outages_.AddPose(now, session_, {kNoNode});
  } else if (isolated_holder_ != kNoNode) {
    isolations_.AddPose(now, session_, {isolated_holder_});
  }
}

void OutageRecorder::RecordFrame(TimePoint now, TimePoint capture_time, bool starts_spurt,
                                 float range) {
  if (session_.is_joining) return;
  if (!frame_state_ || *frame_state_ != session_.player.GetSignedState())
    frame_state_ = std::make_shared<const Bytes>(session_.player.GetSignedState());
  const TimeInterval captures{capture_time, capture_time + kFrameDuration};
  speech_.AddFrame(
      now,
      {PathSegment::FromPose(captures, session_.player.GetPose()), frame_state_, {.range = range}},
      starts_spurt);
}

void OutageRecorder::ObserveEmission(TimePoint now, MixerLink& link, uint32_t fencing_token,
                                     uint32_t handover_count) {
  const bool follows_handover = std::exchange(handover_count_, handover_count) != handover_count;
  const ConnectionId connection_id = link.GetConnectionId();
  if (std::exchange(holder_connection_id_, connection_id) != connection_id &&
      holder_report_.mixer_id != kNoNode && (!follows_handover || link.IsIsolated()))
    link.QueueMessage(holder_report_);
  holder_report_ = {link.GetMixer().id, now};
  outages_.AddEntries(speech_.ObserveEcho(link.GetClock().GetNewestEcho(), follows_handover));
  if (store_ != nullptr && now >= store_check_time_) {
    store_check_time_ = now + kStoreCheckInterval;
    outages_.AddEntries(store_->TakeEntries(player_id_));
  }
  outages_.SendReports(now, link, fencing_token, session_.preferences);
  isolated_holder_ = link.IsIsolated() ? link.GetMixer().id : kNoNode;
  if (!link.IsIsolated()) isolations_.SendReports(now, link, fencing_token, session_.preferences);
}

void OutageRecorder::StoreUnreportedEntries(TimePoint now) {
  if (store_ == nullptr) return;
  for (OutageLog* log : {&outages_, &isolations_})
    store_->AddEntries(now, player_id_, log->TakeEntries());
}

}  // namespace localemix
