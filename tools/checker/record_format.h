#pragma once

// The format of a record directory. Times are microseconds on the trace's clock, and are negative
// while placement settles. Rows are in order for each player, but not across players.
//
// A recorded run has one instance and no mutes or blocks. A record has no samples, costs or
// downlink arrival times, so a recheck's recovery times can differ by a downlink delay.

#include <array>
#include <string_view>

namespace localemix {

struct RecordFile {
  std::string_view file_name;
  std::string_view header;
};

// Each captured frame. `copy_count` is 0 if the client had no mixer yet.
inline constexpr RecordFile kFramesTable{"frames.csv", "capture_us,speaker_id,copy_count"};
// Each sent mix or keepalive. `mix_us` is when the contents were selected, identifies the
// listener's mix, and is empty for a keepalive.
inline constexpr RecordFile kEmissionsTable{
    "emissions.csv", "send_us,listener_id,mixer_id,login,fencing_token,mix_sequence,mix_us"};
// Each frame that a checked listener played, under the mix with its first sample. `play_us`
// includes look-ahead. Gains exclude ramps, ear cues and the limiter.
inline constexpr RecordFile kPlayoutTable{
    "playout.csv",
    "play_us,listener_id,mix_us,speaker_id,capture_us,route_us,gain_left,gain_right"};
// Each frame that starts in a checked listener's dropped mix, and each dropped uplink copy, whose
// first two fields are empty.
inline constexpr RecordFile kDropsTable{"drops.csv", "listener_id,mix_us,speaker_id,capture_us"};
// Each dropped uplink packet, with or without voice.
inline constexpr RecordFile kUplinkDropsTable{"uplink_drops.csv", "send_us,player_id"};
// Each received notice, with its inclusive interval of capture times. `detail` is a list separated
// by semicolons. Without a `speaker_id` it starts with `all` or `beyond_m=N`. An `over_budget`
// notice has `estimated_ms=N` and `cause=physics` or `cause=placement`. Each list ends with
// `received_us=N`.
inline constexpr RecordFile kNoticesTable{"notices.csv",
                                          "start_us,end_us,listener_id,speaker_id,reason,detail"};
// Each channel frame that was sent to a listener. `dropped` is 1 if injected loss dropped it.
inline constexpr RecordFile kChannelFramesTable{
    "channel_frames.csv", "send_us,listener_id,speaker_id,channel_id,capture_us,dropped"};
// Each channel frame that was played. `play_us` includes look-ahead.
inline constexpr RecordFile kChannelPlayoutTable{"channel_playout.csv",
                                                 "play_us,listener_id,speaker_id,capture_us"};
// Each notice about a channel, with one of kRecordedChannelReasons.
inline constexpr RecordFile kChannelNoticesTable{
    "channel_notices.csv", "received_us,listener_id,channel_id,start_us,end_us,reason"};
// Each fault or recovery on one node ID or `link:CITY_A/CITY_B`.
inline constexpr RecordFile kFiredFaultsTable{"fired_faults.csv", "time_us,action,target"};
// Each event of kRecordedEvents. `seen`, and `acted` from a peer packet, have no digest.
inline constexpr RecordFile kEpochsTable{"epochs.csv", "time_us,node_id,event,epoch,digest"};
// The first played frame of a pair on each new path. `cities` has the site of each mixer passed,
// separated by `/`.
inline constexpr RecordFile kRoutesTable{"routes.csv", "capture_us,listener_id,speaker_id,cities"};
// Each datagram between servers that the fault `lose` dropped.
inline constexpr RecordFile kServerDropsTable{"server_drops.csv",
                                              "send_us,source_id,destination_id"};
// Each run of consecutive frames for a simulated mixer that were sent to a gateway in its site.
inline constexpr RecordFile kGatewayRoutesTable{
    "gateway_routes.csv", "mixer_id,speaker_id,first_capture_us,last_capture_us,gateway_id"};
// Each run of consecutive frames that a simulated mixer read in order from other mixers.
inline constexpr RecordFile kFrameArrivalsTable{
    "frame_arrivals.csv", "mixer_id,speaker_id,first_capture_us,last_capture_us,max_transit_us"};
// Each stall of the host probe.
inline constexpr RecordFile kHostStallsTable{"host_stalls.csv", "start_us,end_us"};
// Each failover, at the time of its grant.
inline constexpr RecordFile kFailoversTable{"failovers.csv", "time_us,listener_id,failed_mixer_id"};
// Each refusal of a join for load.
inline constexpr RecordFile kJoinRefusalsTable{"join_refusals.csv", "time_us,player_id,mixer_id"};
// Each `disclosed_speaker` violation found on the wire.
inline constexpr RecordFile kDisclosuresTable{"disclosures.csv", "send_us,listener_id,speaker_id"};
// Samples of the epoch that a mixer's emissions cite.
inline constexpr RecordFile kServedEpochsTable{"served_epochs.csv", "time_us,mixer_id,epoch"};
// Each change of a player's planned second uplinks, which are separated by `/`. Each is
// `MIXER_ID:SITE_MASK`, with a bit for each site that it serves.
inline constexpr RecordFile kSecondUplinksTable{"second_uplinks.csv", "time_us,player_id,uplinks"};
// Each release of a lease that was sent to a client, retransmissions included.
inline constexpr RecordFile kReleasesTable{"releases.csv",
                                           "send_us,player_id,fencing_token,successor_id"};
// Has `end_us`, `clock_error_us`, `checked_listeners`, `mixers` (city by node ID),
// `mixer_capacity`, `uses_faster_relays`, `simulated`, `invalid_reasons`, `overloads`, and
// `fault_delays_us` with one element for each row of kFiredFaultsTable.
inline constexpr std::string_view kRunFileName = "run.json";

// Indexed by NoticeReason, DelayCause and EpochEvidenceKind.
inline constexpr std::array<std::string_view, 5> kRecordedReasons = {
    "refused_for_load", "late", "stale_position", "incomplete", "over_budget"};
inline constexpr std::array<std::string_view, 2> kRecordedCauses = {"placement", "physics"};
inline constexpr std::array<std::string_view, 5> kRecordedEvents = {"acknowledged", "seen",
                                                                    "applied", "acted", "final"};
inline constexpr std::array<std::string_view, 2> kRecordedChannelReasons = {"incomplete",
                                                                            "channel_full"};

}  // namespace localemix
