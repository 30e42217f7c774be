#include "server/admin/admin_request.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include "net/socket_address.h"
#include "protocol/token.h"

namespace localemix {
namespace {

Result<std::vector<Bytes>> ParseUpdateLines(ByteView body) {
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(body.begin(), body.end()), '\n');
  std::vector<Bytes> updates;
  for (size_t index = 0; index < lines.size(); ++index) {
    const std::string_view text = TrimText(lines[index]);
    if (text.empty()) continue;
    Result<Bytes> update = ParseSignedState(text);
    if (!update) return MakeError(fmt::format("line {}: {}", index + 1, update.error()));
    updates.push_back(std::move(*update));
  }
  if (updates.empty()) return MakeError("expected a body with one signed update on each line");
  if (updates.size() > kMaxBulkPlayerCount) {
    return MakeError(fmt::format("the body has {} updates, but at most {} are allowed",
                                 updates.size(), kMaxBulkPlayerCount));
  }
  return updates;
}

}  // namespace

using nlohmann::json;

RequestReader::RequestReader(const AdminRequest& request) : body_(request.body) {
  for (const AdminParameter& parameter : request.parameters) {
    if (!parameters_.emplace(parameter.name, parameter.value).second) {
      RecordError(fmt::format("parameter {} is given twice", QuoteText(parameter.name)));
    }
  }
}

std::string RequestReader::ReadParameter(const std::string& name,
                                         std::optional<std::string> fallback) {
  if (const auto entry = parameters_.extract(name)) return entry.mapped();
  if (!fallback) RecordError(fmt::format("parameter {} is missing", name));
  return std::move(fallback).value_or("");
}

bool RequestReader::ReadFlag(const std::string& name, const std::string& fallback) {
  const std::string text = ReadParameter(name, fallback);
  if (text != "true" && text != "false") {
    RecordError(fmt::format("{} {} is neither true nor false", name, QuoteText(text)));
  }
  return text == "true";
}

json& RequestReader::GetFields() {
  if (body_.empty()) return fields_;
  // The parser takes a null byte for the end of its input.
  if (const size_t offset = body_.find('\0'); offset != std::string_view::npos) {
    RecordError(fmt::format("the body is not valid JSON: null byte at offset {}", offset));
  }
  try {
    json body = json::parse(body_);
    if (body.is_object()) {
      fields_ = std::move(body);
    } else {
      RecordError(fmt::format("the body {} is not a JSON object", QuoteText(body_)));
    }
  } catch (const json::exception& error) {
    RecordError(fmt::format("the body is not valid JSON: {:.200}", error.what()));
  }
  body_ = {};
  return fields_;
}

std::optional<json> RequestReader::TakeField(const std::string& name,
                                             std::string_view expected_type,
                                             bool (*is_valid)(const json&)) {
  if (!HasField(name)) {
    RecordError(fmt::format("field {} is missing", name));
    return std::nullopt;
  }
  std::optional<json> value(std::in_place, std::move(fields_[name]));
  fields_.erase(name);
  if (is_valid(*value)) return value;
  // Serializing a structure recurses, and its depth is the sender's choice.
  const std::string text = value->is_structured() ? value->type_name() : value->dump();
  RecordError(fmt::format("field {} must be {}, not {:.64}", name, expected_type, text));
  return std::nullopt;
}

std::string RequestReader::ReadString(const std::string& name) {
  const auto is_valid = [](const json& value) { return value.is_string(); };
  return TakeField(name, "a string", is_valid).value_or("");
}

float RequestReader::ReadFloat(const std::string& name) {
  const auto is_valid = [](const json& value) {
    return value.is_number() && std::abs(value.get<double>()) <= std::numeric_limits<float>::max();
  };
  return TakeField(name, "a single-precision number", is_valid).value_or(0);
}

uint32_t RequestReader::ReadCount(const std::string& name) {
  const auto is_valid = [](const json& value) {
    return value.is_number_unsigned() && value.get<uint64_t>() <= UINT32_MAX;
  };
  return TakeField(name, "an unsigned 32-bit integer", is_valid).value_or(0);
}

Address RequestReader::ReadAddress(const std::string& name) {
  const Result<Address> address = ParseAddress(ReadString(name));
  if (!address) {
    RecordError(fmt::format("field {}: {}", name, address.error()));
  } else if (const Result<> result = CheckAdvertisedAddress(*address); !result) {
    RecordError(fmt::format("field {} is {}: {}", name, FormatAddress(*address), result.error()));
  }
  return address.value_or(Address{});
}

std::vector<Address> RequestReader::ReadAddresses(const std::string& name, size_t max_count) {
  if (!HasField(name)) return {};
  const auto is_valid = [](const json& value) {
    return value.is_array() &&
           std::all_of(value.begin(), value.end(), std::mem_fn(&json::is_string));
  };
  std::vector<Address> addresses;
  Result<> result;
  for (const json& text :
       TakeField(name, "an array of strings", is_valid).value_or(json::array())) {
    if (!result) break;
    result = ParseAddress(text.get<std::string>()).map([&](const Address& address) {
      addresses.push_back(address);
    });
  }
  if (result) result = CheckAdvertisedAddresses(addresses, max_count);
  if (result) return addresses;
  RecordError(fmt::format("field {}: {}", name, result.error()));
  return {};
}

std::vector<PlayerId> RequestReader::ReadPlayerIds(const std::string& name) {
  const auto is_valid = [](const json& value) { return value.is_array(); };
  const json values = TakeField(name, "an array", is_valid).value_or(json::array());
  if (values.empty() || values.size() > kMaxBulkPlayerCount) {
    RecordError(fmt::format("field {} has {} players, but needs 1 to {}", name, values.size(),
                            kMaxBulkPlayerCount));
    return {};
  }
  std::vector<PlayerId> player_ids;
  for (const json& value : values) {
    const std::string text = value.is_string()       ? value.get<std::string>()
                             : value.is_structured() ? value.type_name()
                                                     : value.dump();
    const std::optional<uint64_t> id = ParseInteger<uint64_t>(text);
    if (!id) {
      RecordError(fmt::format("field {}[{}] must be an unsigned 64-bit integer, not {}", name,
                              player_ids.size(), QuoteText(text)));
      return {};
    }
    player_ids.push_back(PlayerId{*id});
  }
  return player_ids;
}

std::vector<Bytes> RequestReader::ReadSignedUpdates() {
  return UnwrapResult(ParseUpdateLines(ReadRawBody()));
}

Result<> RequestReader::CheckInput() {
  if (!parameters_.empty()) {
    RecordError(fmt::format("parameter {} is unknown", QuoteText(parameters_.begin()->first)));
  }
  if (!GetFields().empty()) {
    RecordError(fmt::format("field {} is unknown", QuoteText(fields_.begin().key())));
  }
  if (!error_.empty()) return MakeError(error_);
  return {};
}

void RequestReader::RecordError(const std::string& message) {
  if (error_.empty()) error_ = message;
}

}  // namespace localemix
