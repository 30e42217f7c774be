#include "tests/fuzz/datagram_mutator.h"

#include <algorithm>
#include <cmath>

#include "base/random.h"
#include "base/serialization.h"
#include "protocol/cipher.h"

namespace localemix {
namespace {

enum class Operation : uint8_t {
  kSetByte,
  kAddToByte,
  kSetInteger,
  kSetFloat,
  kInsertByte,
  kEraseByte,
  kCount
};

struct Replacement {
  size_t erased_count = 0;
  Bytes inserted;
};

// Most operations keep the encoding valid, so that extreme values reach the state machine.
Replacement ChooseReplacement(ByteView tail, Operation operation, uint8_t argument) {
  switch (operation) {
    case Operation::kSetByte:
      return {1, {argument}};
    case Operation::kAddToByte:
      return {1, {static_cast<uint8_t>(tail[0] + argument % 5 - 2)}};
    case Operation::kSetInteger: {
      const auto last =
          std::find_if(tail.begin(), tail.end(), [](uint8_t byte) { return byte < 0x80; });
      return {static_cast<size_t>(last - tail.begin()) + 1,
              Serialize((uint64_t{1} << (argument % 64)) - argument / 64)};
    }
    case Operation::kSetFloat:
      return {sizeof(float),
              Serialize(std::ldexp(argument % 2 == 0 ? 1.0F : -1.0F, argument - 128))};
    case Operation::kInsertByte:
      return {0, {argument}};
    default:
      return {1, {}};
  }
}

}  // namespace

Bytes DatagramMutator::MutateDatagram(ByteView datagram, size_t header_size) {
  Bytes bytes(datagram.begin(), datagram.end() - kAuthenticationTagSize);
  while (script_.size() >= kEditSize && script_[0] <= skipped_count_ &&
         bytes.size() > header_size) {
    const size_t offset = header_size + (bytes.size() - header_size) * script_[1] / 256;
    const auto operation = static_cast<Operation>(script_[2] % ToInteger(Operation::kCount));
    const ByteView tail = ByteView(bytes).subspan(offset);
    const Replacement replacement = ChooseReplacement(tail, operation, script_[3]);
    const auto first = bytes.begin() + offset;
    const auto position =
        bytes.erase(first, first + std::min(replacement.erased_count, tail.size()));
    bytes.insert(position, replacement.inserted.begin(), replacement.inserted.end());
    script_ = script_.subspan(kEditSize);
    skipped_count_ = 0;
  }
  ++skipped_count_;
  bytes.resize(std::min(bytes.size() + kAuthenticationTagSize, kMaxDatagramSize));
  return bytes;
}

std::vector<Bytes> MakeMutationScripts() {
  Random random(1);
  std::vector<Bytes> scripts;
  for (const size_t skip_limit : {256, 64, 16, 8, 4}) {
    Bytes& script = scripts.emplace_back(8192 / skip_limit);
    for (size_t index = 0; index < script.size(); ++index) {
      script[index] = random() % (index % DatagramMutator::kEditSize == 0 ? skip_limit : 256);
    }
  }
  return scripts;
}

}  // namespace localemix
