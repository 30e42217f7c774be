#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "mixing/mix_encoder.h"
#include "speakers/shard_exchange.h"
#include "tests/codec/tone.h"

namespace localemix {

inline constexpr TimePoint kStartTime{1000s};

struct PlayedFrame {
  uint32_t sequence = 0;
  TimePoint mix_start{};
  float gain_left = 0;
  float gain_right = 0;
  uint8_t last_part_index = 0;  // Where the latest of its segments starts.
};

// Everything that one listener has received.
struct ListenerRecording {
  std::map<PlayerId, std::vector<PlayedFrame>> frames;
  std::vector<Mix> mixes;  // Without their payloads.
  std::vector<CrowdUpdate> crowd_updates;
  std::vector<Notice> notices;  // One for each omission and refusal.
  size_t blended_segment_count = 0;
  std::vector<float> samples;  // With Opus: the decoded stereo mixes at 48 kHz.
  std::optional<AudioDecoder> decoder;
};

// A player's script. Its ListenerIndex equals its ID.
struct Player {
  PlayerId id{};
  InstanceId instance{};
  Pose pose;  // At kStartTime. It moves at its velocity.
  float yaw_rate = 0;
  float max_speed = 10;
  bool reports_pose = false;
  bool is_talking = false;
  bool is_performer = false;
  bool misses_deadlines = false;  // Its mixes are withheld.
  uint32_t first_sequence = 0;
  Duration phase{};
  Duration frame_period = kFrameDuration;
  decltype(VoiceFrame::blocked) blocked;
  VoiceReach reach;
  Vector3 ear_offset;
  Tone tone;
  // The network delay of each copy of a frame.
  std::function<std::vector<Duration>(int frame_index)> get_delays = [](int) {
    return std::vector<Duration>{10ms};
  };
  std::function<void(VoiceFrame&)> corrupt_frame;
  // If set, it confirms its pose with this network delay, during and after its speech.
  std::optional<Duration> confirmation_delay;

  int frame_count = 0;
  int spurt_length = 0;
  TimePoint speech_time = kDistantPast;  // When its last frame was sent.
  bool is_last_mix_withheld = false;
  std::optional<AudioEncoder> encoder;
  ListenerRecording recording;
  std::set<int> released_frames;  // The indices of those that any engine has reported as released.

  ListenerIndex GetIndex() const { return ToInteger(id); }
  VerifiedPose GetPose(TimePoint time) const;
  TimePoint GetCaptureTime(uint32_t frame_index) const;
  // The indices of the frames of `speaker` that have started in this player's mixes.
  std::vector<int> ListHeardFrames(const Player& speaker);
  // From the capture of each of those frames until the start of its mix.
  std::vector<Duration> ListDelays(const Player& speaker);
  // Those of the first `count` frames that were released, and neither heard nor covered by a
  // notice.
  std::vector<int> ListUnexplainedFrames(const Player& speaker, int count);
};

// Drives engines in virtual time. It fails the test if a mix does not match its manifest, starts
// before the second part of the engine's previous one, or starts a frame twice or out of order.
class EngineHarness {
 public:
  explicit EngineHarness(const MixEngineConfig& config = {.codec = Codec::kTagged});

  // Adds another mixer. Every mixer gets every frame, and the first has an `extra_delay` of 0.
  MixEngine& AddEngine(Duration extra_delay);
  // Adds a core to the last mixer. Frames arrive at its first core.
  MixEngine& AddCore();
  MixEngine& GetEngine() { return hosts_.front().engine; }

  Player& AddSpeaker(Vector3 position);
  // Every engine knows the listener, and the first mixes it.
  Player& AddListener(Vector3 position = {}, ListenerSettings settings = {});
  void SetSettings(const Player& listener, ListenerSettings settings);

  // Moves the listener and its encoder between the engines with these indices, in `transit_time`.
  void TransferListener(const Player& listener, size_t source_index, size_t target_index,
                        Duration transit_time);

  // Engines are not polled while `is_stalled`.
  void RunFor(Duration duration, bool is_stalled = false);
  // Until the next call, RunFor does not poll the engine with `index`.
  void SetStalledEngine(std::optional<size_t> index) { stalled_index_ = index; }
  // Silences every speaker, and runs until all frames are played.
  void Drain();
  TimePoint GetTime() const { return now_; }

 private:
  struct Host : MixOutput {
    Host(EngineHarness& harness, Duration extra_delay, ShardIndex core);
    void EmitMix(ListenerIndex listener, const RenderedMix& rendered) override;
    bool ConfirmLastMix(ListenerIndex listener) override;
    void EmitCrowdUpdate(ListenerIndex listener, CrowdUpdate& update) override;
    void ReportOmission(ListenerIndex listener, TimeInterval captures,
                        NoticeReason reason) override;
    void ReportRelease(PlayerId speaker_id, StreamId stream_id, uint32_t sequence) override;

    EngineHarness& harness;
    Duration extra_delay;
    ShardIndex core;
    MixEngine engine;
    std::vector<TimePoint> timeline_ends;
    std::vector<MixEncoder> encoders;
    std::set<ListenerIndex> imported_listeners;  // Their next mix may overlap the previous one.
  };
  struct Packet {
    Host* host = nullptr;
    VoiceFrame frame;
    Bytes payload;
  };

  void SendFrame(Player& player, int frame_index);

  MixEngineConfig config_;
  TimePoint now_ = kStartTime;
  std::optional<size_t> stalled_index_;
  std::deque<Player> players_;
  std::deque<ShardExchange> mixers_;
  std::deque<Host> hosts_;
  std::multimap<TimePoint, Packet> packets_;
};

// Returns `first`, `first + 1`, ..., `end - 1`.
std::vector<int> MakeRange(int first, int end);

inline auto MakeConstantDelay(Duration delay) {
  return [delay](int) { return std::vector{delay}; };
}

}  // namespace localemix
