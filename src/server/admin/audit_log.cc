#include "server/admin/audit_log.h"

#include <fmt/format.h>

#include "protocol/signed_state.h"
#include "server/admin/admin_request.h"
#include "server/process/log.h"

namespace localemix {
namespace {

// journald splits a line of over 48 KiB.
constexpr size_t kMaxPlayersPerLine = 1000;
constexpr size_t kMaxLoggedBodySize = 1024;

struct AuditRecord {
  std::string input;
  std::vector<uint64_t> player_ids;
};

AuditRecord SummarizeRequest(const AdminRequest& request) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : request.parameters)
    parts.push_back(fmt::format("{}={}", name, value));
  AuditRecord record;
  RequestReader reader(request);
  if (request.operation == "sanctionPlayers") {
    parts.push_back("action=" + reader.ReadString("action").substr(0, kMaxLoggedBodySize));
    for (const PlayerId id : reader.ReadPlayerIds("player_ids"))
      record.player_ids.push_back(ToInteger(id));
  } else if (request.operation == "sendUpdates") {
    for (const Bytes& update : reader.ReadSignedUpdates()) {
      if (const Result<PlayerState> state = ReadSignedUpdate(update))
        record.player_ids.push_back(ToInteger(state->player_id));
    }
  } else if (request.operation != "restoreBackup" && !request.body.empty()) {
    parts.push_back(request.body.substr(0, kMaxLoggedBodySize));
  }
  record.input = fmt::to_string(fmt::join(parts, " "));
  return record;
}

}  // namespace

void LogAdminRequest(const AdminRequest& request, HttpAccess role, int status) {
  const AuditRecord record = SummarizeRequest(request);
  std::span<const uint64_t> remainder = record.player_ids;
  do {
    const auto player_ids = remainder.first(std::min(remainder.size(), kMaxPlayersPerLine));
    remainder = remainder.subspan(player_ids.size());
    LogAudit("admin_request", {{"operation", request.operation},
                               {"role", kHttpRoleNames[ToInteger(role)]},
                               {"status", status},
                               {"input", record.input},
                               {"player_ids", fmt::to_string(fmt::join(player_ids, ","))}});
  } while (!remainder.empty());
}

}  // namespace localemix
