#pragma once

// Access by field number to the protobuf messages in etcd's files.

#include <string>
#include <string_view>
#include <variant>
#include <vector>

namespace localemix {

struct ProtobufField {
  uint64_t number = 0;
  std::variant<uint64_t, std::string_view> value;
};

std::string EncodeProtobuf(std::initializer_list<ProtobufField> fields);

// The fields of `input`, or none if it is malformed. Points into `input`.
class ProtobufFields {
 public:
  explicit ProtobufFields(std::string_view input);

  // An absent field is 0 or empty.
  uint64_t GetInteger(uint64_t number) const;
  std::string_view GetBytes(uint64_t number) const;
  // The values of a repeated field that is not packed.
  std::vector<uint64_t> GetIntegers(uint64_t number) const;

 private:
  std::vector<ProtobufField> fields_;
};

}  // namespace localemix
