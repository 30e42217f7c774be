#include "tests/fuzz/fuzzer.h"

// NOLINTBEGIN(readability-identifier-naming): libFuzzer's entry points.

// Adds the seeds to the corpus, if the last argument is a corpus directory.
extern "C" int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::filesystem::path corpus_directory = (*arguments)[*argument_count - 1];
  if (!is_directory(corpus_directory)) return 0;
  int index = 0;
  for (const localemix::Bytes& seed : localemix::MakeSeedInputs()) {
    localemix::WriteScratchFile(corpus_directory / ("seed-" + std::to_string(index++)), seed);
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  localemix::RunFuzzInput({data, size});
  return 0;
}

// NOLINTEND(readability-identifier-naming)
