#pragma once

#include "channels/channel_router.h"
#include "mixer/control/admission.h"
#include "mixer/control/capacity_manager.h"
#include "mixer/control/drain_coordinator.h"
#include "mixer/control/join_redirector.h"
#include "mixer/control/load_reporter.h"
#include "mixer/control/quality_recorder.h"
#include "mixer/control/recording_buffer.h"
#include "mixer/control/voice_dispatcher.h"

namespace localemix {

// What a core lends to the control while it runs it.
struct ControlPort {
  CoreIndex core = 0;
  DatagramSink& sink;
  PeerOutbox outbox;
};

// The state that the cores of a mixer have in common: peer links, map, logins, subscriptions and
// capacity. It has no thread. A core that has posted requests runs it, unless another core does so
// already. Decryption, encryption and system calls happen outside of its lock.
class MixerControl {
 public:
  // `sink` is never used: packets leave through the port of the core that runs the control.
  MixerControl(const MixerConfig& config, CoreExchange& exchange, DatagramSink& sink,
               EpochStore& epoch_store, std::unique_ptr<CorePolicy> policy);

  // These four are thread-safe, and never wait.
  void PrepareDatagram(ReceivedDatagram& datagram) const;
  // Handles the posted requests and tasks, and posts the resulting events.
  void ProcessInput(TimePoint now, ControlPort& port);
  // Does the same, and sends the packets to peers. Returns when the caller must next call it.
  // Leaves the caller's epoch pinned in the EpochFence.
  TimePoint SendOutput(TimePoint now, ControlPort& port);
  void PostTask(std::function<void()> task) { tasks_.Push(std::move(task)); }

  // The rest are as in Mixer.
  void SetHostSpeed(double speed) { capacity_.SetHostSpeed(speed); }
  void SetKeys(const KeyRing& token_keys, const KeyRing& peer_keys);
  void StartDrain();
  MixerStatus GetStatus() const;
  const LocaleMap& GetMap() const { return follower_.GetMap(); }

 private:
  bool TryLock() { return !is_locked_ && !is_locked_.exchange(true); }
  // Posts the events, and then unlocks and wakes cores.
  void Unlock(const ControlPort& port);
  void ConsumeRequests(TimePoint now, ControlPort& port);
  void ReceiveDatagram(const ReceivedDatagram& datagram, DatagramSink& sink);
  void ForwardUplink(ConnectionId connection_id, const ReceivedDatagram& datagram);
  void FollowMap();
  void ApplyMap();
  void UpdateStatus();
  void PublishView();
  TimePoint FindLogTime() const;

  void HandleRequest(const PlayerUpdate& update) { voice_.UpdatePlayer(update); }
  void HandleRequest(const ListenerAdmission& admission);
  void HandleRequest(const HolderChange& change);
  void HandleRequest(const StampQuery& query);
  void HandleRequest(const TicketRenewal& renewal) { admission_.ObserveTicket(renewal.identity); }
  void HandleRequest(const LoginProbe& probe) { admission_.ObserveProbe(probe); }
  void HandleRequest(const StateReport& report) { states_.AddReport(report); }
  void HandleRequest(const RecordedFrame& frame) { recordings_.AddFrame(clock_.now, frame); }
  void HandleRequest(const AttachmentRemoval& removal);
  void HandleRequest(const UplinkGap& gap);
  void HandleRequest(const LeaseDispatch& dispatch);
  void HandleRequest(const ClientOutage& outage) { voice_.PublishOutage(outage); }
  void HandleRequest(const HolderLoss& loss) { voice_.PublishHolderLoss(loss); }
  void HandleRequest(const LocationUpdate& update) { voice_.UpdateLocation(update); }
  void HandleRequest(const ListenerReport& report) { reporter_.ReportListener(report); }
  void HandleRequest(const PlayerQualityReport& report) { quality_.RecordReport(report); }
  void HandleRequest(const AttachmentCommand& command);
  void HandleRequest(const MigrationEnd& end);
  void HandleRequest(const PeerVoiceReport& report) { voice_.ApplyReport(report); }
  void HandleRequest(const CoreReport& report);
  void HandleRequest(const CoreLoad& load);
  void HandleRequest(const std::unique_ptr<ChannelRequest>& request) {
    channels_.HandleRequest(clock_.now, *request);
  }

  alignas(64) std::atomic<bool> is_locked_ = false;
  Mailbox<std::function<void()>> tasks_;

  // `is_locked_` guards the rest.
  alignas(64) NodeId node_id_;
  CoreExchange& exchange_;
  MixerClock clock_;
  MixerView view_;
  MixerCounters counters_;
  Random random_;
  PeerNetwork network_;
  MapFollower follower_;
  EventOutbox events_;
  AttachmentRegistry attachments_;
  VoiceDispatcher voice_;
  ChannelRouter channels_{node_id_, network_, voice_.GetRouter()};
  HomeNetwork homes_{clock_, view_, network_};
  RegistrationTable registrations_;
  LoginRegistry logins_;
  StateRegistry states_;
  HomeLookups lookups_{clock_,         view_,        network_, homes_,
                       registrations_, attachments_, logins_,  states_};
  QualityRecorder quality_{clock_, view_, network_, counters_};
  Admission admission_;
  CapacityManager capacity_;
  LoadReporter reporter_;
  DrainCoordinator drain_;
  JoinRedirector redirector_;
  RecordingBuffer recordings_;
  std::vector<MixerCounters> core_counters_;
  CoreIndex requesting_core_ = 0;
  // Newest first. A client repeats its closing packet, and the repeats are not packet errors.
  std::array<std::optional<ConnectionId>, 32> closed_connections_;
  bool is_view_changed_ = true;
  bool has_output_ = false;  // Input has been handled since the last packets were sent.
  // The first core's progress before the requests were last consumed.
  TimePoint peer_read_time_ = kDistantPast;
  TimePoint peer_service_time_ = kDistantPast;
  TimePoint status_time_ = kDistantPast;
  TimePoint follower_time_ = kDistantPast;
  TimePoint timer_time_ = kDistantPast;
  TimePoint output_time_ = kDistantPast;  // With several active cores, no packet leaves earlier.
  Digest members_digest_ = 0;
  std::pair<Digest, Digest> sanctions_digests_;  // Of the sanctions, and of the kicks.
};

}  // namespace localemix
