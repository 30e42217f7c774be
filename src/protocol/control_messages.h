#pragma once

// The messages of an attachment's reliable control channel.

#include <optional>
#include <variant>
#include <vector>

#include "protocol/channel_messages.h"
#include "protocol/clock_sync.h"
#include "protocol/crowd_update.h"
#include "protocol/handshake.h"
#include "protocol/media.h"
#include "protocol/notice.h"
#include "protocol/path_segment.h"
#include "protocol/player_messages.h"
#include "protocol/quality_report.h"

namespace localemix {

// With the lease holder's, a voice frame has at most three uplink copies.
inline constexpr size_t kMaxSecondUplinks = 2;
inline constexpr size_t kMaxSpeakerVolumes = 1024;
// They fit into the control channel's window, so a new attachment needs no further round trip.
inline constexpr size_t kMaxClientBlocks = 2000;

struct MixerEndpoint {
  NodeId id{};
  SiteId site{};
  Address address;
  LOCALEMIX_FIELDS(id, site, address)
  bool operator==(const MixerEndpoint&) const = default;
};

// The attachment and conditional token that a release activates.
struct Successor {
  NodeId mixer_id{};
  ConnectionId connection_id{};
  AttachmentId attachment_id{};
  uint32_t fencing_token = 0;
  LOCALEMIX_FIELDS(mixer_id, connection_id, attachment_id, fencing_token)
};

// Ends a lease for good. The holder sends it to the successor, directly and through the client.
struct Release {
  uint32_t fencing_token = 0;
  uint32_t next_mix_sequence = 0;  // One past the last that was sent under the token.
  Successor successor;
  // A ResumePoint on the client's clock, which only mixers can read. Empty in the client's copy if
  // it does not fit; that copy then only informs the client.
  Bytes sealed_resume_point;
  LOCALEMIX_FIELDS(fencing_token, next_mix_sequence, successor, sealed_resume_point)
};

struct BlockChange {
  PlayerId player_id{};
  bool is_blocked = false;
  bool is_audible = false;  // The blocked player is heard, but still does not hear this one.
  LOCALEMIX_FIELDS(player_id, is_blocked, is_audible)
};

// Follows the volumes and blocks on a new attachment, which carries no voice or mix before it.
struct PreferencesComplete {
  LOCALEMIX_FIELDS()
};

struct ClientReport {
  SiteDelays site_delays;
  SiteDelays lowest_delays;  // See LowestDelays.

  CompactDelay playout_buffer = 0;  // The playout delay beyond half the round trip.
  CompactDelay stall_depth = 0;  // By how much the downlink's recurring stalls exceed that delay.
  uint32_t over_budget_count = 0;
  SiteId cohort{};                       // The nearest site, with hysteresis.
  std::optional<SiteId> preferred_site;  // Overrides the map while that site serves.
  bool has_congested_network = false;    // Short mixes would saturate it again.
  LOCALEMIX_FIELDS(site_delays, lowest_delays, playout_buffer, stall_depth, over_budget_count,
                   cohort, preferred_site, has_congested_network)
};

// Tells the lease holder that the successor is ready or, without one, that it no longer is.
struct HandoverOffer {
  uint32_t redirect_count = 0;  // Of the plan that it answers.
  std::optional<Successor> successor;
  LOCALEMIX_FIELDS(redirect_count, successor)
};

struct OutageCondition {
  NodeId isolated_holder = kNoNode;  // kNoNode if the client had no mixer.
  float range = kMaxVoiceRange;      // Of the lost speech.
  LOCALEMIX_FIELDS(isolated_holder, range)
  bool operator==(const OutageCondition&) const = default;
};

// The client has discarded speech, which was meant for its present listeners.
struct DiscardReport {
  TimeInterval captures;  // On the client's clock.
  float range = kMaxVoiceRange;
  LOCALEMIX_FIELDS(captures, range)
};

// Where the player was while its client had no mixer, or only an isolated one.
struct OutageReport {
  static constexpr size_t kMaxSegmentCount = 6;
  static constexpr float kMaxExtent = 64;  // Metres, of one segment.
  // The rate limit of one link, for segments and DiscardReports.
  static constexpr Duration kMinInterval = 100ms;
  static constexpr int kMaxBurstCount = 256;
  // A client's ticket expires before an outage is this long, unless the backend chose its lifetime.
  static constexpr Duration kMaxAge = 1h;

  BoundedVector<PathSegment, kMaxSegmentCount> path;  // On the client's clock.
  Bytes signed_state;                                 // Of that time.
  OutageCondition condition;
  LOCALEMIX_FIELDS(path, signed_state, condition)
};

// Changes an attachment's set of the players whose block at the time of an OutageReport differs
// from the present one. Each listed player enters that set or leaves it.
struct BlockDifferenceUpdate {
  // The union of two successive sets, each of which compares two full block lists.
  static constexpr size_t kMaxSetSize = 4 * kMaxClientBlocks;

