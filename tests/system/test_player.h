#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/client.h"
#include "protocol/packet_tap.h"
#include "tests/support/virtual_network.h"

namespace localemix {

struct HeardFrame {
  uint32_t sequence = 0;
  Duration play_time{};  // In the network's elapsed time.
  float gain = 0;
};

struct HeardChannelFrame {
  uint32_t sequence = 0;
  Duration play_time{};  // In the network's elapsed time.
  ChannelId channel_id{};
};

// A real Client that moves, talks in tagged frames, and records what it plays. It fails the test
// if a frame is played twice or out of order, or if two mixers emit at once.
class TestPlayer : public Node, private ClientObserver, private DatagramSink {
 public:
  TestPlayer(VirtualNetwork& network, const Address& address, VirtualClock clock,
             const ClientConfig& config);

  void ReceiveDatagram(TimePoint arrival, const Address& source, ByteView datagram) override;
  TimePoint Poll(TimePoint now) override;
  // Call when a mixer sends `datagram` to this player.
  void ObserveDatagram(ByteView datagram);
  void ChangeAddress(const Address& address);
  // Sends the last `frame_count` frames at once, like a microphone block.
  void SendBlock(int frame_count);

  Client& GetClient() { return client_; }
  PlayerId GetId() const { return state.player_id; }
  const Address& GetAddress() const { return address_; }
  TimePoint GetTime() const { return network_.GetLocalTime(address_); }
  // From now on, whereas a change of `pose.velocity` applies from the previous poll.
  void SetVelocity(Vector3 velocity);
  NodeId GetMixerId() const { return client_.GetStatus().mixer_id; }
  Duration GetLastEmissionTime() const { return last_emission_time_; }

  size_t CountHeardFrames(const TestPlayer& speaker) { return heard[speaker.GetId()].size(); }
  size_t CountMissedFrames(const TestPlayer& speaker) {
    return speaker.capture_times.size() - CountHeardFrames(speaker);
  }
  // Mouth to ear, of the last frame heard.
  Duration GetLastDelay(const TestPlayer& speaker) const;

  PlayerState state;
  Pose pose;                                 // Advances by its velocity.
  std::optional<uint32_t> pose_teleport_id;  // The tag of `pose`.
  bool is_setting_pose = true;
  bool is_talking = false;
  float voice_range = kMaxVoiceRange;
  uint32_t next_sequence = 0;

  std::map<uint32_t, Duration> capture_times;  // Of the frames spoken, by sequence.
  std::map<PlayerId, std::vector<HeardFrame>> heard;
  std::vector<Notice> notices;
  std::map<PlayerId, std::vector<HeardChannelFrame>> channel_frames;
  std::vector<ChannelNotice> channel_notices;
  std::set<PlayerId> sent_channel_speakers;  // In a mixer's packet, whether or not it was played.
  std::set<PlayerId> revealed_players;       // Named by any event.
  std::set<PlayerId> over_budget_speakers;
  DisconnectReason reason = DisconnectReason::kNone;
  int clamp_count = 0;

 private:
  void AdvancePose(TimePoint now);
  void CheckEmitter(uint32_t fencing_token, NodeId mixer_id);
  using MixKey = std::pair<uint32_t, uint32_t>;

  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  void PlayMix(const ScheduledMix& mix) override;
  void PlayChannelFrame(const ScheduledChannelFrame& frame) override;
  void OnChannelNotice(const ChannelNotice& notice) override { channel_notices.push_back(notice); }
  void OnStateChange(ConnectionState /*state*/, DisconnectReason new_reason) override {
    reason = new_reason;
  }
  void OnNotice(const Notice& notice) override;
  void OnOverBudgetCleared(PlayerId speaker_id) override { over_budget_speakers.erase(speaker_id); }
  void OnSpeakerLevel(PlayerId speaker_id, uint8_t /*level*/, Duration /*delay*/) override {
    revealed_players.insert(speaker_id);
  }
  void OnPositionClamped(Vector3 /*position*/) override { ++clamp_count; }

  VirtualNetwork& network_;
  Address address_;
  VirtualClock clock_;
  TimePoint pose_time_;
  TimePoint frame_end_time_;
  Client client_;
  PacketTap tap_;
  std::map<MixKey, std::vector<ManifestEntry>> manifests_;
  std::pair<uint32_t, NodeId> emitter_;  // The highest token so far, and its mixer.
  Duration last_emission_time_{};
};

}  // namespace localemix
