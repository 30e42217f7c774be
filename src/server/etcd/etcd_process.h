#pragma once

#include <functional>
#include <memory>
#include <thread>

#include "server/process/child_process.h"

namespace localemix {

// An etcd child process. Not all of its output is JSON, and none has this program's fields, so it
// does not share the log.
class EtcdProcess {
 public:
  using LineHandler = std::function<void(std::string_view line)>;

  // Calls `handle_line` on another thread for each line of output, until the destructor returns.
  static Result<std::unique_ptr<EtcdProcess>> Spawn(const std::vector<std::string>& arguments,
                                                    LineHandler handle_line);

  EtcdProcess(std::jthread reader, ChildProcess child)
      : reader_(std::move(reader)), child_(std::move(child)) {}

  const ChildProcess& GetChild() const { return child_; }

 private:
  std::jthread reader_;  // Ends when `child_` has been killed.
  ChildProcess child_;
};

}  // namespace localemix
