#pragma once

#include "base/node.h"

namespace localemix {

// Edits the bodies of a stream of datagrams. Each kEditSize bytes of the script are one edit: the
// number of datagrams to skip first, the position in the body, the operation and its argument.
class DatagramMutator {
 public:
  static constexpr size_t kEditSize = 4;

  explicit DatagramMutator(ByteView script) : script_(script) {}

  // Keeps the first `header_size` bytes, and the size of the authentication tag.
  Bytes MutateDatagram(ByteView datagram, size_t header_size);

 private:
  ByteView script_;
  size_t skipped_count_ = 0;
};

// Seeded random scripts, from sparse to dense.
std::vector<Bytes> MakeMutationScripts();

}  // namespace localemix
