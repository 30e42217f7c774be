#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace localemix {

// Each fuzzer defines both. The seeds come from the product's encoders, so they follow its formats.
std::vector<Bytes> MakeSeedInputs();
void RunFuzzInput(ByteView input);

inline std::string ToText(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

template <typename Range>
Bytes ToBytes(const Range& range) {
  return Bytes(range.begin(), range.end());
}

// Unlike WriteFileAtomically, does not wait for the disk.
inline void WriteScratchFile(const std::filesystem::path& path, ByteView content) {
  std::ofstream(path, std::ios::binary) << ToText(content);
}

}  // namespace localemix
