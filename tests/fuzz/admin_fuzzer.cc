// Requests to the admin API of a real controller. Each must be answered exactly once.

#include "base/serialization.h"
#include "map/map_backup.h"
#include "server/admin/admin_api.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/control_plane.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  const std::string draining = R"({"state": "draining"})";
  std::map<std::string_view, std::string> bodies = {
      {"setSiteState", draining},
      {"setMemberState", draining},
      {"putMember", R"({"role": "mixer", "site": "Site 1", "capacity": 9,
          "client_address": "192.0.2.1:7000", "peer_address": "192.0.2.1:7000"})"},
      {"setPolicy", R"({"policy": "nearest"})"},
      {"updateWorld", R"({"hearing_range": 30, "reference_distance": 1.5, "curve": "linear"})"},
      {"sanctionPlayers", R"({"action": "ban", "player_ids": [7, "8"]})"},
      {"restoreBackup", ToText(EncodeBackup({}))}};
  const std::vector<AdminParameter> parameters = {
      {"name", "Site 1"}, {"id", "2"}, {"player_id", "7"}};
  std::vector<Bytes> seeds;
  for (const AdminRoute& route : GetAdminRoutes()) {
    AdminRequest request{.operation = std::string(route.operation),
                         .body = bodies[route.operation]};
    for (const AdminParameter& parameter : parameters) {
      if (route.path.find('{' + parameter.name) != std::string::npos)
        request.parameters.push_back(parameter);
    }
    seeds.push_back(Serialize(request));
  }
  return seeds;
}

void RunFuzzInput(ByteView input) {
  ControlPlane plane({.site_count = 2, .controller_count = 1, .store_round_trip = 2ms});
  LOCALEMIX_CHECK(plane.WaitForConvergence());
  AdminApi api(plane.GetLeader());
  int unanswered_count = 0;
  Reader reader(input);
  for (AdminRequest request; reader.Read(request);) {
    ++unanswered_count;
    api.HandleRequest(request, [&](const HttpResponse& /*response*/) { --unanswered_count; });
    LOCALEMIX_CHECK(plane.network.RunUntil([&] { return unanswered_count == 0; }, 30s));
  }
  plane.network.RunFor(1s);
  LOCALEMIX_CHECK(unanswered_count == 0 && !::testing::Test::HasFailure());
}

}  // namespace localemix
