#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace localemix {

// The path of the program `name` in the directory of the running executable.
std::filesystem::path GetSiblingProgram(const std::string& name);

enum class ProcessGroup { kNew, kInherited };

// The kernel kills the child when this process ends, however that happens, and so does the
// destructor.
class ChildProcess {
 public:
  // Searches PATH for `arguments[0]`. Appends standard output and standard error to `log_file`;
  // if that is empty, the child inherits them. May be called from any thread.
  static Result<ChildProcess> Spawn(const std::vector<std::string>& arguments,
                                    const std::filesystem::path& log_file = {},
                                    ProcessGroup group = ProcessGroup::kNew);

  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess();

  pid_t GetProcessId() const { return process_id_; }
  // Signals the child, and the rest of its process group if that is new.
  void SendSignal(int signal_number) const;
  // Returns the exit status (128 + N after signal N), or nullopt if it still runs after `timeout`.
  std::optional<int> WaitForExit(Duration timeout) const;

 private:
  ChildProcess() = default;

  // The first argument of kill and waitpid.
  pid_t GetTargetId() const { return group_ == ProcessGroup::kNew ? -process_id_ : process_id_; }

  pid_t process_id_ = -1;
  ProcessGroup group_{};
  std::shared_future<int> exit_status_;
};

// Returns the standard output and error of a program. Fails unless it exits with status 0 within
// `timeout`.
Result<std::string> CaptureProgramOutput(const std::vector<std::string>& arguments,
                                         Duration timeout);

}  // namespace localemix
