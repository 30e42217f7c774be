#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "cli/admin_command.h"
#include "cli/request_command.h"
#include "server/process/files.h"

namespace localemix {
namespace {

struct RecordingOptions {
  uint64_t player_id = 0;
  std::string output_file;
  std::string requester;
};

Result<> SaveRecording(const AdminOptions& admin, const RecordingOptions& options) {
  const std::string path = fmt::format("/v1/players/{}/recording?requester={}", options.player_id,
                                       EncodeUrlComponent(options.requester));
  const Result<std::string> body = SendAdminRequest(admin, {HttpMethod::kPost, path});
  if (!body) return MakeError(body.error());
  auto response = nlohmann::ordered_json::parse(*body, nullptr, /*allow_exceptions=*/false);
  std::string audio;
  if (!response.is_object() || !absl::Base64Unescape(response.value("ogg_opus", "?"), &audio))
    return MakeError("the response lacks a valid ogg_opus field");
  response.erase("ogg_opus");
  if (!admin.is_json) {
    for (auto& segment : response["segments"]) segment.erase("positions");
  }
  return WriteFileAtomically(options.output_file, audio).map([&] {
    PrintBody(admin, response.dump());
  });
}

}  // namespace

void AddRecordingCommand(CLI::App& admin) {
  CLI::App& command = *admin.add_subcommand(
      "recording", "Save a recorded player's last minute as Ogg Opus. --json adds the positions");
  const auto options = std::make_shared<RecordingOptions>();
  command.add_option("player_id", options->player_id, "The player's ID")
      ->transform(MakeDecimalValidator())
      ->required();
  command.add_option("file", options->output_file, "The file to write")->required();
  command.add_option("--requester", options->requester, "Who asks, for the controller's log")
      ->type_name("NAME")
      ->required();
  SetAction(command, [admin_options = AddAdminOptions(command), options] {
    return SaveRecording(*admin_options, *options);
  });
}

}  // namespace localemix
