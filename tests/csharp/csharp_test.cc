// Runs the tests of Program.cs under Mono.

#include "server/cluster/launcher.h"
#include "server/config/secrets.h"
#include "tests/support/program_fixture.h"

namespace localemix {
namespace {

class CSharpTest : public ProgramFixture {
 protected:
  void RunTest(const std::string& arguments) {
    StartCommand("LD_LIBRARY_PATH='" LIBRARY_DIRECTORY "' mono '" CSHARP_PROGRAM "' " + arguments)
        .ExpectExit(0);
  }
};

TEST_F(CSharpTest, DeclarationsMatchTheCHeaders) {
  RunTest("declarations '" INCLUDE_DIRECTORY "' declarations.cc");
  StartCommand("c++ -std=c++20 -fsyntax-only -I '" INCLUDE_DIRECTORY "' declarations.cc")
      .ExpectExit(0);
}

class CSharpClusterTest : public CSharpTest, public ::testing::WithParamInterface<const char*> {};

TEST_P(CSharpClusterTest, Passes) {
  Launcher launcher(PlanCluster({.sites = {"London"}}, GetPath(".localemix")).value());
  const ClusterLayout& layout = launcher.GetLayout();
  ASSERT_TRUE(WriteCluster(layout));
  const Result<> result = launcher.StartAll().and_then([&] { return launcher.WaitUntilReady(); });
  ASSERT_TRUE(result) << result.error();
  RunTest(std::string(GetParam()) + " '" +
          (layout.GetSecretsDirectory() / kTokenKeysFile).string() + "' " +
          FormatAddress(layout.SelectBootstrapAddresses(PlayerId{1}).front()));
  // The test's speaker has IsRecorded.
  StartCommand("localemix admin recording 2 2.opus --requester test").ExpectExit(0);
}

INSTANTIATE_TEST_SUITE_P(Mono, CSharpClusterTest,
                         ::testing::Values("conversation", "channel", "errors", "lifetime"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace localemix
