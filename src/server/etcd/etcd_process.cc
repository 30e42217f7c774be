#include "server/etcd/etcd_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "net/file_descriptor.h"

namespace localemix {

Result<std::unique_ptr<EtcdProcess>> EtcdProcess::Spawn(const std::vector<std::string>& arguments,
                                                        LineHandler handle_line) {
  int descriptors[2];
  if (pipe2(descriptors, O_CLOEXEC) != 0) return MakeSystemError("cannot create a pipe");
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const auto get_path = [](const FileDescriptor& descriptor) {
    return fmt::format("/proc/self/fd/{}", descriptor.GetValue());
  };
  std::ifstream output(get_path(read_end));
  if (!output) return MakeSystemError("cannot open " + get_path(read_end));
  Result<ChildProcess> child =
      ChildProcess::Spawn(arguments, get_path(write_end), ProcessGroup::kInherited);
  if (!child) return MakeError(child.error());
  std::jthread reader([output = std::move(output), handle_line = std::move(handle_line)]() mutable {
    for (std::string line; std::getline(output, line);) {
      if (!line.empty()) handle_line(line);
    }
  });
  return std::make_unique<EtcdProcess>(std::move(reader), std::move(*child));
}

}  // namespace localemix
