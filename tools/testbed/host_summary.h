#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/serialization.h"

namespace localemix {

// What a load host's cores did. The kinds up to kIdle add up to all of their time.
enum class CpuTimeKind : uint8_t {
  kMixerUser,
  kMixerSystem,
  kEmulator,
  kBots,
  kOther,  // Controllers, etcd, the host's own networking and other programs.
  kSteal,
  kDiskWait,
  kIdle,
  kMixerRunQueue,      // The mixers' threads waited for a core.
  kGeneratorRunQueue,  // The emulator's and the bots' did.
};

// Indexed by CpuTimeKind.
inline constexpr auto kCpuTimeNames = std::to_array<std::string_view>(
    {"mixer_user", "mixer_system", "emulator", "bots", "other", "steal", "disk_wait", "idle",
     "mixer_run_queue", "generator_run_queue"});

// One load host during one phase of a run.
struct HostPhase {
  std::string name;
  Duration start{};
  Duration end{};
  std::array<Duration, kCpuTimeNames.size()> cpu_times{};
  uint64_t dropped_datagrams = 0;  // By any full UDP socket of the host.
  uint64_t emulator_drops = 0;     // By the relay threads' sockets or rings.
  Duration lateness_p99{};         // Of deliveries to its servers.
  Duration transit_p99{};          // Of the bundles from other hosts.
  uint64_t sent_bundles = 0;
  LOCALEMIX_FIELDS(name, start, end, cpu_times, dropped_datagrams, emulator_drops, lateness_p99,
                   transit_p99, sent_bundles)
};

struct ListenerSample {
  Duration time{};
  uint32_t count = 0;
  Duration mixer_time{};  // The CPU time that the mixers have used so far.
  LOCALEMIX_FIELDS(time, count, mixer_time)
};

struct HostSummary {
  uint32_t core_count = 0;
  std::vector<NodeId> mixer_ids;
  uint32_t relay_thread_count = 0;
  uint32_t bot_thread_count = 0;
  Duration max_stall{};
  Duration clock_error{};                 // The bound on its offset from the first host.
  Duration downlink_lateness_p99{};       // At its bots.
  std::vector<ListenerSample> listeners;  // Of its mixers, as clients see it.
  std::vector<HostPhase> phases;          // The same on every host.
  LOCALEMIX_FIELDS(core_count, mixer_ids, relay_thread_count, bot_thread_count, max_stall,
                   clock_error, downlink_lateness_p99, listeners, phases)
};

}  // namespace localemix
