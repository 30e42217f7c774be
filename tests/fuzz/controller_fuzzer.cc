// Authenticated but arbitrary packets from mixers to the controller.

#include "tests/fuzz/fuzz_script.h"
#include "tests/fuzz/fuzzed_cluster.h"
#include "tests/fuzz/fuzzer.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() { return MakeSeedScripts(); }

void RunFuzzInput(ByteView input) { RunFuzzedCluster(FuzzedLink::kPeerToController, input); }

}  // namespace localemix
