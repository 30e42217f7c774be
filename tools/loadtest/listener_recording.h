#pragma once

#include "testbed/testbed.h"

namespace localemix {

// Returns a player who often has a talking player close by.
PlayerId SelectRecordedListener(const Trace& trace);

// Renders `mixes` as the client library does, from time 0 until `end_time`, to a WAV file.
Result<> WriteListenerRecording(std::span<const RecordedMix> mixes, Duration end_time,
                                const std::filesystem::path& path);

}  // namespace localemix
