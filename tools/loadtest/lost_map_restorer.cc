#include "loadtest/lost_map_restorer.h"

#include <algorithm>

#include "server/http/http_client.h"
#include "server/process/child_process.h"

namespace localemix {

bool NeedsRestore(const ClusterLayout& layout) {
  return std::ranges::all_of(
      layout.GetProcesses(ProcessRole::kController), [](const ProcessLayout& controller) {
        const Result<HttpResponse> response =
            SendHttpRequest({.server = controller.http_listen, .path = "/readyz"});
        return response && response->body.starts_with("etcd-lost-data");
      });
}

void RestoreNewestMap(const ClusterLayout& layout) {
  const auto run_admin_command = [&](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(),
                     {"env", "LOCALEMIX_STATE_DIRECTORY=" + layout.directory.string(),
                      GetSiblingProgram("localemix"), "admin"});
    const Result<ChildProcess> process =
        ChildProcess::Spawn(arguments, layout.directory / "restore.log");
    return process && process->WaitForExit(20s) == 0;
  };
  const std::filesystem::path file = layout.directory / "latest.backup";
  std::filesystem::remove(file);
  if (run_admin_command({"backup", "--linearizable", "false", file}))
    run_admin_command({"restore", file});
}

}  // namespace localemix
