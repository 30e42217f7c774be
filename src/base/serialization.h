#pragma once

// The one binary encoding of every packet body, token and stored record:
//
//   bool, 8-bit integer    one byte
//   unsigned integer       LEB128
//   signed integer, time   zigzag, then LEB128; times are microseconds
//   enum                   its underlying integer; at most `kMaxValue` where that is declared
//   float                  IEEE 754 binary32, little-endian, finite
//   optional               a bool, then the value
//   variant                the alternative's index, then its value
//   std::array             its elements
//   other sequence         the element count, then the elements
//   struct                 the members that LOCALEMIX_FIELDS lists
//
// Two forms let the wire protocol grow without a new version. A reader skips what it does not know:
//
//   optional fields        after a struct's members and until the end of the input, each present
//                          member of LOCALEMIX_OPTIONAL_FIELDS: its index, its size, its value
//   message                a variant that starts with UnknownMessage: the index, the size, the
//   value

#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <optional>
#include <type_traits>
#include <utility>
#include <variant>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

// Lists std::optional members. New ones go at the end. The struct must be a whole packet body or
// message, because these fields extend to the end of the input.
#define LOCALEMIX_OPTIONAL_FIELDS(...) LOCALEMIX_DEFINE_TIE(TieOptionalFields, __VA_ARGS__)

namespace localemix {

// Stands for a message of a later release.
struct UnknownMessage {
  LOCALEMIX_FIELDS()
};

template <typename T>
size_t GetSerializedSize(const T& value);

namespace serialization_internal {

static_assert(std::endian::native == std::endian::little);

// Bounds decoded times, so that sums of a few of them cannot overflow.
inline constexpr int64_t kMaxMicroseconds = kDistantFuture.time_since_epoch().count();

// clang-format off
template <typename T> concept Struct = requires(T value) { value.TieFields(); };
template <typename T> concept Optional = requires(T value) { value.has_value(); };
template <typename T> concept Variant = requires(T value) { value.valueless_by_exception(); };
template <typename T> concept Extensible = requires(T value) { value.TieOptionalFields(); };
template <typename T> concept Message =
    std::is_same_v<std::variant_alternative_t<0, T>, UnknownMessage>;
template <typename T> concept Instant = requires(T value) { value.time_since_epoch(); };
template <typename T> concept FixedArray = requires { std::tuple_size<T>::value; };
template <typename T> concept ByteSequence =
    std::is_same_v<typename T::value_type, uint8_t> || std::is_same_v<typename T::value_type, char>;
// clang-format on

}  // namespace serialization_internal

// Appends values to a fixed buffer. Past its end, it only counts the bytes that are needed.
class Writer {
 public:
  explicit Writer(MutableByteView buffer) : buffer_(buffer) {}

