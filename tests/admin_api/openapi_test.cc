#include <absl/strings/ascii.h>

#include "server/process/files.h"
#include "tests/admin_api/admin_api_fixture.h"

namespace localemix {
namespace {

using nlohmann::json;

class OpenApiTest : public AdminApiFixture {
 protected:
  const json& ResolveReference(const json& node) const {
    if (!node.contains("$ref")) return node;
    return document_.at(json::json_pointer(node["$ref"].get<std::string>().substr(1)));
  }

  // Covers the keywords that the document uses, and refuses undocumented properties.
  void ExpectConformance(const json& value, const json& schema_or_reference) const {
    const json& schema = ResolveReference(schema_or_reference);
    const bool is_integer = schema.at("type") == "integer" && value.is_number_integer();
    ASSERT_TRUE(is_integer || schema.at("type") == value.type_name()) << value << schema;
    if (schema.contains("enum")) {
      EXPECT_EQ(std::count(schema["enum"].begin(), schema["enum"].end(), value), 1) << value;
    } else if (value.is_object()) {
      for (const std::string key : schema.at("required")) EXPECT_TRUE(value.contains(key)) << key;
      for (const auto& item : value.items()) {
        ExpectConformance(item.value(), schema.at("properties").at(item.key()));
      }
    } else if (value.is_array()) {
      for (size_t index = 0; index < value.size(); ++index) {
        ExpectConformance(value[index], schema.contains("items")
                                            ? schema["items"]
                                            : schema.at("prefixItems").at(index));
      }
    }
  }

  // Sends every documented parameter, and checks both bodies. Returns that of the response.
  std::string CallOperation(const std::string& operation_id, const std::string& body = "") {
    SCOPED_TRACE(operation_id);
    const json operation = uncalled_operations_.at(operation_id);
    uncalled_operations_.erase(operation_id);
    AdminRequest request{.operation = operation_id, .body = body, .time = UnixTime{1000s}};
    for (const json& parameter : operation.value("parameters", json())) {
      if (ResolveReference(parameter).at("in") == "header") continue;
      const std::string name = ResolveReference(parameter).at("name");
      request.parameters.push_back({name, parameter_values_.value(name, "0")});
    }
    const HttpResponse response = SendRequest(request);
    EXPECT_EQ(response.status, 200) << response.body;
    EXPECT_EQ(operation.contains("requestBody"), !body.empty());
    if (!body.empty()) ExpectContent(body, operation.at("requestBody"));
    ExpectContent(response.body, ResolveReference(operation.at("responses").at("200")));
    return response.body;
  }

  void ExpectContent(const std::string& body, const json& description) const {
    const json& content = description.at("content");
    if (content.contains("application/octet-stream") || content.contains("text/plain")) return;
    ExpectConformance(json::parse(body), content.at("application/json").at("schema"));
  }

  const json document_ = json::parse(ReadFile(OPENAPI_FILE).value());
  const json parameter_values_ = {{"name", "Lima"},         {"id", "77"},
                                  {"linearizable", "true"}, {"speaker", "1"},
                                  {"listener", "2"},        {"limit", "10"},
                                  {"max_x", "50"},          {"max_y", "50"},
                                  {"create_only", "true"},  {"allow_incomplete", "false"},
                                  {"mixers_gone", "false"}, {"conflicting", "false"}};
  std::map<std::string, json> uncalled_operations_;
};

TEST_F(OpenApiTest, DescribesExactlyTheRoutesAndTheirBodies) {
  size_t documented_count = 0;
  for (const json& methods : document_.at("paths")) documented_count += methods.size();
  EXPECT_EQ(documented_count, GetAdminRoutes().size());
  for (const AdminRoute& route : GetAdminRoutes()) {
    const std::string method = absl::AsciiStrToLower(kHttpMethodNames[ToInteger(route.method)]);
    const json& operation = document_.at("paths").at(route.path).at(method);
    EXPECT_EQ(operation.at("operationId").get<std::string>(), route.operation);
    uncalled_operations_.emplace(route.operation, operation);
  }

  for (const char* id :
       {"getController", "getStatus", "getMap", "getDelays", "explainPair", "getView", "mutePlayer",
        "banPlayer", "kickPlayer", "listSanctions", "getSanction", "unmutePlayer", "unbanPlayer",
        "clearSanction", "addSite", "getCapacity", "listFailovers", "getPlayer"}) {
    CallOperation(id);
  }
  CallOperation("putMember", R"({"role": "mixer", "site": "Lima", "state": "active", "capacity": 5,
      "peer_address": "192.0.2.1:7000", "client_address": "192.0.2.1:7000"})");
  CallOperation("sanctionPlayers", R"({"action": "mute", "player_ids": ["5"]})");
  CallOperation("setSiteState", R"({"state": "draining"})");
  CallOperation("setMemberState", R"({"state": "active"})");
  CallOperation("removeMember");
  CallOperation("removeSite");
  CallOperation("setPolicy", R"({"policy": "nearest-routed"})");
  CallOperation("updateWorld",
                R"({"hearing_range": 30, "reference_distance": 1.5, "curve": "linear"})");
  mixers[NodeId{1}]->follower.SetUpdateHandler([](ByteView /*update*/) { return Result<>(); });
  CallOperation("sendUpdates", kSignedUpdate);
  AnswerRecordingQueries(*mixers[NodeId{1}], {{.payload = {0xF8, 0xFF, 0xFE}}});
  CallOperation("fetchRecording");
  CallOperation("restoreBackup", CallOperation("getBackup"));
  EXPECT_TRUE(uncalled_operations_.empty());
}

}  // namespace
}  // namespace localemix
