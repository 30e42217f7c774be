#include "tests/mixing/engine_harness.h"

#include <gtest/gtest.h>

#include <numeric>

#include "codec/segment.h"
#include "codec/tagged_codec.h"

namespace localemix {
namespace {

constexpr size_t kMaxCoreCount = 4;
constexpr Duration kStep = 500us;
constexpr Duration kPosePeriod = 10ms;

}  // namespace

VerifiedPose Player::GetPose(TimePoint time) const {
  const float seconds = ToSeconds(time - kStartTime);
  return {instance,
          {pose.position + pose.velocity * seconds, pose.velocity, pose.yaw + yaw_rate * seconds},
          time,
          max_speed};
}

TimePoint Player::GetCaptureTime(uint32_t frame_index) const {
  return kStartTime + phase + frame_index * frame_period;
}

std::vector<int> Player::ListHeardFrames(const Player& speaker) {
  std::vector<int> indices;
  for (const PlayedFrame& frame : recording.frames[speaker.id]) {
    indices.push_back(SubtractSequences(frame.sequence, speaker.first_sequence));
  }
  return indices;
}

std::vector<Duration> Player::ListDelays(const Player& speaker) {
  std::vector<Duration> delays;
  for (const PlayedFrame& frame : recording.frames[speaker.id]) {
    delays.push_back(frame.mix_start -
                     speaker.GetCaptureTime(frame.sequence - speaker.first_sequence));
  }
  return delays;
}

std::vector<int> Player::ListUnexplainedFrames(const Player& speaker, int count) {
  const std::vector<int> heard = ListHeardFrames(speaker);
  std::vector<int> indices = MakeRange(0, count);
  std::erase_if(indices, [&](int index) {
    const TimePoint time = speaker.GetCaptureTime(index);
    const auto covers_frame = [&](const Notice& notice) {
      return notice.speaker_id.value_or(speaker.id) == speaker.id && notice.start <= time &&
             time <= notice.end;
    };
    return !speaker.released_frames.contains(index) ||
           std::binary_search(heard.begin(), heard.end(), index) ||
           std::any_of(recording.notices.begin(), recording.notices.end(), covers_frame);
  });
  return indices;
}

EngineHarness::Host::Host(EngineHarness& harness, Duration extra_delay, ShardIndex core)
    : harness(harness),
      extra_delay(extra_delay),
      core(core),
      engine(harness.config_, *this, harness.mixers_.back(), core) {}

void EngineHarness::Host::EmitMix(ListenerIndex listener, const RenderedMix& rendered) {
  const auto& [mix, mixed_samples, manifest, oldest_capture_time, oldest_position_time,
               range_expiry] = rendered;
  std::array<uint8_t, kMaxMixPayloadSize> buffer{};
  const ByteView payload =
      encoders[listener].EncodeMix(engine.GetEncoding(), mixed_samples, buffer);
  ListenerRecording& recording = harness.players_[listener].recording;
  const TimePoint start = harness.now_ - mix.lag;
  if (imported_listeners.erase(listener) > 0 && !recording.mixes.empty()) {
    EXPECT_GT(start, timeline_ends[listener] - recording.mixes.back().slot_count * kSlotDuration);
  } else {
    // A mix replaces whole parts of its predecessor, but not the first.
    const Duration overlap = std::max(timeline_ends[listener] - start, 0us);
    EXPECT_EQ(overlap % kPartDuration, 0us);
    if (!recording.mixes.empty()) {
      EXPECT_LT(overlap, recording.mixes.back().slot_count * kSlotDuration);
    }
    EXPECT_EQ(mix.starts_spurt, start > timeline_ends[listener]);
  }
  timeline_ends[listener] = start + mix.slot_count * kSlotDuration;
  Player& player = harness.players_[listener];
  player.is_last_mix_withheld = player.misses_deadlines;
  if (player.misses_deadlines) return;

  if (recording.decoder) {
    std::vector<float> samples(2 * kSlotSamples * mix.slot_count);
    EXPECT_EQ(recording.decoder->Decode(payload, samples).size(), samples.size());
    recording.samples.insert(recording.samples.end(), samples.begin(), samples.end());
  } else {
    EXPECT_TRUE(VerifyTaggedMix(payload, mix.slot_count, manifest));
  }
  for (const ManifestEntry& entry : manifest) {
    if (entry.blend != 0) ++recording.blended_segment_count;
    std::vector<PlayedFrame>& frames = recording.frames[entry.speaker_id];
    if (!frames.empty() && frames.back().sequence == entry.sequence) {
      EXPECT_GT(entry.part_index, std::exchange(frames.back().last_part_index, entry.part_index));
    }
    if (entry.part_index != 0) continue;
    EXPECT_TRUE(frames.empty() || SubtractSequences(entry.sequence, frames.back().sequence) > 0);
    frames.push_back({entry.sequence, start, entry.gain_left, entry.gain_right});
  }
  recording.mixes.push_back(mix);
  if (mix.refusal) {
    recording.notices.push_back(
        {.reason = NoticeReason::kRefusedForLoad,
         .start = start - FromCompactDelay(mix.refusal->oldest_age) - kSlotDuration,
         .end = start - FromCompactDelay(mix.refusal->newest_age) + kSlotDuration,
         .beyond_distance = mix.refusal->hearing_radius});
  }
}

bool EngineHarness::Host::ConfirmLastMix(ListenerIndex listener) {
  return !harness.players_[listener].is_last_mix_withheld;
}

void EngineHarness::Host::EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) {
  if (harness.players_[listener].misses_deadlines) update.changes.clear();
  harness.players_[listener].recording.crowd_updates.push_back(update);
}

