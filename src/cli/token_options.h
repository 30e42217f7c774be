#pragma once

// The flags with which `token` and `talk` mint a token.

#include <array>
#include <vector>

#include "cli/command.h"
#include "localemix/token.h"

namespace localemix {

struct TokenOptions {
  std::filesystem::path state_directory;
  std::filesystem::path key_file;                // Empty: the local cluster's.
  std::vector<std::string> bootstrap_addresses;  // Empty: the local cluster's.
  uint64_t player_id = 0;
  uint32_t instance = 0;
  std::array<float, 3> position{};
  float max_speed = 10;
  bool is_performer = false;
  bool is_muted = false;
  bool is_recorded = false;
  uint32_t speak_mask = 1;
  uint32_t hear_mask = 1;
  float reference_distance = 0;
  float max_ear_offset = 0;
  std::vector<localemix_channel_membership> channels;
  std::vector<uint64_t> blocked_ids;
  uint32_t lifetime_seconds = 300;
  uint64_t login_generation = 0;
};

// Returns the group that holds the flags.
CLI::App& AddTokenOptions(CLI::App& command, TokenOptions& options);

Result<std::string> MintTokenText(const TokenOptions& options);
Result<std::string> SignTeleportText(const TokenOptions& options, const std::string& token,
                                     uint32_t teleport_id);
Result<std::string> SignRoleText(const TokenOptions& options);
Result<std::string> SignUpdateText(const TokenOptions& options);

}  // namespace localemix
