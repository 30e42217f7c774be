#pragma once

// What the benchmarks share. It uses only the C API, so it runs on Windows too.

#include <localemix/localemix.h>

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <thread>
#include <vector>

namespace localemix {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

inline constexpr double kSamplesPerMillisecond = 48;

inline void ExitWithError(const char* message) {
  std::fprintf(stderr, "%s\n", message);
  std::_Exit(1);
}

inline void CheckResult(localemix_result result) {
  if (result != LOCALEMIX_OK) ExitWithError(localemix_get_last_error());
}

inline localemix_client* ConnectClient(const char* token) {
  const localemix_config config{.token = token};
  localemix_client* client = nullptr;
  CheckResult(localemix_connect(&config, &client));
  const Clock::time_point deadline = Clock::now() + std::chrono::seconds(10);
  for (localemix_status status{}; status.state != LOCALEMIX_STATE_CONNECTED;) {
    if (Clock::now() > deadline) ExitWithError("not connected after 10 s");
    std::this_thread::sleep_for(Milliseconds(10));
    CheckResult(localemix_get_status(client, &status));
  }
  return client;
}

// A tone of 382 Hz that starts at its peak.
inline float SampleTone(size_t index) { return 0.5F * std::cos(static_cast<float>(index) * 0.05F); }

inline void PrintDistribution(const char* name, std::vector<double> values) {
  if (values.empty()) ExitWithError("the listener heard nothing: are the tokens within range?");
  std::sort(values.begin(), values.end());
  std::printf("%-22s count %5d  min %7.2f  median %7.2f  p99 %7.2f  max %7.2f\n", name,
              static_cast<int>(values.size()), values.front(), values[values.size() / 2],
              values[values.size() * 99 / 100], values.back());
}

}  // namespace localemix