void EngineHarness::Host::ReportOmission(ListenerIndex listener, TimeInterval captures,
                                         NoticeReason reason) {
  harness.players_[listener].recording.notices.push_back({reason, captures.start, captures.end});
}

void EngineHarness::Host::ReportRelease(PlayerId speaker_id, StreamId /*stream_id*/,
                                        uint32_t sequence) {
  if (ToInteger(speaker_id) >= harness.players_.size()) return;
  Player& speaker = harness.players_[ToInteger(speaker_id)];
  speaker.released_frames.insert(SubtractSequences(sequence, speaker.first_sequence));
}

EngineHarness::EngineHarness(const MixEngineConfig& config) : config_(config) { AddEngine({}); }

MixEngine& EngineHarness::AddEngine(Duration extra_delay) {
  mixers_.emplace_back(kMaxCoreCount);
  return hosts_.emplace_back(*this, extra_delay, 0).engine;
}

MixEngine& EngineHarness::AddCore() {
  const ShardIndex core = hosts_.back().core + 1;
  mixers_.back().GetActiveCores() |= ToShardMask(core);
  return hosts_.emplace_back(*this, hosts_.back().extra_delay, core).engine;
}

Player& EngineHarness::AddSpeaker(Vector3 position) {
  players_.push_back({.id = PlayerId{players_.size()}, .pose = {position}, .is_talking = true});
  return players_.back();
}

Player& EngineHarness::AddListener(Vector3 position, ListenerSettings settings) {
  Player& player = AddSpeaker(position);
  player.is_talking = false;
  player.reports_pose = true;
  if (config_.codec == Codec::kOpus) player.recording.decoder.emplace(2);
  for (Host& host : hosts_) {
    host.timeline_ends.resize(players_.size(), kDistantPast);
    host.encoders.resize(players_.size());
  }
  SetSettings(player, std::move(settings));
  GetEngine().StartMixing(now_, player.GetIndex(), {}, {});
  return player;
}

void EngineHarness::SetSettings(const Player& listener, ListenerSettings settings) {
  settings.player_id = listener.id;
  settings.is_audited = true;
  if (settings.site_delays.delays.empty())
    settings.site_delays.delays = {ToCompactDelay(30ms), ToCompactDelay(5ms)};
  for (Host& host : hosts_) host.engine.SetListener(listener.GetIndex(), settings);
}