  BoundedVector<PlayerId, 32> players;
  LOCALEMIX_FIELDS(players)
};

// Tells a new lease holder until when the previous one has emitted. A mixer that was isolated then
// can otherwise not tell a partition from an earlier crash of its peers.
struct PreviousHolderReport {
  NodeId mixer_id{};
  TimePoint emission_time{};  // On the client's clock.
  LOCALEMIX_FIELDS(mixer_id, emission_time)
};

// Precedes any voice on a link whose handshake was slower than the client's earlier round trips to
// that site. See ClockSync::AssumeRoute.
struct RouteReport {
  Duration round_trip{};  // Without queues.
  LOCALEMIX_FIELDS(round_trip)
};

using ClientMessage =
    std::variant<UnknownMessage, SignedState, SpeakerVolume, BlockChange, PreferencesComplete,
                 ClientReport, HandoverOffer, Release, QualityReport, OutageReport, DiscardReport,
                 RouteReport, BlockDifferenceUpdate, PreviousHolderReport, SpokenRun>;

// One mixer of each site, to probe and to fall back on.
struct Directory {
  BoundedVector<MixerEndpoint, kMaxSites> mixers;
  BoundedVector<MixerEndpoint, kMaxSites> alternates;  // A second one, only to fall back on.
  // From a mixer whose view of the others may be wrong. Every entry is an additional alternate.
  bool is_partial = false;
  LOCALEMIX_FIELDS(mixers, alternates, is_partial)
};

struct SecondUplink {
  MixerEndpoint mixer;
  SiteMask destinations = 0;
  LOCALEMIX_FIELDS(mixer, destinations)
  bool operator==(const SecondUplink&) const = default;
};

// A holder that must give up its listeners but cannot name a successor, as when it is isolated,
// hands each over to whichever standby the client has.
enum class Evacuation : uint8_t { kNone, kWhenStandbyIsReady, kAtOnce, kMaxValue = kAtOnce };

// The other attachments that the lease holder asks its client to keep, and the player's mute.
struct AttachmentPlan {
  uint32_t fencing_token = 0;
  std::optional<MixerEndpoint> standby;
  BoundedVector<SecondUplink, kMaxSecondUplinks> second_uplinks;
  std::optional<MixerEndpoint> redirect;  // The mixer to hand the lease over to.
  uint32_t redirect_count = 0;            // Counts the changes of `redirect` and `evacuation`.
  bool is_on_owner = true;
  Evacuation evacuation{};
  bool is_muted = false;           // By a moderator or the signed state.
  std::optional<MapCitation> map;  // Of the last change that was derived from the map.
  bool is_draining = false;        // An isolated successor is as good as the holder.
  bool is_muted_by_moderator = false;
  LOCALEMIX_FIELDS(fencing_token, standby, second_uplinks, redirect, redirect_count, is_on_owner,
                   evacuation, is_muted, map, is_draining, is_muted_by_moderator)
  bool operator==(const AttachmentPlan&) const = default;

  bool RequestsHandover() const { return redirect || evacuation != Evacuation::kNone; }
};

struct RenewedTicket {
  Bytes bytes;
  LOCALEMIX_FIELDS(bytes)
};

// Asks a joining client to probe a mixer that the sender cannot reach. The ticket in the probe
// evicts an older login there.
struct EvictionRequest {
  Address address;
  LOCALEMIX_FIELDS(address)
};

// Ends the attachment, and for a final reason the client.
struct Dismissal {
  DisconnectReason reason{};
  std::optional<WinningStart> winning_start;
  Epoch epoch{};  // With a ban or kick: of the map that has it.
  LOCALEMIX_FIELDS(reason, winning_start, epoch)
};

// Frames may be missing, whatever the certificates have stated.
struct Revocation {
  TimeInterval captures;  // On the mixer's clock.
  LOCALEMIX_FIELDS(captures)
};

// A part of the list of all mixers, for when every one of the Directory has failed.
struct ReserveMixers {
  BoundedVector<Address, 32> addresses;
  LOCALEMIX_FIELDS(addresses)
};

using MixerMessage = std::variant<UnknownMessage, Directory, AttachmentPlan, Release, SignedState,
                                  RenewedTicket, EvictionRequest, ClampedPosition, Dismissal,
                                  CrowdUpdate, Revocation, ReserveMixers, ChannelEvidence>;

// Whether a client that is refused for `reason` stops for good, unless another mixer contradicts
// it.
constexpr bool IsFinalReason(DisconnectReason reason) {
  return (reason >= DisconnectReason::kTokenExpired && reason <= DisconnectReason::kBanned) ||
         reason == DisconnectReason::kInvalidUpdate;
}

}  // namespace localemix
