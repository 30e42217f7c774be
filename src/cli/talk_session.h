#pragma once

#include <array>
#include <cmath>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "localemix/localemix.h"

namespace localemix {

struct TalkSettings {
  std::string token;
  std::string signed_update;  // If not empty, applied once connected.
  localemix_pose pose{};      // After `signed_update`.
  float voice_range = INFINITY;
  std::array<float, 3> ear_offset{};
  std::vector<std::pair<uint64_t, float>> filters;  // Player IDs and cutoff frequencies.
  bool addresses_proximity = true;
  std::vector<uint64_t> target_channel_ids;
  std::optional<uint32_t> preferred_site;
  std::filesystem::path play_file;    // Empty: only listen.
  std::filesystem::path record_file;  // Empty: discard the mix and the channels.
  bool is_looping = false;
  bool uses_voice_activity = false;
  bool processes_microphone = false;
  // From the connection. Absent: until `play_file` ends or, if it has no end, until a signal.
  std::optional<double> seconds;
};

// Runs a client of the C API in real time, with files in place of audio devices, and prints its
// events. Returns early, with a complete recording, on SIGINT or SIGTERM.
Result<> RunTalkSession(const TalkSettings& settings);

}  // namespace localemix
