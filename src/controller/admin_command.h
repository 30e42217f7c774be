#pragma once

// The changes that operators and the game's backend make to the map. Repeating one is harmless.

#include <functional>
#include <variant>

#include "map/map_delta.h"

namespace localemix {

struct AddSite {
  std::string name;  // It gets the lowest unused SiteId.
};
struct RemoveSite {
  std::string name;  // It must have no members.
};
struct SetSiteState {
  std::string name;
  MemberState state{};  // For each of its mixers.
};
struct PutMember {
  Member member;                         // Replaces a member with the same ID.
  std::optional<std::string> site_name;  // Takes precedence over `member.site`.
};
struct SetMemberState {
  NodeId id{};
  MemberState state{};
};
struct RemoveMember {
  NodeId id{};
};
struct SetPolicy {
  Policy policy{};
};
// In both updates, absent fields keep their values.
struct UpdateWorldSettings {
  std::optional<float> hearing_range;
  std::optional<float> reference_distance;
  std::optional<AttenuationCurve> curve;
};
struct UpdateSanction {
  PlayerId player_id{};
  std::optional<bool> is_muted;
  std::optional<bool> is_banned;
  std::optional<UnixTime> kicked_at;
};
// Replaces the whole map. The new epoch is above every one that was used before, and at least
// `time` in milliseconds.
struct RestoreMap {
  MapChange configuration;  // From LocaleMap::ExportConfiguration.
  UnixTime time{};          // The current time.
};

using AdminCommand =
    std::variant<AddSite, RemoveSite, SetSiteState, PutMember, SetMemberState, RemoveMember,
                 SetPolicy, UpdateWorldSettings, UpdateSanction, RestoreMap>;

enum class CommandErrorCode : uint8_t {
  kInvalid,
  kNotFound,
  kNotLeader,
  kUnavailable,     // Nothing was changed.
  kUnknownOutcome,  // The change was proposed, and may be or become committed.
};

struct CommandError {
  CommandErrorCode code{};
  std::string message;
};

inline tl::unexpected<CommandError> MakeCommandError(CommandErrorCode code, std::string message) {
  return tl::make_unexpected(CommandError{code, std::move(message)});
}

using CommandResult = tl::expected<MapVersion, CommandError>;
using CommandCallback = std::function<void(const CommandResult&)>;

}  // namespace localemix
