#pragma once

// The input of a cluster fuzzer: steps of six bytes each. A step has its own start time, so it
// keeps its meaning when libFuzzer inserts, erases or reorders other steps.

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

struct ScriptStep {
  // Targets below this select a type of message to edit. The others select an event.
  static constexpr uint8_t kFirstEventTarget = 192;

  uint8_t start_frame = 0;  // Since the clients' start.
  uint8_t target = 0;
  uint8_t extent = 0;  // How many messages are edited, or how long a fault lasts.
  uint8_t index = 0;   // Of a field of the message, or of a node.
  uint8_t operation = 0;
  uint8_t argument = 0;
  LOCALEMIX_FIELDS(start_frame, target, extent, index, operation, argument)

  bool IsEvent() const { return target >= kFirstEventTarget; }
};

// Ignores an incomplete last step.
std::vector<ScriptStep> ParseScript(ByteView script);

// Seeded random scripts, from sparse to dense.
std::vector<Bytes> MakeSeedScripts();

}  // namespace localemix
