#pragma once

#include "tests/fuzz/fuzz_script.h"

namespace localemix {

// Decodes unencrypted uplink, downlink and peer packets down to their messages, edits fields of
// those, and encodes them again. An edit waits for its type of message, however rare that is.
class DatagramMutator {
 public:
  struct Edit {
    ScriptStep step;
    int remaining_count = 0;
  };

  // Applies `step` to the next 1 to 128 messages of its type.
  void StartEdit(const ScriptStep& step) { edits_.push_back({step, 1 << (step.extent % 8)}); }

  Bytes MutateDatagram(ByteView datagram);

 private:
  std::vector<Edit> edits_;
};

}  // namespace localemix
