// `admin backup --linearizable false` with controllers whose copies differ.

#include <list>

#include "base/text.h"
#include "map/map_backup.h"
#include "net/socket_address.h"
#include "server/http/http_server.h"
#include "server/process/files.h"
#include "tests/support/program_fixture.h"

namespace localemix {
namespace {

HttpResponse MakeBackupResponse(uint64_t epoch) {
  LocaleMap map;
  EXPECT_TRUE(map.ApplyDelta({.epoch = Epoch{epoch}}));
  return {.body = std::string(ToStringView(EncodeBackup(map)))};
}

class BackupCommandTest : public ProgramFixture {
 protected:
  void SetUp() override { ASSERT_TRUE(WriteFileAtomically(GetPath("token"), token_)); }

  void AddController(const HttpResponse& response) {
    HttpServer& server = servers_.emplace_back(token_);
    server.AddRoute(HttpMethod::kGet, "/v1/backup",
                    [=](const HttpRequest& /*request*/) { return response; });
    command_ += (servers_.size() == 1 ? " --controllers " : ",") +
                FormatAddress(server.Start(MakeIpv4Address(kLoopbackIp, 0)).value());
  }

  const std::string token_ = std::string(64, 'a');
  std::string command_ =
      "localemix admin backup map.backup --linearizable false --admin-token-file token";
  std::list<HttpServer> servers_;
};

TEST_F(BackupCommandTest, SavesTheNewestCopy) {
  for (const uint64_t epoch : {1, 3, 2}) AddController(MakeBackupResponse(epoch));
  AddController(MakeHttpError(503, "the map has no epoch yet"));
  StartCommand(command_).ExpectExit(0);
  EXPECT_EQ(ReadFile(GetPath("map.backup")), MakeBackupResponse(3).body);
}

TEST_F(BackupCommandTest, FailsIfAnyControllerKnowsOfALostEpoch) {
  AddController(MakeBackupResponse(1));
  AddController(MakeHttpError(503, "pass allow_incomplete=true (--allow-incomplete)"));
  EXPECT_THAT(StartCommand(command_).ExpectExit(1), testing::HasSubstr("--allow-incomplete"));
}

}  // namespace
}  // namespace localemix
