#pragma once

#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

namespace localemix {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;
using MutableByteView = std::span<uint8_t>;

// As std::tie. A call that names a template parameter as `Unused` is compiled only where it is
// used.
template <typename Unused, typename... Fields>
std::tuple<Fields&...> TieLazily(Fields&... fields) {
  return {fields...};
}

}  // namespace localemix

// Defines `name`, which returns a tuple of references to the listed members.
#define LOCALEMIX_DEFINE_TIE(name, ...)                 \
  template <typename Unused = void>                     \
  auto name() {                                         \
    return ::localemix::TieLazily<Unused>(__VA_ARGS__); \
  }                                                     \
  template <typename Unused = void>                     \
  auto name() const {                                   \
    return ::localemix::TieLazily<Unused>(__VA_ARGS__); \
  }

// Lists a struct's serialized members in wire order. See base/serialization.h.
#define LOCALEMIX_FIELDS(...) LOCALEMIX_DEFINE_TIE(TieFields, __VA_ARGS__)