  template <typename T>
  void Write(const T& value) {
    namespace internal = serialization_internal;
    if constexpr (std::is_enum_v<T>) {
      Write(ToInteger(value));
    } else if constexpr (std::is_integral_v<T> && sizeof(T) == 1) {
      WriteByte(static_cast<uint8_t>(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      uint64_t remainder = value;
      for (; remainder >= 0x80; remainder >>= 7) WriteByte(static_cast<uint8_t>(remainder | 0x80));
      WriteByte(static_cast<uint8_t>(remainder));
    } else if constexpr (std::is_integral_v<T>) {
      const int64_t wide = value;
      Write((static_cast<uint64_t>(wide) << 1) ^ static_cast<uint64_t>(wide >> 63));
    } else if constexpr (std::is_same_v<T, float>) {
      WriteRaw(&value, sizeof(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
      Write(value.count());
    } else if constexpr (internal::Instant<T>) {
      Write(value.time_since_epoch());
    } else if constexpr (internal::Struct<T>) {
      std::apply([&](const auto&... fields) { (this->Write(fields), ...); }, value.TieFields());
      if constexpr (internal::Extensible<T>) WriteOptionalFields(value.TieOptionalFields());
    } else if constexpr (internal::Optional<T>) {
      Write(value.has_value());
      if (value) Write(*value);
    } else if constexpr (internal::Variant<T>) {
      Write(value.index());
      std::visit(
          [&](const auto& alternative) {
            if constexpr (internal::Message<T>) this->Write(GetSerializedSize(alternative));
            this->Write(alternative);
          },
          value);
    } else {
      if constexpr (!internal::FixedArray<T>) Write(value.size());
      if constexpr (internal::ByteSequence<T>) {
        WriteRaw(value.data(), value.size());
      } else {
        for (const auto& element : value) Write(element);
      }
    }
  }

  // Appends `size` bytes with no length prefix.
  void WriteRaw(const void* data, size_t size) {
    if (size > 0 && size_ < buffer_.size() && size <= buffer_.size() - size_)
      std::memcpy(&buffer_[size_], data, size);
    size_ += size;
  }

  size_t GetSize() const { return size_; }
  bool HasOverflowed() const { return size_ > buffer_.size(); }

 private:
  template <typename... Fields>
  void WriteOptionalFields(const std::tuple<Fields&...>& fields) {
    size_t index = 0;
    [[maybe_unused]] const auto write_field = [&](const auto& field) {
      if (field) {
        this->Write(index);
        this->Write(GetSerializedSize(*field));
        this->Write(*field);
      }
      ++index;
    };
    std::apply([&](const auto&... field) { (write_field(field), ...); }, fields);
  }

  void WriteByte(uint8_t byte) {
    if (size_ < buffer_.size()) buffer_[size_] = byte;
    ++size_;
  }

  MutableByteView buffer_;
  size_t size_ = 0;
};

// Decodes values from untrusted bytes. A decoded ByteView points into the input.
class Reader {
 public:
  explicit Reader(ByteView input) : input_(input) {}

  // Returns false, leaving `value` unspecified, if the input is truncated or out of range.
  template <typename T>
  [[nodiscard]] bool Read(T& value) {
    namespace internal = serialization_internal;
    if constexpr (std::is_enum_v<T>) {
      return ReadEnum(value);
    } else if constexpr (std::is_integral_v<T>) {
      return ReadInteger(value);
    } else if constexpr (std::is_same_v<T, float>) {
      return ReadRaw(&value, sizeof(value)) && std::isfinite(value);
    } else if constexpr (std::is_same_v<T, Duration> || internal::Instant<T>) {
      int64_t count = 0;
      if (!Read(count)) return false;
      value = T{Duration{count}};
      return count >= -internal::kMaxMicroseconds && count <= internal::kMaxMicroseconds;
    } else if constexpr (internal::Struct<T>) {
      const bool is_valid = std::apply([&](auto&... fields) { return (this->Read(fields) && ...); },
                                       value.TieFields());
      if constexpr (internal::Extensible<T>)
        return is_valid && ReadOptionalFields(value.TieOptionalFields());
      return is_valid;
    } else if constexpr (internal::Optional<T>) {
      bool is_present = false;
      value.reset();
      return Read(is_present) && (!is_present || Read(value.emplace()));
    } else if constexpr (internal::Variant<T>) {
      return ReadVariant(value);
    } else {
      return ReadSequence(value);
    }
  }

  ByteView GetRemainder() const { return input_; }

 private:
  bool ReadRaw(void* data, size_t size) {
    if (size > input_.size()) return false;
    if (size > 0) std::memcpy(data, input_.data(), size);
    input_ = input_.subspan(size);
    return true;
  }

  // Adds the bytes after the first, which is `bits`.
  bool ReadLongInteger(uint64_t& bits) {
    uint64_t sum = bits & 0x7F;
    int shift = 0;
    for (const uint8_t& byte : input_) {
      shift += 7;
      if (shift == 63 && byte > 1) return false;
      sum |= uint64_t{byte & 0x7FU} << shift;
      if (byte >= 0x80) continue;
      input_ = input_.subspan(&byte + 1 - input_.data());
      bits = sum;
      return true;
    }
    return false;
  }

  template <typename T>
  bool ReadInteger(T& value) {
    if (input_.empty()) return false;
    const uint8_t byte = input_.front();
    input_ = input_.subspan(1);
    if constexpr (sizeof(T) == 1) {
      value = static_cast<T>(byte);
      return !std::is_same_v<T, bool> || byte <= 1;
    } else {
      uint64_t bits = byte;
      if (byte >= 0x80 && !ReadLongInteger(bits)) return false;
      value = static_cast<T>(std::is_signed_v<T> ? (bits >> 1) ^ (0 - (bits & 1)) : bits);
      return bits <= std::numeric_limits<std::make_unsigned_t<T>>::max();
    }
  }

  template <typename T>
  bool ReadEnum(T& value) {
    std::underlying_type_t<T> integer{};
    if (!Read(integer)) return false;
    value = T{integer};
    if constexpr (std::is_same_v<T, SiteId>) return integer < kMaxSites;
    if constexpr (requires { T::kMaxValue; }) return value <= T::kMaxValue;
    return true;
  }

  template <typename... Fields>
  bool ReadOptionalFields(const std::tuple<Fields&...>& fields) {
    std::apply([](auto&... field) { (field.reset(), ...); }, fields);
    while (!input_.empty()) {
      size_t index = 0;
      ByteView bytes;
      if (!Read(index) || !Read(bytes)) return false;
      size_t field_index = 0;
      [[maybe_unused]] const auto read_field = [&](auto& field) {
        return field_index++ != index || Reader(bytes).Read(field.emplace());
      };
      if (!std::apply([&](auto&... field) { return (read_field(field) && ...); }, fields))
        return false;
    }
    return true;
  }

  template <typename T>
  bool ReadVariant(T& value) {
    constexpr auto kIndices = std::make_index_sequence<std::variant_size_v<T>>{};
    size_t index = 0;
    if (!Read(index)) return false;
    if constexpr (serialization_internal::Message<T>) {
      ByteView bytes;
      return Read(bytes) &&
             Reader(bytes).ReadAlternative(value, index < kIndices.size() ? index : 0, kIndices);
    } else {
      return ReadAlternative(value, index, kIndices);
    }
  }

  template <typename T, size_t... Indices>
  bool ReadAlternative(T& value, size_t index, std::index_sequence<Indices...> /*indices*/) {
    return ((index == Indices && Read(value.template emplace<Indices>())) || ...);
  }

  template <typename T>
  bool ReadSequence(T& value) {
    size_t count = value.size();
    if constexpr (!serialization_internal::FixedArray<T>) {
      if (!Read(count) || count > input_.size()) return false;
    }
    if constexpr (std::is_same_v<T, ByteView>) {
      value = input_.first(count);
      input_ = input_.subspan(count);
      return true;
    } else {
      if constexpr (!serialization_internal::FixedArray<T>) {
        if (count > value.max_size()) return false;
        value.resize(count);
      }
      if constexpr (serialization_internal::ByteSequence<T>) return ReadRaw(value.data(), count);
      for (auto& element : value) {
        if (!Read(element)) return false;
      }
      return true;
    }
  }

  ByteView input_;
};

template <typename T>
size_t GetSerializedSize(const T& value) {
  Writer writer({});
  writer.Write(value);
  return writer.GetSize();
}

// Returns the written prefix of `buffer`, or nullopt if `value` does not fit.
template <typename T>
std::optional<ByteView> SerializeTo(const T& value, MutableByteView buffer) {
  Writer writer(buffer);
  writer.Write(value);
  if (writer.HasOverflowed()) return std::nullopt;
  return buffer.first(writer.GetSize());
}

template <typename T>
Bytes Serialize(const T& value) {
  Bytes bytes(GetSerializedSize(value));
  Writer(bytes).Write(value);
  return bytes;
}

// Returns true if `input` is exactly one valid encoding of a T.
template <typename T>
[[nodiscard]] bool Deserialize(ByteView input, T& value) {
  Reader reader(input);
  return reader.Read(value) && reader.GetRemainder().empty();
}

}  // namespace localemix
