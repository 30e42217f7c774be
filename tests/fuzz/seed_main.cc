#include "base/result.h"
#include "tests/fuzz/fuzzer.h"

int main() {
  const std::vector<localemix::Bytes> seeds = localemix::MakeSeedInputs();
  LOCALEMIX_CHECK(!seeds.empty());
  for (const localemix::Bytes& seed : seeds) localemix::RunFuzzInput(seed);
}
