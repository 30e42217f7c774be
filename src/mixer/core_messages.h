#pragma once

// Everything that passes between the cores of a mixer and its control.

#include <memory>
#include <variant>

#include "base/recycling_pool.h"
#include "completeness/outage_index.h"
#include "map/reports.h"
#include "mixer/attachment.h"
#include "mixer/core_port.h"
#include "mixer/mixer_view.h"
#include "mixer/payload_list.h"
#include "mixer/region.h"
#include "protocol/recording.h"
#include "routing/voice_bundle.h"

namespace localemix {

struct RoutedFrame {
  TimePoint arrival{};
  SiteMask destinations = kAllSites;
  VoiceFrame frame;

  ByteView& GetPayload() { return frame.payload; }
};
using FrameList = PayloadList<RoutedFrame>;

struct PeerBundle : VoiceBundle {
  ByteView& GetPayload() { return entries; }
};
// The voices of other mixers.
struct PeerVoices {
  FrameList frames;  // The few that the Router has had to decode.
  PayloadList<PeerBundle> bundles;

  void Clear() {
    frames.Clear();
    bundles.Clear();
  }
  // Calls `visit(arrival, frame)` for each frame and marker. Returns the number of malformed ones.
  template <typename Visitor>
  size_t VisitFrames(const Visitor& visit) const {
    for (const RoutedFrame& entry : frames.GetEntries()) visit(entry.arrival, entry.frame);
    size_t malformed_count = 0;
    VoiceFrame frame;
    for (const PeerBundle& bundle : bundles.GetEntries()) {
      VoiceBundleReader reader(bundle);
      while (reader.ReadFrame(frame)) visit(bundle.route.arrival, frame);
      malformed_count += reader.GetMalformedCount();
    }
    return malformed_count;
  }
};

// Follows a Release on PeerChannel::kLease.
struct FinalCertificate {
  Successor successor;
  Duration duration{};  // See ListenerCompleteness::GetFinalDuration.
  LOCALEMIX_FIELDS(successor, duration)
};
using LeaseMessage = std::variant<Release, FinalCertificate>;

// Commands from the control to one attachment. They follow it through a migration.

struct ForwardedUplink {  // It has reached another core.
  TimePoint arrival{};
  Address source;
  Bytes data;
};
struct MuteChange {
  bool is_muted = false;
};
struct EvictionResult {  // Every home has confirmed the join.
  TimePoint earliest_time{};
};
struct LookupResult {};      // Follows the login and the StateRecords that the player's home has.
struct SubscriptionResult {  // Every nearby peer has acknowledged the subscription.
  uint32_t subscription_number = 0;
};
struct StandbyHintChange {
  std::optional<SiteId> site;
};
struct HolderChangeNotice {  // See UplinkState::holder_change_stamp.
  TimePoint stamp{};
};
struct MigrationOrder {
  CoreIndex target = 0;
  TimePoint deadline{};  // A listener waits until then for a pause in the speech that it hears.
};
struct AttachmentCommand {
  using Body =
      std::variant<ForwardedUplink, Dismissal, MuteChange, EvictionResult, SubscriptionResult,
                   StandbyHintChange, HolderChangeNotice, Release, FinalCertificate,
                   PredecessorStamp, MigrationOrder, StateRecord, Revocation, LookupResult>;

