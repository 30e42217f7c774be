// Authenticated but arbitrary packets from clients to mixers.

#include "tests/fuzz/fuzz_script.h"
#include "tests/fuzz/fuzzed_cluster.h"
#include "tests/fuzz/fuzzer.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() { return MakeSeedScripts(); }

void RunFuzzInput(ByteView input) { RunFuzzedCluster(FuzzedLink::kUplink, input); }

}  // namespace localemix
