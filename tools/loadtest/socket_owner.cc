#include "loadtest/socket_owner.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "base/text.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

// Returns the target of the socket's links in /proc/PID/fd.
std::optional<std::string> FindSocketLink(uint16_t local_port, uint16_t remote_port) {
  enum Column { kLocalAddress = 1, kRemoteAddress = 2, kInode = 9 };
  const std::string local_suffix = fmt::format(":{:04X}", local_port);
  const std::string remote_suffix = fmt::format(":{:04X}", remote_port);
  std::ifstream table("/proc/net/tcp");
  for (std::string line; std::getline(table, line);) {
    if (line.find(local_suffix) == std::string::npos) continue;
    const std::vector<std::string> columns = absl::StrSplit(line, ' ', absl::SkipEmpty());
    if (columns[kLocalAddress].ends_with(local_suffix) &&
        columns[kRemoteAddress].ends_with(remote_suffix)) {
      return fmt::format("socket:[{}]", columns[kInode]);
    }
  }
  return std::nullopt;
}

// The process may exit or close descriptors meanwhile.
bool HasDescriptor(const fs::path& process_directory, const std::string& link) {
  std::error_code error;
  for (fs::directory_iterator entry(process_directory / "fd", error); entry != fs::end(entry);
       entry.increment(error)) {
    if (fs::read_symlink(entry->path(), error) == link) return true;
  }
  return false;
}

}  // namespace

std::optional<pid_t> FindSocketOwner(uint16_t local_port, uint16_t remote_port,
                                     std::span<const pid_t> process_groups) {
  const std::optional<std::string> link = FindSocketLink(local_port, remote_port);
  if (!link) return std::nullopt;
  for (const fs::directory_entry& entry : fs::directory_iterator("/proc")) {
    const std::optional<pid_t> process_id = ParseInteger<pid_t>(entry.path().filename().string());
    if (!process_id) continue;
    const auto group =
        std::find(process_groups.begin(), process_groups.end(), getpgid(*process_id));
    if (group != process_groups.end() && HasDescriptor(entry.path(), *link)) return *group;
  }
  return std::nullopt;
}

}  // namespace localemix