  ConnectionId connection_id{};
  uint64_t number = 0;  // Counts from 1. Both cores of a migration get a command; one applies it.
  Body body;
};

// Events for a core.

struct NewLogin {
  PlayerId player_id{};
  StreamId stream_id = 0;
};
struct SourceRemoval {  // See RouterOutput::RemoveSource.
  NodeId source{};
  std::vector<CellAddress> cells;
};
struct MigrationNotice {  // To the target, which buffers the frames of `cells` from now on.
  ConnectionId connection_id{};
  CellBox cells;
};
struct MigrationEnd {  // From the target to the control, and back. Also ends a cancelled migration.
  ConnectionId connection_id{};
};
struct AttachmentTransfer {  // From the source to the target.
  std::shared_ptr<const MixerView> view;
  std::unique_ptr<Attachment> attachment;
  std::shared_ptr<ListenerTransfer> listener;  // Null unless it is being mixed.
};
struct MigrationResults {  // Follow the transfer of a listener.
  AttachmentId attachment_id{};
  ConnectionId connection_id{};
  uint32_t fencing_token = 0;
  ListenerCompleteness::CheckResults results;
};
using CoreEvent =
    std::variant<Recycled<PeerVoices>, std::shared_ptr<const Watermark>,
                 std::shared_ptr<const MixerView>, std::unique_ptr<Attachment>, AttachmentCommand,
                 NewLogin, SourceRemoval, MigrationNotice, MigrationEnd, AttachmentTransfer,
                 MigrationResults, std::shared_ptr<const ChannelDeliveries>>;

struct EventBatch {
  TimePoint post_time{};
  std::vector<CoreEvent> events;
};

// Requests from a core to the control.

struct PlayerUpdate {  // The attachment's role, lease holder or cells have changed.
  ConnectionId connection_id{};
  VerifiedPose pose;
  AttachmentRole role{};
  NodeId lease_holder{};
  uint32_t subscription_number = 0;
  bool is_distant = false;  // The downlink alone exceeds kDelayBudget.
};
// Peers send the frames for a distant standby as soon as its lease holder has failed.
constexpr bool NeedsFrames(AttachmentRole role, bool is_distant) {
  return role == AttachmentRole::kListener || (role == AttachmentRole::kStandby && is_distant);
}
struct LocationUpdate {
  ConnectionId connection_id{};
  PlayerLocation location;
};
struct ClientOutage {
  Outage outage;          // Its path is not empty.
  bool is_muted = false;  // The player could only listen.
};
struct HolderLoss {  // A client has had emissions of `mixer_id` until `time`.
  NodeId mixer_id{};
  TimePoint time{};
};
struct ListenerAdmission {  // A login that has joined elsewhere first asks to be mixed here.
  ConnectionId connection_id{};
};
struct HolderChange {  // The client's packet of `stamp` names this mixer instead.
  ConnectionId connection_id{};
  NodeId previous_holder{};
  TimePoint stamp{};
};
struct StampQuery {  // Answered with a PredecessorStamp, if there is one.
  ConnectionId connection_id{};
  LeaseExpiry expiry;
};
struct TicketRenewal {
  Identity identity;
};
struct LoginProbe {  // The core has answered a HelloKind::kLoginProbe.
  Identity identity;
  Login login;
  TimePoint client_time{};
};
struct StateReport {
  StateRecord record;
  TimePoint hello_arrival{};  // Of the reporting attachment.
  bool is_passive = false;    // It is no listener, and has carried no voice since its last report.
};
struct AttachmentRemoval {
  ConnectionId connection_id{};
};
struct LeaseDispatch {
  NodeId destination{};
  LeaseMessage message;
};
struct PeerVoiceReport {  // What the first core has found in PeerVoices.
  std::vector<std::pair<PlayerId, CoreRegion>> spurts;  // Those that have started.
  size_t malformed_count = 0;
};
struct CoreReport {
  std::unique_ptr<MixerCounters> counters;
};
struct CoreLoad {  // Of about the last 100 ms.
  double utilization = 0;
  double modeled_utilization = 0;  // What EstimateMixerCost gives for the core's own work.
  double speed = 1;                // See SlotBudget::GetSpeed.
  uint64_t listener_count = 0;
  OverloadLevel level = OverloadLevel::kNormal;  // See LoadLimits::GetLevel.
  double late_share = 0;                         // See LatenessMonitor.
};
using ControlRequest =
    std::variant<PlayerUpdate, ListenerAdmission, HolderChange, StampQuery, TicketRenewal,
                 LoginProbe, StateReport, RecordedFrame, AttachmentRemoval, UplinkGap,
                 LeaseDispatch, ClientOutage, HolderLoss, LocationUpdate, ListenerReport,
                 AttachmentCommand, MigrationEnd, PeerVoiceReport, CoreReport, CoreLoad,
                 PlayerQualityReport, std::unique_ptr<ChannelRequest>>;

struct ControlDatagram : ReceivedDatagram {
  MutableByteView& GetPayload() { return data; }
};
struct LoggedFrame {  // See Router::LogFrame.
  VoiceFrame frame;
  TimeInterval capture;
  uint8_t pause_length = 0;
};

// The control handles the lists in this order.
struct RequestBatch {
  CoreIndex core = 0;
  TimePoint post_time{};
  std::vector<ControlRequest> requests;
  PayloadList<ControlDatagram> datagrams;  // All but the uplinks of the core's own attachments.
  std::vector<LoggedFrame> logged_frames;
  FrameList frames;  // To forward to other mixers.

  void Clear() {
    requests.clear();
    datagrams.Clear();
    logged_frames.clear();
    frames.Clear();
  }
};

}  // namespace localemix
