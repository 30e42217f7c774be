#include "server/etcd/protobuf_fields.h"

#include "base/serialization.h"
#include "base/text.h"

namespace localemix {
namespace {

// A field's tag is its number times 8, plus one of these.
constexpr uint64_t kVarint = 0;
constexpr uint64_t kLengthDelimited = 2;

template <typename T>
std::vector<T> FindValues(const std::vector<ProtobufField>& fields, uint64_t number) {
  std::vector<T> values;
  for (const ProtobufField& field : fields) {
    const T* value = std::get_if<T>(&field.value);
    if (field.number == number && value != nullptr) values.push_back(*value);
  }
  return values;
}

}  // namespace

std::string EncodeProtobuf(std::initializer_list<ProtobufField> fields) {
  std::string output;
  const auto append_value = [&](const auto& value) { output += ToStringView(Serialize(value)); };
  for (const ProtobufField& field : fields) {
    const bool is_integer = std::holds_alternative<uint64_t>(field.value);
    append_value(field.number * 8 + (is_integer ? kVarint : kLengthDelimited));
    std::visit(append_value, field.value);
  }
  return output;
}

ProtobufFields::ProtobufFields(std::string_view input) {
  Reader reader(ToByteView(input));
  uint64_t integer = 0;
  ByteView bytes;
  for (uint64_t tag = 0; reader.Read(tag);) {
    if (tag % 8 == kVarint && reader.Read(integer)) {
      fields_.push_back({tag / 8, integer});
    } else if (tag % 8 == kLengthDelimited && reader.Read(bytes)) {
      fields_.push_back({tag / 8, ToStringView(bytes)});
    } else {
      break;
    }
  }
}

uint64_t ProtobufFields::GetInteger(uint64_t number) const {
  const std::vector<uint64_t> values = GetIntegers(number);
  return values.empty() ? 0 : values.back();
}

std::string_view ProtobufFields::GetBytes(uint64_t number) const {
  const auto values = FindValues<std::string_view>(fields_, number);
  return values.empty() ? std::string_view() : values.back();
}

std::vector<uint64_t> ProtobufFields::GetIntegers(uint64_t number) const {
  return FindValues<uint64_t>(fields_, number);
}

}  // namespace localemix
