#include <fmt/core.h>

#include "cli/admin_command.h"
#include "cli/request_command.h"
#include "server/admin/admin_api.h"

namespace localemix {
namespace {

struct ModerationCommand {
  const char* name;
  const char* description;
  const char* action;
};

constexpr ModerationCommand kModerationCommands[] = {
    {"mute", "Mute players for everybody", "mute"},
    {"unmute", "Lift mutes", "unmute"},
    {"kick", "Disconnect players and refuse the tokens that they have used", "kick"},
    {"ban", "Disconnect players and refuse every token", "ban"},
    {"unban", "Lift bans", "unban"},
    {"clear-sanction", "Delete players' mutes, bans and kicks", "clear"}};

// Prints the response to the last request.
Result<> SanctionPlayers(const AdminOptions& options, const char* action,
                         std::span<const uint64_t> player_ids) {
  Result<AdminClient> client = CreateAdminClient(options);
  if (!client) return MakeError(client.error());
  Result<std::string> response;
  for (size_t offset = 0; offset < player_ids.size(); offset += kMaxBulkPlayerCount) {
    const auto ids =
        player_ids.subspan(offset, std::min(kMaxBulkPlayerCount, player_ids.size() - offset));
    const nlohmann::json body = {{"action", action}, {"player_ids", ids}};
    response = client->SendRequest(HttpMethod::kPost, "/v1/sanctions", body.dump());
    if (response) continue;
    return MakeError(offset == 0 ? response.error()
                                 : fmt::format("{}. Only the first {} players are done; repeat the "
                                               "command for all",
                                               response.error(), offset));
  }
  PrintBody(options, *response);
  return {};
}

}  // namespace

void AddModerationCommands(CLI::App& admin) {
  const auto player_ids = std::make_shared<std::vector<uint64_t>>();
  for (const ModerationCommand& moderation : kModerationCommands) {
    CLI::App& command = *admin.add_subcommand(moderation.name, moderation.description);
    command.add_option("player_id", *player_ids, "One or more player IDs")
        ->transform(MakeDecimalValidator())
        ->required();
    SetAction(command, [options = AddAdminOptions(command), moderation, player_ids] {
      return SanctionPlayers(*options, moderation.action, *player_ids);
    });
  }
}

}  // namespace localemix
