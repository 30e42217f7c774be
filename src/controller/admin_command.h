#pragma once

// The changes that operators and the game's backend make to the map.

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
  bool keeps_state = false;  // An existing member keeps its state, so that a drain goes on.
  bool keeps_extra_client_addresses = false;
  bool is_create_only = false;         // Fails if the ID is taken.
  bool keeps_capacity_source = false;  // Unless the capacity changes.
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
  std::optional<UnixTime> kicked_at;  // The current time to kick the player, or 0 to lift a kick.
  // On the backend's clock. The kick also refuses earlier tokens that no mixer has seen.
  // The default is `kicked_at`.
  std::optional<UnixTime> issued_before;
};
// Changes all of the players in one epoch, or none.
struct UpdateSanctions {
  std::vector<PlayerId> player_ids;
  UpdateSanction update;  // Its `player_id` is ignored.
};
// Replaces the whole map, except as MergeCurrentServers describes, and starts an incarnation.
struct RestoreMap {
  MapChange configuration;  // From LocaleMap::ExportConfiguration.
  // The operator states that no mixer holds a map, so an empty store need not wait for one.
  bool are_mixers_gone = false;
};

using AdminCommand =
    std::variant<AddSite, RemoveSite, SetSiteState, PutMember, SetMemberState, RemoveMember,
                 SetPolicy, UpdateWorldSettings, UpdateSanction, UpdateSanctions, RestoreMap>;

// Identifies a command across retries, so that it is committed at most once.
struct IdempotencyKey {
  Digest id = 0;
  Digest request_digest = 0;  // Detects the use of one key for two commands.
};

enum class CommandErrorCode : uint8_t {
  kInvalid,
  kNotFound,
  kNotLeader,
  kUnavailable,     // Nothing was changed.
  kUnknownOutcome,  // The change was proposed, and may be or become committed.
};

// Part of every error that a controller returns because no mixer has answered it since its start.
inline constexpr std::string_view kNoMixerAnswerText = "no mixer has answered";

struct CommandError {
  CommandErrorCode code{};
  std::string message;
};

inline tl::unexpected<CommandError> MakeCommandError(CommandErrorCode code, std::string message) {
  return tl::make_unexpected(CommandError{code, std::move(message)});
}

// The time within which a controller answers a command whose encoding has `size` bytes. It allows
// for writing them to the store at 2 Mbit/s.
constexpr Duration GetCommandTimeout(size_t size) { return 4s + static_cast<int64_t>(size) * 4us; }

struct CommandOutcome : MapVersion {
  // Where a restore has saved the map that it replaced. Empty if there was none, or if an earlier
  // request with the same idempotency key committed the restore.
  std::string replaced_map_file;
};

using CommandResult = tl::expected<CommandOutcome, CommandError>;
using CommandCallback = std::function<void(const CommandResult&)>;

}  // namespace localemix
