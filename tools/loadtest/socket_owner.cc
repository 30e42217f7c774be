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

using PortsByLink = std::map<std::string, SocketOwners::key_type>;

uint16_t ParsePort(const std::string& address) {
  return std::stoi(address.substr(address.find(':') + 1), nullptr, 16);
}

// Returns each socket's ports, by the target of its links in /proc/PID/fd.
PortsByLink ListSockets() {
  enum Column { kLocalAddress = 1, kRemoteAddress = 2, kInode = 9 };
  PortsByLink sockets;
  std::ifstream table("/proc/net/tcp");
  std::string line;
  std::getline(table, line);  // The header.
  while (std::getline(table, line)) {
    const std::vector<std::string> columns = absl::StrSplit(line, ' ', absl::SkipEmpty());
    sockets.try_emplace(fmt::format("socket:[{}]", columns[kInode]),
                        ParsePort(columns[kLocalAddress]), ParsePort(columns[kRemoteAddress]));
  }
  return sockets;
}

}  // namespace

SocketOwners ListSocketOwners(std::span<const pid_t> process_groups) {
  const PortsByLink sockets = ListSockets();
  SocketOwners owners;
  for (const fs::directory_entry& process : fs::directory_iterator("/proc")) {
    const std::optional<pid_t> process_id = ParseInteger<pid_t>(process.path().filename().string());
    if (!process_id) continue;
    const auto group =
        std::find(process_groups.begin(), process_groups.end(), getpgid(*process_id));
    if (group == process_groups.end()) continue;
    // The process may exit or close descriptors meanwhile.
    std::error_code error;
    for (fs::directory_iterator entry(process.path() / "fd", error); entry != fs::end(entry);
         entry.increment(error)) {
      const auto socket = sockets.find(fs::read_symlink(entry->path(), error));
      if (socket != sockets.end()) owners[socket->second] = *group;
    }
  }
  return owners;
}

}  // namespace localemix