void EngineHarness::TransferListener(const Player& listener, size_t source_index,
                                     size_t target_index, Duration transit_time) {
  const ListenerIndex index = listener.GetIndex();
  Host& source = hosts_[source_index];
  Host& target = hosts_[target_index];
  const auto transfer = source.engine.ExportListener(now_, index);
  source.engine.SetListener(index, {});  // RunFor gives every engine its poses.
  RunFor(transit_time);
  target.engine.ImportListener(index, *transfer, 400ms);
  target.engine.SetListenerPose(index, listener.GetPose(now_), listener.ear_offset);
  target.encoders[index] = std::move(source.encoders[index]);
  target.timeline_ends[index] = source.timeline_ends[index];
  target.imported_listeners.insert(index);
}

void EngineHarness::RunFor(Duration duration, bool is_stalled) {
  for (const TimePoint end = now_ + duration; now_ < end;) {
    now_ += kStep;
    for (Player& player : players_) {
      while (player.GetCaptureTime(player.frame_count) + kFrameDuration <= now_) {
        SendFrame(player, player.frame_count++);
      }
      if (!player.reports_pose || (now_ - kStartTime) % kPosePeriod != Duration{}) continue;
      for (Host& host : hosts_)
        host.engine.SetListenerPose(player.GetIndex(), player.GetPose(now_), player.ear_offset);
    }
    while (!packets_.empty() && packets_.begin()->first <= now_) {
      auto& [arrival, packet] = *packets_.begin();
      packet.frame.payload = packet.payload;
      packet.host->engine.InsertFrame(arrival, packet.frame);
      packets_.erase(packets_.begin());
    }
    if (is_stalled) continue;
    for (size_t index = 0; index < hosts_.size(); ++index) {
      while (index != stalled_index_ && hosts_[index].engine.Poll(now_) <= now_) continue;
    }
  }
}

void EngineHarness::Drain() {
  for (Player& player : players_) player.is_talking = false;
  while (!packets_.empty()) RunFor(kFrameDuration);
  RunFor(300ms);
}

void EngineHarness::SendFrame(Player& player, int frame_index) {
  player.spurt_length = player.is_talking ? player.spurt_length + 1 : 0;
  const TimePoint send_time = player.GetCaptureTime(frame_index) + kFrameDuration;
  if (player.is_talking) player.speech_time = send_time;
  // The client library paces the frames of a microphone block, which lasts up to 1 s.
  if (player.confirmation_delay && send_time <= player.speech_time + 1s + kMaxFrameWait) {
    for (Host& host : hosts_) {
      if (host.core != 0) continue;
      const TimePoint arrival = send_time + *player.confirmation_delay + host.extra_delay;
      packets_.emplace(arrival, Packet{&host,
                                       {.speaker_id = player.id,
                                        .capture_time = arrival,
                                        .pose = player.GetPose(send_time),
                                        .path = {SiteId{}},
                                        .confirmed_sites = kAllSites}});
    }
  }
  if (!player.is_talking) return;
  VoiceFrame frame{.speaker_id = player.id,
                   .sequence = player.first_sequence + frame_index,
                   .spurt_index = static_cast<uint8_t>(std::min(player.spurt_length - 1, 255)),
                   .is_performer = player.is_performer,
                   .capture_time = player.GetCaptureTime(frame_index),
                   .pose = player.GetPose(send_time),
                   .best_delays = {{ToCompactDelay(10ms), ToCompactDelay(20ms)}},
                   .blocked = player.blocked,
                   .reach = player.reach};
  const TaggedFrame tag = MakeTaggedFrame(player.id, frame.sequence);
  std::array<uint8_t, kMaxVoicePayloadSize> buffer{};
  frame.payload = tag;
  if (config_.codec == Codec::kOpus) {
    if (!player.encoder) player.encoder.emplace(EncoderSettings{.complexity = 0});
    frame.payload = player.encoder->Encode(player.tone.MakeFrame(frame_index), buffer);
  }
  if (player.corrupt_frame) player.corrupt_frame(frame);
  for (const Duration delay : player.get_delays(frame_index)) {
    for (Host& host : hosts_) {
      if (host.core != 0) continue;
      packets_.emplace(send_time + delay + host.extra_delay,
                       Packet{&host, frame, {frame.payload.begin(), frame.payload.end()}});
    }
  }
}

std::vector<int> MakeRange(int first, int end) {
  std::vector<int> values(end - first);
  std::iota(values.begin(), values.end(), first);
  return values;
}

}  // namespace localemix
