#include "checker/checker_shard.h"

#include "base/serialization.h"
#include "checker/channel_check.h"
#include "checker/content_check.h"
#include "checker/evidence_spool.h"
#include "checker/thresholds.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

// Events that are closer together are stored as one interval.
constexpr Duration kMaxPlayoutPause = 100ms;
// A keepalive counts as output until the next one, if that follows within this time.
constexpr Duration kMaxOutputPause = 300ms;

void RecordOutput(PlayerHistory& history, EmissionRun* run, Duration time) {
  AppendInterval(history.output_times, {time, time}, kMaxOutputPause);
  if (!run) return;
  run->first_output = std::min(run->first_output, time);
  run->last_output = std::max(run->last_output, time);
}

bool ContinuesRun(const EmissionRun& run, const SentEmission& emission) {
  return run.mixer_id == emission.mixer_id && run.login == emission.login &&
         run.fencing_token == emission.fencing_token &&
         abs(emission.send_time - run.send_times.end) <= kMaxOutputPause;
}

EmissionRun* FindSendingRun(PlayerHistory& history, const PlayedMix& mix) {
  const auto run = std::find_if(
      history.emission_runs.rbegin(), history.emission_runs.rend(),
      [&](const EmissionRun& candidate) {
        return candidate.login == mix.login && candidate.fencing_token == mix.fencing_token &&
               candidate.send_times.start < mix.mix_time + kMaxPlayoutPause;
      });
  return run == history.emission_runs.rend() ? nullptr : &*run;
}

}  // namespace

class CheckerShard::Impl {
 public:
  struct Player {
    const TracePlayer* trace = nullptr;
    PlayerHistory history;
    MixOrderCheck mix_order;
    std::unique_ptr<ContentCheck> contents;  // Null unless the listener is checked.
    std::unique_ptr<ChannelCheck> channels;  // Null until it is sent a channel's frame.
  };

  Impl(const RunSetup& setup, const std::filesystem::path& spool_path) : setup_(setup) {
    if (!spool_path.empty()) spool_.emplace(spool_path);
  }

  Player& GetPlayer(PlayerId id) {
    const auto [entry, is_new] = players_.try_emplace(id);
    Player& player = entry->second;
    if (!is_new) return player;
    player.history.id = id;
    player.trace = &setup_.trace->players[FindPlayerIndex(*setup_.trace, id).value()];
    if (setup_.IsChecked(id))
      player.contents = std::make_unique<ContentCheck>(setup_, *player.trace, result_);
    return player;
  }

  template <typename Frame>
  void AddChannelFrame(const Frame& frame) {
    SpoolEvidence(frame);
    Player& player = GetPlayer(frame.listener_id);
    if (!player.channels)
      player.channels = std::make_unique<ChannelCheck>(setup_, *player.trace, result_.violations);
    player.channels->AddFrame(frame);
  }

  void AddEpochEvent(const EpochEvent& event) {
    SpoolEvidence(event);
    result_.epoch_events.push_back(event);
  }

  void AddServedEpoch(const ServedEpoch& sample) {
    Duration& next_time =
        next_epoch_sample_times_.try_emplace(sample.mixer_id, sample.time).first->second;
    if (sample.time < next_time) return;
    next_time = sample.time + 1s;
    SpoolEvidence(sample);
    result_.served_epochs.push_back(sample);
  }

  ViolationLog& GetViolations() { return result_.violations; }

  template <typename Evidence>
  void SpoolEvidence(const Evidence& evidence) {
    if (spool_) spool_->WriteEvidence(evidence);
  }

  Result<Bytes> FinishShard() {
    for (auto& [id, player] : players_) {
      if (player.contents) player.contents->FinishChecks(player.history);
      if (player.channels) player.channels->FinishChecks(player.history);
      std::ranges::stable_sort(player.history.emission_runs, {},
                               [](const EmissionRun& run) { return run.send_times.start; });
      PlayerHistory& history = player.history;
      history.output_times = UniteIntervals(std::move(history.output_times), kMaxOutputPause);
      history.play_times = UniteIntervals(std::move(history.play_times), kMaxPlayoutPause);
      result_.players.push_back(std::move(player.history));
    }
    players_.clear();
    std::ranges::sort(result_.players, {}, &PlayerHistory::id);
    const Result<> status = spool_ ? spool_->CloseFile() : Result<>{};
    return status.map([&] { return Serialize(std::exchange(result_, {})); });
  }

 private:
  const RunSetup& setup_;
  ShardResult result_;
  absl::flat_hash_map<PlayerId, Player> players_;
  absl::flat_hash_map<NodeId, Duration> next_epoch_sample_times_;
  std::optional<SpoolWriter> spool_;
};

CheckerShard::CheckerShard(const RunSetup& setup, const std::filesystem::path& spool_path)
    : impl_(std::make_unique<Impl>(setup, spool_path)) {}

CheckerShard::~CheckerShard() = default;

void CheckerShard::AddEvidence(const CapturedFrame& frame) {
  impl_->SpoolEvidence(frame);
  Impl::Player& player = impl_->GetPlayer(frame.speaker_id);
  PlayerHistory& history = player.history;
  const Duration time = frame.capture_time;
  const TraceTargets& targets = FindChange(player.trace->targets, time);
  const auto append_frame = [&](std::vector<CaptureRun>& runs) {
    if (runs.empty() || runs.back().last_capture < targets.time ||
        !runs.back().TryAppendFrame(time))
      runs.push_back({time, time});
  };
  if (targets.range > 0) append_frame(history.spurts);
  if (!targets.channel_ids.empty()) append_frame(history.channel_spurts);
  ++history.captured_frame_count;
  history.uplink_copy_count += frame.copy_count;
  if (frame.copy_count < std::exchange(history.last_copy_count, frame.copy_count))
    history.copy_reduction_times.push_back(time);
  if (frame.copy_count > 0 && frame.dropped_copy_count >= frame.copy_count) {
    history.lost_captures.push_back(time);
  }
}

