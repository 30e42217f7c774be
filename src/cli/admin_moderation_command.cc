#include <fmt/core.h>

#include <atomic>

#include "cli/admin_command.h"
#include "cli/request_command.h"
#include "server/process/concurrent_tasks.h"

namespace localemix {
namespace {

// Concurrent sanctions share one commit. This leaves half of a controller's threads to others.
constexpr size_t kMaxConcurrentRequests = 32;

struct ModerationCommand {
  const char* name;
  const char* description;
  HttpMethod method;
  const char* path_format;
};

constexpr ModerationCommand kModerationCommands[] = {
    {"mute", "Mute players for everybody", HttpMethod::kPut, "/v1/players/{}/mute"},
    {"unmute", "Lift mutes", HttpMethod::kDelete, "/v1/players/{}/mute"},
    {"kick", "Disconnect players and refuse the tokens that they have used", HttpMethod::kPost,
     "/v1/players/{}/kick"},
    {"ban", "Disconnect players and refuse every token", HttpMethod::kPut, "/v1/players/{}/ban"},
    {"unban", "Lift bans", HttpMethod::kDelete, "/v1/players/{}/ban"},
    {"clear-sanction", "Delete players' mutes, bans and kicks", HttpMethod::kDelete,
     "/v1/sanctions/{}"}};

// Prints the response for the last player, whose request follows all others.
Result<> SanctionPlayers(const AdminOptions& options, const ModerationCommand& command,
                         std::span<const uint64_t> player_ids) {
  const Result<AdminClient> client = CreateAdminClient(options);
  if (!client) return MakeError(client.error());
  std::vector<AdminClient> clients(std::min(player_ids.size(), kMaxConcurrentRequests), *client);
  const auto send_request = [&](size_t index, size_t worker) {
    const std::string path = fmt::format(fmt::runtime(command.path_format), player_ids[index]);
    return clients[worker]
        .SendRequest(command.method, path)
        .map_error([&](const std::string& error) {
          return fmt::format(
              "player {}: {}{}", player_ids[index], error,
              player_ids.size() > 1 ? ". Stopped; repeat the command for all players" : "");
        });
  };
  std::atomic<bool> has_failed = false;
  std::string first_error;
  RunConcurrentTasks(player_ids.size() - 1, clients.size(), [&](size_t index, size_t worker) {
    if (has_failed) return;
    const Result<std::string> body = send_request(index, worker);
    if (!body && !has_failed.exchange(true)) first_error = body.error();
  });
  if (has_failed) return MakeError(first_error);
  return send_request(player_ids.size() - 1, 0).map([&](const std::string& body) {
    PrintBody(options, body);
  });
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
      return SanctionPlayers(*options, moderation, *player_ids);
    });
  }
}

}  // namespace localemix
