#pragma once

#include "bots/bot_microphone.h"
#include "bots/mix_auditor.h"
#include "bots/uplink_monitor.h"
#include "client/client.h"
#include "sdk/playout_timeline.h"
#include "testbed/delay_queue.h"
#include "workload/frame_schedule.h"
#include "workload/periodic_time.h"
#include "workload/trace_lookup.h"

namespace localemix {

// One session of one player.
struct BotScript {
  const TracePlayer* player = nullptr;
  TraceSession session;
  Duration start_time{};     // Precedes `session.join_time` if that is 0.
  bool is_replaced = false;  // At the leave time a second device logs in, and this one stays on.
};

// Plays a BotScript through a real Client, on its own clock and behind its own access link. All
// times are on the trace's clock, and those of steps never decrease.
class Bot : private DatagramSink, private ClientObserver {
 public:
  // Construct it at `script.start_time`.
  Bot(BotContext& context, BotIndex index, const BotScript& script);

  // Records a mixer's datagram with its send time, and returns the delay of each copy that arrives.
  BoundedVector<Duration, 2> TransmitDownlink(const LinkDatagram& sent);
  // Does the work that is due at `time`, at which `arrival`, unless null, reaches the client.
  void RunStep(Duration time, const LinkDatagram* arrival);
  // Disconnects without sending, so that the client reports the time that awaits its certificate.
  void EndRun();
  void PrefetchState() const {
    auditor_.PrefetchState();
    uplink_monitor_.PrefetchState();
    if (client_) client_->PrefetchState();
  }

  // When RunStep is next needed. kNever once the bot can be destroyed.
  Duration GetNextStepTime() const { return next_step_time_; }
  // kNoNode while the bot has no lease holder.
  NodeId GetMixerId() const;

 private:
  // The uniform motion from `pose` until the next waypoint.
  struct PathSegment {
    Duration start_time{};
    Duration end_time = -kNever;
    Pose pose;
  };

  enum class JoinState : uint8_t { kJoining, kRefused, kAdmitted };

  void RunClient(const LinkDatagram* arrival);
  void UpdatePose();
  void StartSegment();
  void ToggleMute();
  void ScheduleRoleChange(Duration after_time);
  // Returns the range for the frame of `capture_time`.
  float SetVoiceTargets(Duration capture_time);
  void TapRefusal(ByteView hello_reply);
  void RecordRefusal();
  void SendVoiceFrame();
  void TrackCopy(EndpointId mixer, ByteView datagram, bool is_dropped);
  ClientPacketKind ClassifyUplink(EndpointId mixer, const PacketHeader& header) const;
  void RecordOpenFrame();
  void SampleStatus();
  void ScheduleFrame(Duration earliest_capture_time);
  void ScheduleTeleport(size_t first_waypoint_index);
  bool HasLeft() const { return time_ >= script_.session.leave_time; }

  void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override;
  void PlayMix(const ScheduledMix& mix) override;
  void OnStateChange(ConnectionState state, DisconnectReason reason) override;
  void OnFailover(NodeId failed_mixer_id) override;
  void OnNotice(const Notice& notice) override;
  bool NeedsAllCrowdSpeakers() const override;
  void PlayChannelFrame(const ScheduledChannelFrame& frame) override;
  void OnChannelNotice(const ChannelNotice& notice) override;
  // Converts a notice's capture times to the trace's clock. The result may be empty.
  Interval ToNoticeInterval(TimePoint start, TimePoint end) const;

  BotContext& context_;
  BotIndex index_;
  BotScript script_;
  size_t city_index_;
  Link access_link_;
  FrameSchedule schedule_;
  PeriodicHold link_stall_;
  std::unique_ptr<BotMicrophone> microphone_;  // Apart, so that a silent bot does not prefetch it.
  PlayoutTimeline playout_;
  Random random_;
  Random downlink_random_;  // Separate, so that no draw depends on when a datagram is tapped.
  MixAuditor auditor_;
  UplinkMonitor uplink_monitor_;

  Duration time_;
  TimePoint local_time_;
  PathSegment segment_;
  Duration next_step_time_;
  bool has_run_ended_ = false;
  Duration next_sample_time_;
  Duration next_frame_time_ = kNever;  // When its last capture block ends.
  Duration last_frame_time_ = -kNever;
  Duration next_teleport_time_ = kNever;
  Duration next_mute_time_ = kNever;  // The start or the end of the player's MuteInterval.
  Duration next_role_time_ = kNever;
  size_t next_teleport_index_ = 0;
  uint32_t teleport_id_ = 0;
  uint32_t next_sequence_ = 0;
  // The newest frame while the client may still repeat it, and the mixers that lack it.
  std::optional<CapturedFrame> open_frame_;
  std::vector<EndpointId> dropped_copies_;
  bool is_sending_frame_ = false;
  JoinState join_state_ = JoinState::kJoining;
  std::optional<JoinRefusal> refusal_;  // The newest that is not recorded.
  std::optional<Client> client_;        // Absent after the disconnect.
};

}  // namespace localemix
