#include "tests/system/test_player.h"

#include <gtest/gtest.h>

#include "base/serialization.h"
#include "codec/tagged_codec.h"

namespace localemix {
namespace {

TimePoint RegisterNode(VirtualNetwork& network, const Address& address, Node& node,
                       VirtualClock clock) {
  network.AddNode(address, node, clock);
  return network.GetLocalTime(address);
}

}  // namespace

TestPlayer::TestPlayer(VirtualNetwork& network, const Address& address, VirtualClock clock,
                       const ClientConfig& config)
    : state(*ReadPlayerState(config.token.signed_state)),
      pose{state.position},
      network_(network),
      address_(address),
      clock_(clock),
      pose_time_(RegisterNode(network, address, *this, clock)),
      frame_end_time_(pose_time_ + Duration{HashInteger(config.seed) % kFrameDuration.count()}),
      client_(pose_time_, config, *this, *this),
      tap_(*config.cipher, config.token.session_key) {}

void TestPlayer::ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) {
  client_.ReceiveDatagram(arrival, source, datagram);
}

void TestPlayer::AdvancePose(TimePoint now) {
  pose.position = pose.position + pose.velocity * ToSeconds(now - std::exchange(pose_time_, now));
}

void TestPlayer::SetVelocity(Vector3 velocity) {
  AdvancePose(GetTime());
  pose.velocity = velocity;
}

TimePoint TestPlayer::Poll(TimePoint now) {
  AdvancePose(now);
  if (is_setting_pose) {
    EXPECT_TRUE(client_.SetPose(now, pose, pose_teleport_id));
  }
  for (; frame_end_time_ <= now; frame_end_time_ += kFrameDuration, ++next_sequence) {
    if (!is_talking) continue;
    const TimePoint capture_time = frame_end_time_ - kFrameDuration;
    capture_times[next_sequence] = network_.GetElapsedTime() - (now - capture_time);
    client_.SendVoiceFrame(now, capture_time, next_sequence,
                           MakeTaggedFrame(GetId(), next_sequence), voice_range);
  }
  return std::min(frame_end_time_, client_.Poll(now));
}

void TestPlayer::CheckEmitter(uint32_t fencing_token, NodeId mixer_id) {
  if (fencing_token > emitter_.first) emitter_ = {fencing_token, mixer_id};
  EXPECT_EQ(std::pair(fencing_token, mixer_id), emitter_) << "two emitters";
}

void TestPlayer::ObserveDatagram(ByteView datagram) {
  DatagramBuffer buffer;
  const std::optional<TappedPacket> packet = tap_.DecodeDatagram(datagram, buffer);
  if (const auto* body = packet ? std::get_if<ChannelPacket>(&packet->body) : nullptr) {
    CheckEmitter(body->fencing_token, packet->mixer_id);
    for (const ChannelFrame& frame : body->frames) sent_channel_speakers.insert(frame.speaker_id);
  }
  const auto* downlink = packet ? std::get_if<Downlink>(&packet->body) : nullptr;
  if (downlink == nullptr || !downlink->emission) return;
  const Emission& emission = *downlink->emission;
  CheckEmitter(emission.fencing_token, packet->mixer_id);
  last_emission_time_ = network_.GetElapsedTime();
  if (!emission.manifest) return;
  Reader reader(emission.manifest->entries);
  for (ManifestEntry entry; reader.Read(entry);) {
    if (entry.part_index == 0)
      manifests_[{emission.fencing_token, emission.mix_sequence}].push_back(entry);
  }
}

void TestPlayer::ChangeAddress(const Address& address) {
  network_.RemoveNode(std::exchange(address_, address));
  network_.AddNode(address_, *this, clock_);
}

void TestPlayer::SendBlock(int frame_count) {
  for (int count = frame_count; count > 0; --count) {
    const uint32_t sequence = next_sequence - count;
    const Duration age = count * kFrameDuration;
    capture_times[sequence] = network_.GetElapsedTime() - age;
    client_.SendVoiceFrame(GetTime(), GetTime() - age, sequence, MakeTaggedFrame(GetId(), sequence),
                           voice_range);
  }
}

Duration TestPlayer::GetLastDelay(const TestPlayer& speaker) const {
  const HeardFrame& frame = heard.at(speaker.GetId()).back();
  return frame.play_time + 2 * kCodecLookAhead - speaker.capture_times.at(frame.sequence);
}

void TestPlayer::SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) {
  network_.GetSink(address_).SendBefore(destination, datagram, deadline);
}

void TestPlayer::PlayMix(const ScheduledMix& mix) {
  EXPECT_GE(mix.play_time, GetTime());
  for (const ManifestEntry& entry : manifests_[{mix.fencing_token, mix.mix_sequence}]) {
    std::vector<HeardFrame>& frames = heard[entry.speaker_id];
    EXPECT_TRUE(frames.empty() || SubtractSequences(entry.sequence, frames.back().sequence) > 0)
        << "frame " << entry.sequence << " is repeated or out of order";
    frames.push_back({entry.sequence, network_.GetElapsedTime() + (mix.play_time - GetTime()),
                      std::hypot(entry.gain_left, entry.gain_right)});
  }
}

void TestPlayer::PlayChannelFrame(const ScheduledChannelFrame& frame) {
  EXPECT_GE(frame.play_time, GetTime());
  EXPECT_TRUE(std::ranges::equal(frame.payload, MakeTaggedFrame(frame.speaker_id, frame.sequence)));
  const Duration play_time = network_.GetElapsedTime() + (frame.play_time - GetTime());
  std::vector<HeardChannelFrame>& frames = channel_frames[frame.speaker_id];
  EXPECT_TRUE(frames.empty() || (SubtractSequences(frame.sequence, frames.back().sequence) > 0 &&
                                 play_time > frames.back().play_time))
      << "channel frame " << frame.sequence << " is repeated or out of order";
  frames.push_back({frame.sequence, play_time, frame.channel_id});
}

void TestPlayer::OnNotice(const Notice& notice) {
  notices.push_back(notice);
  if (notice.speaker_id) revealed_players.insert(*notice.speaker_id);
  if (notice.reason == NoticeReason::kOverBudget) over_budget_speakers.insert(*notice.speaker_id);
}

}  // namespace localemix
