// The gateway uses protobuf's JSON mapping: bytes are base64, 64-bit integers are strings, and a
// field with its default value is omitted.

#include "server/etcd/etcd_transaction.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

namespace localemix {
namespace {

using nlohmann::json;

constexpr char kUnusedKey[] = "/localemix/unused";

json FormatRange(const EtcdKeyRange& range) {
  return {{"key", absl::Base64Escape(range.key)}, {"range_end", absl::Base64Escape(range.end)}};
}

json FormatCondition(const EtcdCondition& condition) {
  const std::string key = absl::Base64Escape(condition.key);
  if (condition.kind == EtcdCondition::Kind::kEqual) {
    return {{"key", key}, {"target", "VALUE"}, {"value", absl::Base64Escape(condition.value)}};
  }
  if (condition.kind == EtcdCondition::Kind::kRevision) {
    return {{"key", key}, {"target", "MOD"}, {"mod_revision", condition.value}};
  }
  const char* result = condition.kind == EtcdCondition::Kind::kAbsent ? "EQUAL" : "GREATER";
  return {{"key", key}, {"target", "VERSION"}, {"result", result}, {"version", "0"}};
}

json FormatTransaction(const EtcdTransaction& transaction) {
  json request;
  for (const EtcdCondition& condition : transaction.conditions) {
    json& comparison = request["compare"].emplace_back(FormatCondition(condition));
    comparison["range_end"] = absl::Base64Escape(condition.end);
  }
  // etcd serves a transaction without writes by ReadIndex, which can be stale after its leader has
  // paused (etcd issue 20418). This deletion changes nothing, but counts as a write.
  request["failure"].emplace_back()["request_delete_range"] = FormatRange({kUnusedKey});
  json& operations = request["success"];
  for (const EtcdKeyRange& range : transaction.reads) {
    json& read = operations.emplace_back()["request_range"] = FormatRange(range);
    read["keys_only"] = range.omits_values;
  }
  for (const EtcdEntry& entry : transaction.puts) {
    operations.emplace_back()["request_put"] = {{"key", absl::Base64Escape(entry.key)},
                                                {"value", absl::Base64Escape(entry.value)}};
  }
  for (const EtcdKeyRange& range : transaction.deletions) {
    operations.emplace_back()["request_delete_range"] = FormatRange(range);
  }
  return request;
}

// Like the accessors of nlohmann::json, this and ParseResponse throw on malformed input.
std::string DecodeBase64(const std::string& text) {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) throw std::invalid_argument("invalid base64");
  return bytes;
}

EtcdResponse ParseResponse(json& body) {
  EtcdResponse response{.has_succeeded = body.value("succeeded", false),
                        .revision = std::stoull(body.at("header").value("revision", "0"))};
  for (json& operation : body["responses"]) {
    for (const json& entry : operation["response_range"]["kvs"]) {
      response.entries.push_back({DecodeBase64(entry.at("key")),
                                  DecodeBase64(entry.value("value", "")),
                                  std::stoull(entry.value("mod_revision", "0")),
                                  std::stoull(entry.value("version", "0"))});
    }
  }
  return response;
}

}  // namespace

Result<EtcdResponse> RunTransaction(EtcdClient& client, const EtcdTransaction& transaction) {
  Result<json> body = client.CallMethod("/v3/kv/txn", FormatTransaction(transaction));
  if (!body) return MakeError(body.error());
  try {
    return ParseResponse(*body);
  } catch (const std::exception& error) {
    return MakeError(std::string("etcd's response is malformed: ") + error.what());
  }
}

Result<> CompactRevisions(EtcdClient& client, uint64_t revision) {
  return client.CallMethod("/v3/kv/compaction", {{"revision", std::to_string(revision)}})
      .map([](const json& /*response*/) {});
}

}  // namespace localemix
