#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/text.h"
#include "server/admin/admin_api.h"

namespace localemix {

// Reads the parameters and JSON fields of an AdminRequest. After bad input a method returns a
// default value, and CheckInput returns the first error.
class RequestReader {
 public:
  explicit RequestReader(const AdminRequest& request);

  // Path and query parameters. One without a `fallback` is required.
  std::string ReadParameter(const std::string& name, std::optional<std::string> fallback = {});
  bool ReadFlag(const std::string& name, const std::string& fallback);
  template <typename T>
  T ReadIntegerParameter(const std::string& name, std::optional<std::string> fallback = {},
                         T minimum = std::numeric_limits<T>::min(),
                         T maximum = std::numeric_limits<T>::max()) {
    const std::string text = ReadParameter(name, std::move(fallback));
    const std::optional<T> value = ParseInteger<T>(text);
    if (value && *value >= minimum && *value <= maximum) return *value;
    RecordError(name + " " + QuoteText(text) + " is not an integer from " +
                std::to_string(minimum) + " to " + std::to_string(maximum));
    return minimum;
  }

  // Fields of the body, which is a JSON object.
  bool HasField(const std::string& name) { return GetFields().contains(name); }
  std::string ReadString(const std::string& name);
  float ReadFloat(const std::string& name);
  uint32_t ReadCount(const std::string& name);
  Address ReadAddress(const std::string& name);
  // Empty if the field is absent.
  std::vector<Address> ReadAddresses(const std::string& name, size_t max_count);
  // Each is an integer or a decimal string.
  std::vector<PlayerId> ReadPlayerIds(const std::string& name);

  // The body has one on each line that is not blank.
  std::vector<Bytes> ReadSignedUpdates();
  ByteView ReadRawBody() { return ToByteView(std::exchange(body_, {})); }

  template <typename T>
  T UnwrapResult(Result<T> result) {
    if (!result) RecordError(result.error());
    return std::move(result).value_or(T{});
  }

  // Also fails if the request has a parameter or field that was not read.
  Result<> CheckInput();

 private:
  nlohmann::json& GetFields();
  // Returns nullopt, and records an error, unless the field exists and satisfies `is_valid`.
  std::optional<nlohmann::json> TakeField(const std::string& name, std::string_view expected_type,
                                          bool (*is_valid)(const nlohmann::json&));
  void RecordError(const std::string& message);

  std::map<std::string, std::string> parameters_;     // Unread.
  std::string_view body_;                             // Unparsed.
  nlohmann::json fields_ = nlohmann::json::object();  // Unread.
  std::string error_;
};

}  // namespace localemix
