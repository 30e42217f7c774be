#pragma once

// The files of a record directory. docs/measurement.md describes them.

#include <array>
#include <string_view>

namespace localemix {

struct RecordFile {
  std::string_view file_name;
  std::string_view header;
};

inline constexpr RecordFile kFramesTable{"frames.csv", "capture_us,speaker_id,copy_count"};
inline constexpr RecordFile kEmissionsTable{
    "emissions.csv", "send_us,listener_id,mixer_id,login,fencing_token,mix_sequence,mix_us"};
inline constexpr RecordFile kPlayoutTable{
    "playout.csv",
    "play_us,listener_id,mix_us,speaker_id,capture_us,route_us,gain_left,gain_right"};
inline constexpr RecordFile kDropsTable{"drops.csv", "listener_id,mix_us,speaker_id,capture_us"};
inline constexpr RecordFile kUplinkDropsTable{"uplink_drops.csv", "send_us,player_id"};
inline constexpr RecordFile kNoticesTable{"notices.csv",
                                          "start_us,end_us,listener_id,speaker_id,reason,detail"};
inline constexpr RecordFile kFiredFaultsTable{"fired_faults.csv", "time_us,action,target"};
inline constexpr RecordFile kEpochsTable{"epochs.csv", "time_us,node_id,event,epoch,digest"};
inline constexpr RecordFile kRoutesTable{"routes.csv", "capture_us,listener_id,speaker_id,cities"};
inline constexpr RecordFile kServerDropsTable{"server_drops.csv",
                                              "send_us,source_id,destination_id"};
inline constexpr RecordFile kGatewayRoutesTable{
    "gateway_routes.csv", "mixer_id,speaker_id,first_capture_us,last_capture_us,gateway_id"};
inline constexpr RecordFile kFrameArrivalsTable{
    "frame_arrivals.csv", "mixer_id,speaker_id,first_capture_us,last_capture_us,max_transit_us"};
inline constexpr RecordFile kHostStallsTable{"host_stalls.csv", "start_us,end_us"};
inline constexpr RecordFile kFailoversTable{"failovers.csv", "time_us,listener_id"};
inline constexpr RecordFile kJoinRefusalsTable{"join_refusals.csv", "time_us,player_id,mixer_id"};
inline constexpr RecordFile kDisclosuresTable{"disclosures.csv", "send_us,listener_id,speaker_id"};
inline constexpr RecordFile kServedEpochsTable{"served_epochs.csv", "time_us,mixer_id,epoch"};
inline constexpr RecordFile kSecondUplinksTable{"second_uplinks.csv", "time_us,player_id,uplinks"};
inline constexpr std::string_view kRunFileName = "run.json";

// Indexed by NoticeReason, DelayCause and EpochEvidenceKind.
inline constexpr std::array<std::string_view, 5> kRecordedReasons = {
    "refused_for_load", "late", "stale_position", "incomplete", "over_budget"};
inline constexpr std::array<std::string_view, 2> kRecordedCauses = {"placement", "physics"};
inline constexpr std::array<std::string_view, 5> kRecordedEvents = {"acknowledged", "seen",
                                                                    "applied", "acted", "final"};

}  // namespace localemix