void CheckerShard::AddEvidence(const DroppedUplink& uplink) {
  impl_->SpoolEvidence(uplink);
  impl_->GetPlayer(uplink.player_id).history.dropped_uplink_times.push_back(uplink.send_time);
}

void CheckerShard::AddEvidence(const SentEmission& emission) {
  impl_->SpoolEvidence(emission);
  PlayerHistory& history = impl_->GetPlayer(emission.listener_id).history;
  const Duration time = emission.send_time;
  if (history.emission_runs.empty() || !ContinuesRun(history.emission_runs.back(), emission)) {
    history.emission_runs.push_back(
        {emission.mixer_id, emission.login, emission.fencing_token, {time, time}});
  }
  EmissionRun& run = history.emission_runs.back();
  run.send_times = {std::min(run.send_times.start, time), std::max(run.send_times.end, time)};
  if (!emission.mix_time && emission.arrival_time)
    RecordOutput(history, &run, *emission.arrival_time);
}

void CheckerShard::AddEvidence(const PlayedMix& mix) {
  Impl::Player& player = impl_->GetPlayer(mix.listener_id);
  const Duration time = mix.play_time + thresholds::kLookAhead;
  RecordOutput(player.history, FindSendingRun(player.history, mix), time);
  AppendInterval(player.history.play_times, {time, time}, kMaxPlayoutPause);
  if (time >= 0s) player.history.played_duration += mix.duration;
  if (time - mix.mix_time > thresholds::kMaxPlayoutLag)
    player.history.delayed_mixes.push_back({mix.mix_time, time});
  player.mix_order.CheckMix(mix, impl_->GetViolations());
  if (!player.contents) return;
  impl_->SpoolEvidence(mix);
  player.contents->AddMix(mix);
}

void CheckerShard::AddEvidence(const DroppedMix& mix) {
  const Impl::Player& player = impl_->GetPlayer(mix.listener_id);
  if (!player.contents) return;
  impl_->SpoolEvidence(mix);
  player.contents->AddMix(mix);
}

void CheckerShard::AddEvidence(const ReceivedNotice& notice) {
  impl_->SpoolEvidence(notice);
  Impl::Player& player = impl_->GetPlayer(notice.listener_id);
  if (player.contents || notice.notice.reason != NoticeReason::kOverBudget) {
    player.history.notices.push_back(notice);
  }
}

void CheckerShard::AddEvidence(const SentChannelFrame& frame) { impl_->AddChannelFrame(frame); }

void CheckerShard::AddEvidence(const PlayedChannelFrame& frame) { impl_->AddChannelFrame(frame); }

void CheckerShard::AddEvidence(const ReceivedChannelNotice& notice) {
  impl_->SpoolEvidence(notice);
  impl_->GetPlayer(notice.listener_id).history.channel_notices.push_back(notice);
}

void CheckerShard::AddEvidence(const OwnerSample& sample) {
  if (sample.time < 0s) return;
  std::vector<OwnerState>& states = impl_->GetPlayer(sample.listener_id).history.owner_states;
  states.resize(sample.time / 1s + 1);
  states.back() = sample.is_on_owner ? OwnerState::kOnOwner : OwnerState::kOffOwner;
}

void CheckerShard::AddEvidence(const FailoverGrant& grant) {
  impl_->SpoolEvidence(grant);
  PlayerHistory& history = impl_->GetPlayer(grant.listener_id).history;
  history.failover_times.push_back(grant.time);
  history.failed_holders.push_back(grant.failed_mixer_id);
}

void CheckerShard::AddEvidence(const JoinRefusal& refusal) {
  impl_->SpoolEvidence(refusal);
  impl_->GetPlayer(refusal.player_id).history.join_refusals.push_back(refusal);
}

void CheckerShard::AddEvidence(const DisclosedSpeaker& disclosure) {
  impl_->SpoolEvidence(disclosure);
  impl_->GetViolations().AddViolation(
      {Violation::kDisclosedSpeaker, "unheard_player"},
      "listener {}: the packet sent at {} names player {}, who is in no mix of the last 10 s",
      disclosure.listener_id, disclosure.send_time, disclosure.speaker_id);
}

void CheckerShard::AddEvidence(const EpochEvent& event) { impl_->AddEpochEvent(event); }

void CheckerShard::AddEvidence(const ServedEpoch& sample) { impl_->AddServedEpoch(sample); }

void CheckerShard::AddEvidence(const PlannedUplinks& plan) {
  std::vector<PlannedUplinks>& changes = impl_->GetPlayer(plan.player_id).history.uplink_changes;
  if (changes.empty() ? plan.uplinks.empty() : changes.back().uplinks == plan.uplinks) return;
  impl_->SpoolEvidence(plan);
  changes.push_back(plan);
}

void CheckerShard::AddEvidence(const SentRelease& release) {
  impl_->SpoolEvidence(release);
  impl_->GetPlayer(release.player_id).history.releases.push_back(release);
}

Result<Bytes> CheckerShard::FinishShard() { return impl_->FinishShard(); }

}  // namespace localemix
