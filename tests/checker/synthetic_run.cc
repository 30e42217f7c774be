#include "tests/checker/synthetic_run.h"

#include "checker/checker_shard.h"
#include "checker/gain_check.h"
#include "workload/trace_lookup.h"

namespace localemix {
namespace {

constexpr Duration kLookAhead = 2 * kCodecLookAhead;

bool CapturesFrame(const TracePlayer& player, Duration time) {
  return IsOnline(player, time) && IsTalking(player, time);
}

}  // namespace

SyntheticRun::SyntheticRun() {
  matrix.SetDelay(0, 1, 30ms);
  matrix.SetDelay(1, 2, 70ms);
  matrix.SetDelay(0, 2, 100ms);
  setup = {.trace = &trace,
           .matrix = &matrix,
           .site_cities = {"West", "East"},
           .mixer_sites = {{NodeId{1}, SiteId{0}}, {NodeId{2}, SiteId{0}}, {NodeId{3}, SiteId{1}}},
           .end_time = kEndTime,
           .checked_listeners = {kListener}};
  AddPlayer({}, {});
  AddPlayer({10, 0, 0});
  GenerateEvidence();
}

TracePlayer& SyntheticRun::AddPlayer(Vector3 position, std::vector<TalkSpurt> spurts) {
  trace.players.push_back({.id = PlayerId{trace.players.size() + 1},
                           .city = "West",
                           .waypoints = {{0s, position, MoveKind::kJoin}},
                           .talk_spurts = std::move(spurts)});
  return trace.players.back();
}

void SyntheticRun::GenerateEvidence() {
  frames.clear();
  emissions.clear();
  mixes.clear();
  for (Duration time = 0s; time < kEndTime; time += kFrameDuration) {
    for (const TracePlayer& player : trace.players) {
      if (CapturesFrame(player, time)) frames.push_back({time, player.id});
      if (IsOnline(player, time)) GenerateEmission(player, time);
    }
  }
}

void SyntheticRun::GenerateEmission(const TracePlayer& listener, Duration time) {
  const auto sequence = static_cast<uint32_t>(time / kFrameDuration) - 100;  // Wraps around.
  const Duration capture_time = time - kMixAge;
  const Pose pose = *FindPose(listener, time);
  PlayedMix mix{capture_time + 50ms - kLookAhead, listener.id, 1, 1, sequence, time};
  for (const TracePlayer& speaker : trace.players) {
    if (speaker.id == listener.id || !CapturesFrame(speaker, capture_time)) continue;
    const Vector3 offset = *FindPosition(speaker, capture_time) - pose.position;
    const float distance = GetLength(offset);
    if (distance > setup.world.hearing_range) continue;
    const double pan =
        GetExpectedPan(offset.x * std::cos(pose.yaw) + offset.y * std::sin(pose.yaw), distance);
    const double gain = GetExpectedGain(setup.world, distance) / std::hypot(1 - pan, 1 + pan);
    mix.frames.push_back({{.speaker_id = speaker.id,
                           .sequence = sequence,
                           .path = 1,
                           .gain_left = static_cast<float>(gain * (1 - pan)),
                           .gain_right = static_cast<float>(gain * (1 + pan))},
                          capture_time});
  }
  emissions.push_back({time, listener.id, NodeId{1}, 1, 1, sequence, std::nullopt, time});
  if (mix.frames.empty()) return;
  emissions.back().mix_time = time;
  mixes.push_back(std::move(mix));
}

PlayedMix& SyntheticRun::GetMix(Duration capture_time) {
  const auto mix = std::ranges::find_if(mixes, [&](const PlayedMix& candidate) {
    return candidate.listener_id == kListener && candidate.mix_time == capture_time + kMixAge;
  });
  LOCALEMIX_CHECK(mix != mixes.end());
  return *mix;
}

void SyntheticRun::RemoveFrames(Interval capture_times, PlayerId speaker_id) {
  for (PlayedMix& mix : mixes) {
    if (mix.listener_id != kListener) continue;
    std::erase_if(mix.frames, [&](const MixedFrame& frame) {
      return frame.entry.speaker_id == speaker_id && capture_times.Contains(frame.capture_time);
    });
  }
}

void SyntheticRun::RemoveEmissions(Interval send_times, PlayerId listener_id) {
  std::erase_if(emissions, [&](const SentEmission& emission) {
    return emission.listener_id == listener_id && send_times.Contains(emission.send_time);
  });
  std::erase_if(mixes, [&](const PlayedMix& mix) {
    return mix.listener_id == listener_id && send_times.Contains(mix.mix_time);
  });
}

void SyntheticRun::MoveLease(Duration time, uint32_t mixer_id, PlayerId listener_id) {
  for (SentEmission& emission : emissions) {
    if (emission.listener_id != listener_id || emission.send_time < time) continue;
    emission.mixer_id = NodeId{mixer_id};
    ++emission.fencing_token;
  }
  for (PlayedMix& mix : mixes) {
    if (mix.listener_id == listener_id && mix.mix_time >= time) ++mix.fencing_token;
  }
}

void SyntheticRun::SetDelay(Duration delay, Duration start, PlayerId listener_id) {
  for (PlayedMix& mix : mixes) {
    const Duration capture_time = mix.mix_time - kMixAge;
    if (mix.listener_id == listener_id && capture_time >= start)
      mix.play_time = capture_time + delay - kLookAhead;
  }
}

Notice& SyntheticRun::AddNotice(NoticeReason reason, Interval capture_times,
                                std::optional<PlayerId> speaker_id) {
  notices.push_back({capture_times.end + 100ms,
                     kListener,
                     capture_times.start,
                     capture_times.end,
                     {.reason = reason, .speaker_id = speaker_id}});
  return notices.back().notice;
}

void SyntheticRun::FireFault(Duration time, FaultAction action, uint32_t node_id) {
  evidence.faults.push_back({time, action, NodeId{node_id}});
}

RunReport SyntheticRun::JudgeEvidence() {
  evidence.shard_results.clear();
  for (size_t shard_index = 0; shard_index < spool_paths.size(); ++shard_index) {
    CheckerShard shard(setup, spool_paths[shard_index]);
    const auto feed_shard = [&](const auto& elements, auto id_member) {
      for (const auto& element : elements) {
        if (ToInteger(element.*id_member) % 2 == shard_index) shard.AddEvidence(element);
      }
    };
    feed_shard(frames, &CapturedFrame::speaker_id);
    feed_shard(dropped_uplinks, &DroppedUplink::player_id);
    feed_shard(emissions, &SentEmission::listener_id);
    feed_shard(mixes, &PlayedMix::listener_id);
    feed_shard(dropped_mixes, &DroppedMix::listener_id);
    feed_shard(notices, &ReceivedNotice::listener_id);
    feed_shard(sent_channel_frames, &SentChannelFrame::listener_id);
    feed_shard(played_channel_frames, &PlayedChannelFrame::listener_id);
    feed_shard(channel_notices, &ReceivedChannelNotice::listener_id);
    feed_shard(owner_samples, &OwnerSample::listener_id);
    feed_shard(failover_grants, &FailoverGrant::listener_id);
    feed_shard(join_refusals, &JoinRefusal::player_id);
    feed_shard(served_epochs, &ServedEpoch::mixer_id);
    feed_shard(planned_uplinks, &PlannedUplinks::player_id);
    feed_shard(releases, &SentRelease::player_id);
    evidence.shard_results.push_back(shard.FinishShard().value());
  }
  return JudgeRun(setup, evidence, 2).value();
}

SyntheticRun::Clauses SyntheticRun::ListClauses(const RunReport& report) {
  Clauses clauses;
  for (const RunReport& details : report.at("violation_details")) {
    clauses[details.at("violation").get<std::string>() + "/" +
            details.at("clause").get<std::string>()] = details.at("count");
  }
  return clauses;
}

}  // namespace localemix
