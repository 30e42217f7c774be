#include "server/etcd/protobuf_fields.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace localemix {
namespace {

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
  protozero::pbf_writer writer(output);
  for (const auto& [number, value] : fields) {
    if (const auto* bytes = std::get_if<std::string_view>(&value)) {
      writer.add_bytes(number, bytes->data(), bytes->size());
    } else {
      writer.add_uint64(number, std::get<uint64_t>(value));
    }
  }
  return output;
}

ProtobufFields::ProtobufFields(std::string_view input) {
  try {
    for (protozero::pbf_reader reader(input.data(), input.size()); reader.next();) {
      const uint64_t number = reader.tag();  // Valid only until the value is read.
      if (reader.wire_type() == protozero::pbf_wire_type::varint) {
        fields_.push_back({number, reader.get_uint64()});
      } else if (reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
        const protozero::data_view bytes = reader.get_view();
        fields_.push_back({number, std::string_view(bytes.data(), bytes.size())});
      } else {
        reader.skip();
      }
    }
  } catch (const protozero::exception&) {
    fields_.clear();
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
