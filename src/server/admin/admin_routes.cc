#include <fmt/core.h>

#include "map/enum_names.h"
#include "map/map_backup.h"
#include "server/admin/admin_call.h"
#include "server/admin/admin_recording.h"
#include "server/admin/admin_reports.h"
#include "server/admin/admin_telemetry.h"

namespace localemix {
namespace {

constexpr size_t kMaxSanctionsPerPage = 10'000;
// As milliseconds this is in 1973, and as seconds after the year 5000.
constexpr int64_t kMinIssuedBeforeMs = 100'000'000'000;
constexpr Duration kMaxBackendClockLead = 24h;

enum class SanctionAction : uint8_t { kMute, kUnmute, kBan, kUnban, kKick, kClear };
constexpr std::string_view kSanctionActionNames[] = {"mute",  "unmute", "ban",
                                                     "unban", "kick",   "clear"};

PlayerId ReadPlayerId(AdminCall& call, const std::string& name = "player_id") {
  return PlayerId{call.ReadIntegerParameter<uint64_t>(name)};
}

NodeId ReadNodeId(AdminCall& call) {
  return NodeId{call.ReadIntegerParameter<uint32_t>("id", std::nullopt, 1)};
}

template <typename Enum>
Enum ReadEnum(AdminCall& call, const std::string& field, std::span<const std::string_view> names) {
  return call.UnwrapResult(ParseEnumName<Enum>(field, names, call.ReadString(field)));
}

MemberState ReadState(AdminCall& call) {
  return ReadEnum<MemberState>(call, "state", kMemberStateNames);
}

void HandleGetController(AdminCall& call) { call.SendControllerStatus(); }

void HandleGetStatus(AdminCall& call) { call.SendClusterStatus(); }

void HandleGetMap(AdminCall& call) {
  call.QueryMap([](const LocaleMap& map) { return MakeJsonResponse(DescribeMap(map)); });
}

void HandleGetDelays(AdminCall& call) {
  call.QueryListeners([quality = call.GetTelemetry().GetQuality().GetSnapshot()](
                          const LocaleMap& map, const ListenerTable& listeners) {
    return MakeJsonResponse(DescribeDelays(map, listeners, quality));
  });
}

void HandleGetCapacity(AdminCall& call) { call.SendCapacityAdvice(); }

void HandleListFailovers(AdminCall& call) { call.SendFailovers(); }

void HandleExplainPair(AdminCall& call) {
  const PlayerId speaker_id = ReadPlayerId(call, "speaker");
  const PlayerId listener_id = ReadPlayerId(call, "listener");
  call.QueryListeners([=](const LocaleMap& map, const ListenerTable& listeners) {
    const Result<Json> result = ExplainPair(map, listeners, speaker_id, listener_id);
    return result ? MakeJsonResponse(*result) : MakeHttpError(404, result.error());
  });
}

void HandleGetView(AdminCall& call) {
  constexpr auto kLimit = static_cast<int32_t>(kMaxCoordinate);
  const InstanceId instance{call.ReadIntegerParameter<uint32_t>("instance", "0")};
  ViewBounds bounds;
  bounds.min_x = call.ReadIntegerParameter("min_x", std::nullopt, -kLimit, kLimit);
  bounds.min_y = call.ReadIntegerParameter("min_y", std::nullopt, -kLimit, kLimit);
  bounds.max_x = call.ReadIntegerParameter("max_x", std::nullopt, bounds.min_x, kLimit);
  bounds.max_y = call.ReadIntegerParameter("max_y", std::nullopt, bounds.min_y, kLimit);
  call.QueryListeners([=](const LocaleMap& map, const ListenerTable& listeners) {
    const WorldView view = BuildWorldView(map, listeners.GetInput().listeners, instance, bounds);
    return MakeJsonResponse(DescribeWorldView(map, view));
  });
}

void HandleAddSite(AdminCall& call) { call.SubmitCommand(AddSite{call.ReadParameter("name")}); }

void HandleRemoveSite(AdminCall& call) {
  call.SubmitCommand(RemoveSite{call.ReadParameter("name")});
}

void HandleSetSiteState(AdminCall& call) {
  call.SubmitCommand(SetSiteState{call.ReadParameter("name"), ReadState(call)});
}

void HandlePutMember(AdminCall& call) {
  Member member{.id = ReadNodeId(call),
                .role = ReadEnum<MemberRole>(call, "role", kMemberRoleNames),
                .peer_address = call.ReadAddress("peer_address")};
  const bool has_state = call.HasField("state");
  const bool has_extra_addresses = call.HasField("extra_client_addresses");
  const bool has_capacity_source = call.HasField("capacity_source");
  if (member.role == MemberRole::kMixer) {
    member.client_address = call.ReadAddress("client_address");
    const auto extra = call.ReadAddresses("extra_client_addresses", kMaxExtraClientAddresses);
    member.extra_client_addresses.assign(extra.begin(), extra.end());
    member.capacity = call.ReadCount("capacity");
    member.capacity_source = has_capacity_source ? ReadEnum<CapacitySource>(call, "capacity_source",
                                                                            kCapacitySourceNames)
                                                 : CapacitySource::kOperator;
    if (has_state) member.state = ReadState(call);
  }
  call.SubmitCommand(PutMember{.member = member,
                               .site_name = call.ReadString("site"),
                               .keeps_state = !has_state,
                               .keeps_extra_client_addresses = !has_extra_addresses,
                               .is_create_only = call.ReadFlag("create_only", "false"),
                               .keeps_capacity_source = !has_capacity_source});
}

void HandleRemoveMember(AdminCall& call) { call.SubmitCommand(RemoveMember{ReadNodeId(call)}); }

void HandleSetMemberState(AdminCall& call) {
  call.SubmitCommand(SetMemberState{ReadNodeId(call), ReadState(call)});
}

void HandleSetPolicy(AdminCall& call) {
  call.SubmitCommand(SetPolicy{call.UnwrapResult(ParsePolicy(call.ReadString("policy")))});
}

void HandleUpdateWorld(AdminCall& call) {
  UpdateWorldSettings update;
  if (call.HasField("hearing_range")) update.hearing_range = call.ReadFloat("hearing_range");
  if (call.HasField("reference_distance")) {
    update.reference_distance = call.ReadFloat("reference_distance");
  }
  if (call.HasField("curve")) {
    update.curve = ReadEnum<AttenuationCurve>(call, "curve", kAttenuationCurveNames);
  }
  call.SubmitCommand(update);
}

Result<UnixTime> ConvertIssuedBefore(int64_t issued_before_ms, UnixTime now) {
  const int64_t now_ms = now.time_since_epoch() / 1ms;
  if (issued_before_ms >= kMinIssuedBeforeMs &&
      issued_before_ms <= now_ms + kMaxBackendClockLead / 1ms) {
    return UnixTime{issued_before_ms * 1ms};
  }
  return MakeError(
      fmt::format("issued_before_ms {} must be a Unix time in milliseconds, at most {} hours after "
                  "the controller's time {}",
                  issued_before_ms, kMaxBackendClockLead / 1h, now_ms));
}

// Without a player. Only a kick reads a parameter.
UpdateSanction MakeSanctionUpdate(AdminCall& call, SanctionAction action) {
  switch (action) {
    case SanctionAction::kMute:
    case SanctionAction::kUnmute:
      return {.is_muted = action == SanctionAction::kMute};
    case SanctionAction::kBan:
    case SanctionAction::kUnban:
      return {.is_banned = action == SanctionAction::kBan};
    case SanctionAction::kClear:
      return {.is_muted = false, .is_banned = false, .kicked_at = UnixTime{}};
    case SanctionAction::kKick:
      break;
  }
  UpdateSanction kick{.kicked_at = call.GetTime()};
  const int64_t issued_before_ms = call.ReadIntegerParameter<int64_t>("issued_before_ms", "0", 0);
  if (issued_before_ms != 0) {
    kick.issued_before = call.UnwrapResult(ConvertIssuedBefore(issued_before_ms, call.GetTime()));
  }
  return kick;
}

template <SanctionAction Action>
void HandleSanction(AdminCall& call) {
  const PlayerId player_id = ReadPlayerId(call);
  UpdateSanction update = MakeSanctionUpdate(call, Action);
  update.player_id = player_id;
  call.SubmitCommand(update);
}

void HandleSanctionPlayers(AdminCall& call) {
  const auto action = ReadEnum<SanctionAction>(call, "action", kSanctionActionNames);
  call.SubmitCommand(
      UpdateSanctions{call.ReadPlayerIds("player_ids"), MakeSanctionUpdate(call, action)});
}

void HandleSendUpdates(AdminCall& call) { call.SubmitUpdates(call.ReadSignedUpdates()); }

void HandleGetPlayer(AdminCall& call) { call.SendPlayerHistory(ReadPlayerId(call)); }

void HandleGetSanction(AdminCall& call) {
  call.QueryMap([player_id = ReadPlayerId(call)](const LocaleMap& map) {
    return MakeJsonResponse(DescribeSanction(player_id, map.GetSanction(player_id)));
  });
}

void HandleListSanctions(AdminCall& call) {
  const PlayerId first{call.ReadIntegerParameter<uint64_t>("first", "0")};
  const auto limit = call.ReadIntegerParameter<size_t>("limit", "1000", 1, kMaxSanctionsPerPage);
  call.ScanMap([first, limit](const LocaleMap& map) {
    return MakeJsonResponse(DescribeSanctions(map, first, limit));
  });
}

void HandleGetBackup(AdminCall& call) {
  const bool saves_conflicting_map = call.ReadFlag("conflicting", "false");
  const Epoch lost_epoch = call.ReadFlag("allow_incomplete", "false") || saves_conflicting_map
                               ? kNoEpoch
                               : call.GetLostEpoch();
  call.ScanMap([saves_conflicting_map, lost_epoch, lost_branch_epoch = call.GetLostBranchEpoch(),
                conflicting_map = call.FindConflictingMap(),
                deployment_id = call.GetDeploymentId()](const LocaleMap& map) {
    if (saves_conflicting_map && !conflicting_map) {
      return MakeHttpError(503, "this controller has no conflicting map");
    }
    if (conflicting_map && lost_epoch != kNoEpoch) {
      return MakeHttpError(
          503, fmt::format("this controller's map of epoch {} conflicts with a server's map of "
                           "epoch {}. Save the first with {}, and the second to another file with "
                           "conflicting=true (--conflicting)",
                           ToInteger(map.GetEpoch()), ToInteger(conflicting_map->GetEpoch()),
                           kAllowIncompleteText));
    }
    if (map.GetEpoch() < lost_epoch) {
      return MakeHttpError(
          503, fmt::format("this controller's map has epoch {}, but epoch {} was committed, so an "
                           "existing backup may be newer. To save the map anyway, pass {}",
                           ToInteger(map.GetEpoch()), ToInteger(lost_epoch), kAllowIncompleteText));
    }
    if (lost_branch_epoch != kNoEpoch && lost_epoch != kNoEpoch) {
      return MakeHttpError(
          503, fmt::format("this controller's map of epoch {} lacks epoch {} of a lost history, "
                           "which an existing backup may have. To save the map anyway, pass {}",
                           ToInteger(map.GetEpoch()), ToInteger(lost_branch_epoch),
                           kAllowIncompleteText));
    }
    const Bytes backup =
        EncodeBackup(saves_conflicting_map ? *conflicting_map : map, deployment_id);
    return HttpResponse{.body = std::string(backup.begin(), backup.end()),
                        .content_type = "application/octet-stream"};
  });
}

void HandleRestoreBackup(AdminCall& call) {
  call.SubmitCommand(RestoreMap{call.UnwrapResult(DecodeBackup(call.ReadRawBody())),
                                call.ReadFlag("mixers_gone", "false")});
}

}  // namespace

std::span<const AdminRoute> GetAdminRoutes() {
  using enum HttpMethod;
  using enum AdminTarget;
  using enum HttpAccess;
  using enum SanctionAction;
  static constexpr AdminRoute kRoutes[] = {
      {"getController", kGet, "/v1/controller", kReceiver, HandleGetController, kMonitoring},
      {"getStatus", kGet, "/v1/status", kLeader, HandleGetStatus, kMonitoring},
      {"getMap", kGet, "/v1/map", kReceiver, HandleGetMap},
      {"getDelays", kGet, "/v1/delays", kLeader, HandleGetDelays, kMonitoring},
      {"getCapacity", kGet, "/v1/capacity", kLeader, HandleGetCapacity, kMonitoring},
      {"listFailovers", kGet, "/v1/failovers", kLeader, HandleListFailovers, kMonitoring},
      {"getPlayer", kGet, "/v1/players/{player_id}", kLeader, HandleGetPlayer, kSupport},
      {"explainPair", kGet, "/v1/explain", kLeader, HandleExplainPair},
      {"getView", kGet, "/v1/view", kLeader, HandleGetView},
      {"addSite", kPut, "/v1/sites/{name}", kLeader, HandleAddSite},
      {"removeSite", kDelete, "/v1/sites/{name}", kLeader, HandleRemoveSite},
      {"setSiteState", kPut, "/v1/sites/{name}/state", kLeader, HandleSetSiteState},
      {"putMember", kPut, "/v1/members/{id}", kLeader, HandlePutMember},
      {"removeMember", kDelete, "/v1/members/{id}", kLeader, HandleRemoveMember},
      {"setMemberState", kPut, "/v1/members/{id}/state", kLeader, HandleSetMemberState},
      {"setPolicy", kPut, "/v1/policy", kLeader, HandleSetPolicy},
      {"updateWorld", kPut, "/v1/world", kLeader, HandleUpdateWorld},
      {"mutePlayer", kPut, "/v1/players/{player_id}/mute", kLeader, HandleSanction<kMute>,
       kModeration},
      {"unmutePlayer", kDelete, "/v1/players/{player_id}/mute", kLeader, HandleSanction<kUnmute>,
       kModeration},
      {"banPlayer", kPut, "/v1/players/{player_id}/ban", kLeader, HandleSanction<kBan>,
       kModeration},
      {"unbanPlayer", kDelete, "/v1/players/{player_id}/ban", kLeader, HandleSanction<kUnban>,
       kModeration},
      {"kickPlayer", kPost, "/v1/players/{player_id}/kick", kLeader, HandleSanction<kKick>,
       kModeration},
      {"fetchRecording", kPost, "/v1/players/{player_id}/recording", kReceiver,
       HandleFetchRecording, kModeration},
      {"sendUpdates", kPost, "/v1/updates", kReceiver, HandleSendUpdates, kModeration,
       kMaxBulkBodySize},
      {"sanctionPlayers", kPost, "/v1/sanctions", kLeader, HandleSanctionPlayers, kModeration,
       kMaxBulkBodySize},
      {"listSanctions", kGet, "/v1/sanctions", kReceiver, HandleListSanctions, kModeration},
      {"getSanction", kGet, "/v1/sanctions/{player_id}", kReceiver, HandleGetSanction, kModeration},
      {"clearSanction", kDelete, "/v1/sanctions/{player_id}", kLeader, HandleSanction<kClear>,
       kModeration},
      {"getBackup", kGet, "/v1/backup", kReceiver, HandleGetBackup},
      {"restoreBackup", kPost, "/v1/restore", kLeader, HandleRestoreBackup, kAuthenticated,
       kMaxBackupSize},
  };
  return kRoutes;
}

}  // namespace localemix
