#include "server/process/child_process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "base/text.h"
#include "net/file_descriptor.h"
#include "server/process/files.h"

namespace localemix {
namespace {

struct SpawnRequest {
  std::vector<char*> arguments;
  int output = -1;
  ProcessGroup group{};
  pid_t parent_id = getpid();
  std::atomic<int> error_number = 0;  // Set by the child if it cannot execute the program.
};

// Shares the parent's memory until it executes the program, so it only makes system calls.
void ExecuteChild(SpawnRequest& request) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != request.parent_id) return;
  if (request.group == ProcessGroup::kNew) setpgid(0, 0);
  if (request.output >= 0) {
    dup2(request.output, STDOUT_FILENO);
    dup2(request.output, STDERR_FILENO);
  }
  close_range(STDERR_FILENO + 1, ~0U, 0);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  execvp(request.arguments[0], request.arguments.data());
  request.error_number = errno;
}

// Unlike fork, this copies no page tables, which would stall the parent's other threads. Unlike
// posix_spawn, it can set the parent-death signal.
pid_t ForkChild(SpawnRequest& request) {
  const pid_t process_id = vfork();
  if (process_id == 0) {
    ExecuteChild(request);
    _exit(1);
  }
  if (process_id < 0) request.error_number = errno;
  return process_id;
}

// Leaves the child a zombie, so that its ID is not reused while it may still be signalled.
int WaitForExitStatus(pid_t process_id) {
  siginfo_t status{};
  while (waitid(P_PID, process_id, &status, WEXITED | WNOWAIT) != 0 && errno == EINTR) continue;
  return status.si_code == CLD_EXITED ? status.si_status : 128 + status.si_status;
}

}  // namespace

std::filesystem::path GetSiblingProgram(const std::string& name) {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename(name);
}

Result<ChildProcess> ChildProcess::Spawn(const std::vector<std::string>& arguments,
                                         const std::filesystem::path& log_file,
                                         ProcessGroup group) {
  FileDescriptor output;
  if (!log_file.empty()) {
    output =
        FileDescriptor(open(log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    if (!output.IsValid()) return MakeSystemError("cannot open " + log_file.string());
  }
  SpawnRequest request{.output = output.GetValue(), .group = group};
  for (const std::string& argument : arguments) {
    request.arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  request.arguments.push_back(nullptr);

  prctl(PR_SET_CHILD_SUBREAPER, 1UL);  // Lets the destructor wait for the whole process group.

  // The kernel sends the parent-death signal when the creating thread ends, so each child is
  // created by a thread that lives as long as the child does.
  std::promise<pid_t> promise;
  std::future<pid_t> process_id = promise.get_future();
  ChildProcess child;
  child.group_ = group;
  child.exit_status_ =
      std::async(std::launch::async, [&request, promise = std::move(promise)]() mutable {
        const pid_t child_id = ForkChild(request);
        promise.set_value(child_id);
        return child_id < 0 ? 0 : WaitForExitStatus(child_id);
      });
  child.process_id_ = process_id.get();
  if (request.error_number == 0) return child;
  errno = request.error_number;
  return MakeSystemError("cannot execute " + arguments[0]);
}

ChildProcess::ChildProcess(ChildProcess&& other) noexcept { *this = std::move(other); }

ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept {
  std::swap(process_id_, other.process_id_);
  std::swap(group_, other.group_);
  std::swap(exit_status_, other.exit_status_);
  return *this;
}

ChildProcess::~ChildProcess() {
  if (process_id_ <= 0) return;
  SendSignal(SIGKILL);
  exit_status_.wait();
  while (waitpid(GetTargetId(), nullptr, 0) > 0) continue;
}

void ChildProcess::SendSignal(int signal_number) const {
  LOCALEMIX_CHECK(process_id_ > 0);
  kill(GetTargetId(), signal_number);
}

std::optional<int> ChildProcess::WaitForExit(Duration timeout) const {
  if (exit_status_.wait_for(timeout) != std::future_status::ready) return std::nullopt;
  return exit_status_.get();
}

Result<std::string> CaptureProgramOutput(const std::vector<std::string>& arguments,
                                         Duration timeout) {
  const FileDescriptor file(memfd_create("output", MFD_CLOEXEC));
  const auto child =
      ChildProcess::Spawn(arguments, fmt::format("/proc/self/fd/{}", file.GetValue()));
  if (!child) return MakeError(child.error());
  const std::optional<int> status = child->WaitForExit(timeout);
  if (!status)
    return MakeError(fmt::format("{} timed out after {} ms", arguments[0], timeout / 1ms));
  Result<std::string> output = ReadToEnd(file, "the output of " + arguments[0]);
  if (*status == 0 || !output) return output;
  return MakeError(
      fmt::format("{} exited with status {}: {}", arguments[0], *status, QuoteText(*output)));
}

}  // namespace localemix
