#include "tests/fuzz/field_mutator.h"

#include <algorithm>

namespace localemix {
namespace {

struct Replacement {
  size_t erased_count = 0;
  Bytes inserted;
};

Replacement ChooseReplacement(ByteView tail, const ScriptStep& step) {
  Reader reader(tail);
  switch (step.operation / 4 % 5) {
    case 0: {
      uint64_t value = 0;
      std::ignore = reader.Read(value);
      return {tail.size() - reader.GetRemainder().size(), Serialize(MutateInteger(value, step))};
    }
    case 1:
      return {sizeof(float), Serialize(MutateFloat(0, step))};
    case 2:
      return {1, {step.argument}};
    case 3:
      return {0, {step.argument}};
    default:
      return {1, {}};
  }
}

}  // namespace

uint64_t MutateInteger(uint64_t value, const ScriptStep& step) {
  const uint64_t distance = uint64_t{1} << (step.argument % 24);  // For a time, up to 8 s.
  switch (step.operation % 4) {
    case 0:
      return value + step.argument % 7 - 3;
    case 1:
      return step.argument < 128 ? value + distance : value - distance;
    case 2:
      return step.argument % 16;
    default:
      return (uint64_t{1} << (step.argument % 64)) - step.argument / 64;
  }
}

float MutateFloat(float value, const ScriptStep& step) {
  const int number = step.argument - 128;
  if (step.operation % 2 == 0) return value + static_cast<float>(number);
  return std::ldexp(number % 2 == 0 ? 1.0F : -1.0F, number);
}

Bytes MutateBytes(ByteView bytes, const ScriptStep& step) {
  const size_t offset = bytes.size() * step.index / 256;
  const Replacement replacement = ChooseReplacement(bytes.subspan(offset), step);
  Bytes result;
  for (const ByteView part :
       {bytes.first(offset), ByteView(replacement.inserted),
        bytes.subspan(std::min(offset + replacement.erased_count, bytes.size()))}) {
    result.insert(result.end(), part.begin(), part.end());
  }
  return result;
}

}  // namespace localemix
