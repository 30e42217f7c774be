// Builds the C example outside the source tree, in each way that the documentation offers.

#include <fmt/format.h>

#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using testing::HasSubstr;

constexpr char kProjectTemplate[] = R"(
cmake_minimum_required(VERSION 3.25)
project(game C)
{}
add_executable(listen listen.c)
target_link_libraries(listen PRIVATE localemix::localemix)
)";

class PackagingTest : public ClusterFixture {
 protected:
  void SetUp() override { RunCommand("cp '" SOURCE_DIRECTORY "/examples/listen.c' ."); }

  void BuildWithCMake(const std::string& import_commands, const std::string& flags) {
    ASSERT_TRUE(WriteFileAtomically(GetPath("CMakeLists.txt"),
                                    fmt::format(kProjectTemplate, import_commands)));
    RunCommand("cmake -G Ninja -B build " + flags);
    const RunningProgram build = StartCommand("cmake --build build --parallel 4");
    ASSERT_EQ(build.process.WaitForExit(8min), 0) << build.ReadOutput();
  }

  void ExpectProgramsHearAVoice(const std::vector<std::string>& programs) {
    StartCluster("--sites A");
    const RunningProgram speaker = StartSpeaker("--position 3,0,0");
    for (const std::string& program : programs) {
      EXPECT_THAT(RunCommand(program + " $(localemix token --player-id 1)"),
                  HasSubstr("heard a voice"));
    }
  }
};

TEST_F(PackagingTest, DebianPackagesServeCMakeAndPkgConfig) {
  RunCommand("cpack --config '" BUILD_DIRECTORY "/CPackConfig.cmake' -B packages");
  RunCommand("dpkg-deb --extract packages/localemix_*.deb root");
  RunCommand("dpkg-deb --extract packages/liblocalemix-dev_*.deb root");
  EXPECT_THAT(RunCommand("dpkg-deb --field packages/localemix_*.deb Depends"),
              testing::AllOf(HasSubstr("etcd-server"), HasSubstr("libopus0")));
  EXPECT_THAT(RunCommand("root/usr/bin/localemix cluster --help"), HasSubstr("status"));
  EXPECT_THAT(RunCommand("cat root/usr/lib/systemd/system/localemix-mixer@.service"),
              HasSubstr("localemix mixer --config /var/lib/localemix/mixer-%i/config.toml"));

  for (const std::string package : {"localemix", "liblocalemix-dev"}) {
    EXPECT_THAT(RunCommand("cat root/usr/share/doc/" + package + "/NOTICE"), HasSubstr("RFC 6716"));
  }

  BuildWithCMake("find_package(localemix 0.1 REQUIRED)", "-DCMAKE_PREFIX_PATH=$PWD/root/usr");
  RunCommand(
      "cc listen.c -o listen $(pkg-config --with-path root/usr/lib/pkgconfig --cflags --libs "
      "localemix)");
  ExpectProgramsHearAVoice({"build/listen", "LD_LIBRARY_PATH=root/usr/lib ./listen"});
}

TEST_F(PackagingTest, FetchContentBuildsTheClientWithoutTheServersDependencies) {
  // A repository of the sources as they are now, committed or not.
  const std::string git = "git --git-dir=origin.git --work-tree='" SOURCE_DIRECTORY "' ";
  RunCommand("git init --bare --initial-branch=main origin.git");
  RunCommand(git + "add --all");
  RunCommand(git + "-c user.name=Test -c user.email=test@localhost commit --message=Snapshot");

  BuildWithCMake(R"(
      include(FetchContent)
      FetchContent_Declare(localemix GIT_REPOSITORY file://${CMAKE_SOURCE_DIR}/origin.git GIT_TAG main)
      FetchContent_MakeAvailable(localemix))",
                 "");
  EXPECT_THAT(ReadFile(GetPath("build/CMakeCache.txt")).value(),
              testing::Not(testing::ContainsRegex("absl_DIR|Boost_|fmt_DIR|GTest_DIR|OPENSSL_")));
  ExpectProgramsHearAVoice({"build/listen"});
}

}  // namespace
}  // namespace localemix
