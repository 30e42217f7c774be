#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

namespace localemix {

enum class PlayerId : uint64_t {};
enum class InstanceId : uint32_t {};    // A copy of the world. Only channels cross instances.
enum class NodeId : uint32_t {};        // A mixer or controller. Survives restarts; never 0.
enum class SiteId : uint8_t {};         // A city with mixers. Below kMaxSites.
enum class Epoch : uint64_t {};         // A version of the locale map. 0 is the empty map.
enum class ConnectionId : uint64_t {};  // Picked by the client; in the clear in every packet.
enum class AttachmentId : uint64_t {};  // Picked by the mixer; stamps and grants die with it.
enum class ClockId : uint64_t {};       // A server's monotonic clock. Differs at every start.

using StreamId = uint32_t;  // A hash of a login. Unique only among one player's.

inline constexpr NodeId kNoNode{0};
inline constexpr size_t kMaxSites = 32;

// Bit `i` stands for SiteId{i}.
using SiteMask = uint32_t;
inline constexpr SiteMask kAllSites = ~SiteMask{0};

template <typename Id>
constexpr std::underlying_type_t<Id> ToInteger(Id id) {
  return static_cast<std::underlying_type_t<Id>>(id);
}

constexpr SiteMask ToSiteMask(SiteId site) { return SiteMask{1} << ToInteger(site); }

template <typename Function>
void ForEachSiteIndex(SiteMask mask, const Function& function) {
  for (; mask != 0; mask &= mask - 1) function(std::countr_zero(mask));
}

// Returns `later - earlier` for 32-bit counters that wrap around.
constexpr int32_t SubtractSequences(uint32_t later, uint32_t earlier) {
  return static_cast<int32_t>(later - earlier);
}

}  // namespace localemix
