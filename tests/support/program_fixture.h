#pragma once

#include <gmock/gmock.h>

#include "net/clock.h"
#include "server/process/child_process.h"
#include "server/process/files.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

struct RunningProgram {
  std::string ReadOutput() const { return ReadFile(log_file).value(); }

  // Returns the output.
  std::string ExpectExit(int expected_status) const {
    EXPECT_EQ(process.WaitForExit(60s), expected_status) << ReadOutput();
    return ReadOutput();
  }

  void ExpectOutput(const std::string& expected_text) const {
    WaitUntil([&] { return ReadOutput().find(expected_text) != std::string::npos; }, 30s);
    EXPECT_THAT(ReadOutput(), ::testing::HasSubstr(expected_text));
  }

  ChildProcess process;
  std::filesystem::path log_file;
};

// Runs shell commands as a user types them: in an empty directory, with the build's programs on
// PATH.
class ProgramFixture : public ::testing::Test {
 protected:
  RunningProgram StartCommand(const std::string& command) {
    const std::filesystem::path log_file = GetPath(std::to_string(++command_count_) + ".log");
    const std::string script = R"(cd "$0" && PATH="$1:$PATH" && exec env )" + command;
    return {ChildProcess::Spawn({"sh", "-c", script, GetPath(""), GetSiblingProgram("")}, log_file)
                .value(),
            log_file};
  }

  std::filesystem::path GetPath(const std::string& name) const {
    return directory_.GetPath() / name;
  }

 private:
  TemporaryDirectory directory_;
  int command_count_ = 0;
};

}  // namespace localemix
