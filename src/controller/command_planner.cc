#include "controller/command_planner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/core.h>

#include <boost/locale/encoding_utf.hpp>
#include <set>

#include "base/text.h"
#include "controller/backup_merge.h"
#include "controller/map_maintainer.h"

namespace localemix {
namespace {

constexpr size_t kMaxSiteNameSize = 64;

template <typename... Arguments>
PlannedChange RejectCommand(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return MakeCommandError(CommandErrorCode::kInvalid,
                          fmt::format(format, std::forward<Arguments>(arguments)...));
}

PlannedChange RejectUnknownMember(NodeId id) {
  return MakeCommandError(CommandErrorCode::kNotFound,
                          fmt::format("member {} does not exist", ToInteger(id)));
}

PlannedChange RejectUnknownSite(std::string_view name) {
  return MakeCommandError(CommandErrorCode::kNotFound,
                          fmt::format("site {} does not exist", QuoteText(name)));
}

PlannedChange PlanCommand(const LocaleMap& map, const AddSite& command) {
  if (const Result<> result = CheckSiteName(command.name); !result)
    return RejectCommand("{}", result.error());
  if (FindSiteByName(map, command.name) != nullptr) return MapChange{};
  for (uint8_t index = 0; index < kMaxSites; ++index) {
    if (map.GetSites().FindRecord(SiteId{index}) == nullptr) {
      return MapChange{.sites = {.upserted = {{SiteId{index}, command.name}}}};
    }
  }
  return RejectCommand("site {} exceeds the limit of {} sites", QuoteText(command.name), kMaxSites);
}

PlannedChange PlanCommand(const LocaleMap& map, const RemoveSite& command) {
  const Site* site = FindSiteByName(map, command.name);
  if (site == nullptr) return RejectUnknownSite(command.name);
  for (const Member& member : map.GetMembers()) {
    if (member.site == site->id) {
      return RejectCommand("site {} still has member {}", QuoteText(command.name),
                           ToInteger(member.id));
    }
  }
  return MapChange{.sites = {.removed = {site->id}}};
}

PlannedChange PlanCommand(const LocaleMap& map, const SetSiteState& command) {
  const Site* site = FindSiteByName(map, command.name);
  if (site == nullptr) return RejectUnknownSite(command.name);
  MapChange change;
  for (Member member : map.GetMembers()) {
    if (member.site != site->id || member.role != MemberRole::kMixer) continue;
    member.state = command.state;
    change.members.upserted.push_back(member);
  }
  return change;
}

bool HasClientAddress(const Member& member, const Address& address) {
  return member.role == MemberRole::kMixer &&
         (member.client_address == address ||
          std::ranges::count(member.extra_client_addresses, address) > 0);
}

// Ignores the addresses that `member` already has, since a stored map may hold duplicates.
Result<> CheckClientAddresses(const LocaleMap& map, const Member& member) {
  if (member.role != MemberRole::kMixer) return {};
  std::vector<Address> addresses = {member.client_address};
  std::ranges::copy(member.extra_client_addresses, std::back_inserter(addresses));
  const Member* existing = map.FindMember(member.id);
  for (const Address& address : addresses) {
    if (existing != nullptr && HasClientAddress(*existing, address)) continue;
    for (const Member& other : map.GetMembers()) {
      if (!HasClientAddress(other, address)) continue;
      return MakeError(fmt::format(
          "{} {} belongs to member {}",
          address == member.client_address ? "client_address" : "extra_client_addresses entry",
          FormatAddress(address), ToInteger(other.id)));
    }
  }
  return {};
}

PlannedChange PlanCommand(const LocaleMap& map, const PutMember& command) {
  Member member = command.member;
  if (member.id == kNoNode) return RejectCommand("member id must not be 0");
  if (command.is_create_only && map.FindMember(member.id) != nullptr) {
    return RejectCommand("member {} already exists", ToInteger(member.id));
  }
  if (command.site_name) {
    const Site* site = FindSiteByName(map, *command.site_name);
    if (site == nullptr)
      return RejectCommand("site {} does not exist", QuoteText(*command.site_name));
    member.site = site->id;
  } else if (map.GetSites().FindRecord(member.site) == nullptr) {
    return RejectCommand("site {} does not exist", ToInteger(member.site));
  }
  if (member.role == MemberRole::kMixer && member.capacity == 0) {
    return RejectCommand("capacity of mixer {} must not be 0", ToInteger(member.id));
  }
  for (const Member& other : map.GetMembers()) {
    if (other.id != member.id && other.peer_address == member.peer_address) {
      return RejectCommand("peer_address {} belongs to member {}",
                           FormatAddress(member.peer_address), ToInteger(other.id));
    }
    if (other.id == member.id && (other.role != member.role || other.site != member.site)) {
      return RejectCommand("member {} exists with another role or site", ToInteger(member.id));
    }
  }
  const Member* existing = map.FindMember(member.id);
  if (existing != nullptr && command.keeps_state) member.state = existing->state;
  if (existing != nullptr && command.keeps_extra_client_addresses) {
    member.extra_client_addresses = existing->extra_client_addresses;
  }
  if (existing != nullptr && command.keeps_capacity_source &&
      existing->capacity == member.capacity) {
    member.capacity_source = existing->capacity_source;
  }
  if (const Result<> result = CheckClientAddresses(map, member); !result) {
    return RejectCommand("{}", result.error());
  }
  if (existing == nullptr && map.GetMembers().size() >= kMaxMemberCount) {
    return RejectCommand("member {} exceeds the limit of {} members", ToInteger(member.id),
                         kMaxMemberCount);
  }
  return MapChange{.members = {.upserted = {member}}};
}

PlannedChange PlanCommand(const LocaleMap& map, const SetMemberState& command) {
  const Member* member = map.FindMember(command.id);
  if (member == nullptr) return RejectUnknownMember(command.id);
  if (member->role != MemberRole::kMixer) {
    return RejectCommand("member {} is not a mixer", ToInteger(command.id));
  }
  MapChange change{.members = {.upserted = {*member}}};
  change.members.upserted[0].state = command.state;
  return change;
}

PlannedChange PlanCommand(const LocaleMap& map, const RemoveMember& command) {
  if (map.FindMember(command.id) == nullptr) return RejectUnknownMember(command.id);
  if (command.id == map.GetLeader()) {
    return RejectCommand("member {} is the leading controller: stop it before removing it",
                         ToInteger(command.id));
  }
  return MapChange{.members = {.removed = {command.id}}};
}

PlannedChange PlanCommand(const LocaleMap& /*map*/, const SetPolicy& command) {
  return MapChange{.policy = command.policy};
}

PlannedChange PlanCommand(const LocaleMap& map, const UpdateWorldSettings& command) {
  WorldSettings settings = map.GetWorldSettings();
  settings.hearing_range = command.hearing_range.value_or(settings.hearing_range);
  settings.reference_distance = command.reference_distance.value_or(settings.reference_distance);
  settings.curve = command.curve.value_or(settings.curve);
  if (!(settings.hearing_range >= kMinHearingRange && settings.hearing_range <= kMaxHearingRange)) {
    return RejectCommand("hearing_range {} must be from {} to {}", settings.hearing_range,
                         kMinHearingRange, kMaxHearingRange);
  }
  if (!(settings.reference_distance > 0 && settings.reference_distance < settings.hearing_range)) {
    return RejectCommand("reference_distance {} must be above 0 and below hearing_range {}",
                         settings.reference_distance, settings.hearing_range);
  }
  if (command.reference_distance && settings.reference_distance < kDistanceResolution) {
    return RejectCommand("reference_distance {} must be at least {}", settings.reference_distance,
                         kDistanceResolution);
  }
  return MapChange{.world_settings = settings};
}

KickRecord PlanKick(const LocaleMap& map, const UpdateSanction& command) {
  const KickRecord* previous = map.GetKicks().FindRecord(command.player_id);
  KickRecord kick = previous == nullptr ? KickRecord{.id = command.player_id} : *previous;
  kick.epoch = Epoch{ToInteger(map.GetEpoch()) + 1};
  const UnixTime issued_before = std::max(map.GetRevocationTime(command.player_id),
                                          command.issued_before.value_or(*command.kicked_at));
  const Duration lifetime = issued_before > kick.issued_before ? kRetention.unknown_token : 0s;
  kick.issued_before = issued_before;
  kick.expires_at = std::max(kick.expires_at, *command.kicked_at + lifetime);
  return kick;
}

PlannedChange PlanCommand(const LocaleMap& map, const UpdateSanctions& command) {
  MapChange change;
  size_t sanction_count = map.GetMutedOrBannedCount();
  // Kicks have a limit of their own, so that they never crowd out a ban.
  size_t kick_count = map.GetKicks().GetRecords().size();
  UpdateSanction update = command.update;
  for (const PlayerId id : std::set(command.player_ids.begin(), command.player_ids.end())) {
    update.player_id = id;
    Sanction sanction = map.GetSanction(id);
    const bool was_muted_or_banned = sanction.IsMutedOrBanned();
    sanction.is_muted = update.is_muted.value_or(sanction.is_muted);
    sanction.is_banned = update.is_banned.value_or(sanction.is_banned);
    sanction.kicked_at = update.kicked_at.value_or(sanction.kicked_at);
    if (sanction == Sanction{}) {
      change.sanctions.removed.push_back(id);
    } else {
      change.sanctions.upserted.push_back({id, sanction});
    }

    if (update.kicked_at == UnixTime{}) {
      change.kicks.removed.push_back(id);
    } else if (update.kicked_at) {
      if (map.GetKicks().FindRecord(id) == nullptr && ++kick_count > kMaxKickCount) {
        return RejectCommand("player {} exceeds the limit of {} unexpired kicks", ToInteger(id),
                             kMaxKickCount);
      }
      change.kicks.upserted.push_back(PlanKick(map, update));
    }
    if (!was_muted_or_banned && sanction.IsMutedOrBanned() &&
        ++sanction_count > kMaxSanctionCount) {
      return RejectCommand("player {} exceeds the limit of {} muted or banned players",
                           ToInteger(id), kMaxSanctionCount);
    }
  }
  return change;
}

PlannedChange PlanCommand(const LocaleMap& map, const UpdateSanction& command) {
  return PlanCommand(map, UpdateSanctions{{command.player_id}, command});
}

PlannedChange PlanCommand(const LocaleMap& /*map*/, const RestoreMap& command) {
  return command.configuration;
}

bool ListsController(const MapChange& configuration, NodeId id) {
  const std::vector<Member>& members = configuration.members.upserted;
  return std::any_of(members.begin(), members.end(), [&](const Member& member) {
    return member.id == id && member.role == MemberRole::kController;
  });
}

}  // namespace

Result<> CheckSiteName(std::string_view name) {
  // The conversion skips invalid sequences.
  if (boost::locale::conv::utf_to_utf<char>(std::string(name)) != name) {
    return MakeError(fmt::format("site name {} is not valid UTF-8", QuoteText(name)));
  }
  const auto is_forbidden = [](char byte) { return absl::ascii_iscntrl(byte) || byte == '/'; };
  if (name.empty() || name.size() > kMaxSiteNameSize || name != TrimText(name) ||
      std::any_of(name.begin(), name.end(), is_forbidden)) {
    return MakeError(
        fmt::format("site name {} must have 1 to {} bytes, and no slash, control character or "
                    "space at either end",
                    QuoteText(name), kMaxSiteNameSize));
  }
  return {};
}

PlannedChange PlanChange(NodeId controller_id, const MapChange& servers, const LocaleMap& map,
                         const AdminCommand& command) {
  PlannedChange change =
      std::visit([&](const auto& body) { return PlanCommand(map, body); }, command);
  if (!std::holds_alternative<RestoreMap>(command)) return change;
  MergeCurrentServers(servers.members.IsEmpty() ? map.ExportServers() : servers, *change);
  if (!ListsController(*change, controller_id)) {
    return RejectCommand(
        "neither the map nor the backup lists controller {}, which would have to lead",
        ToInteger(controller_id));
  }
  return change;
}

bool MayExceedLimit(const LocaleMap& map, const MapChange& batch, const UpdateSanction& update) {
  const size_t sanction_count = batch.sanctions.upserted.size();
  const size_t kick_count = batch.kicks.upserted.size();
  const bool may_add_sanction = update.is_muted == true || update.is_banned == true;
  const bool may_add_kick = update.kicked_at.value_or(UnixTime{}) != UnixTime{};
  return (may_add_sanction && sanction_count > 0 &&
          map.GetMutedOrBannedCount() + sanction_count >= kMaxSanctionCount) ||
         (may_add_kick && kick_count > 0 &&
          map.GetKicks().GetRecords().size() + kick_count >= kMaxKickCount);
}

const Site* FindSiteByName(const LocaleMap& map, std::string_view name) {
  for (const auto& [id, site] : map.GetSites().GetRecords()) {
    if (absl::EqualsIgnoreCase(site.name, {name.data(), name.size()})) return &site;
  }
  return nullptr;
}

}  // namespace localemix
