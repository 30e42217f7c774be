// Authenticated but arbitrary packets from servers to mixers.

#include "tests/fuzz/datagram_mutator.h"
#include "tests/fuzz/fuzzed_cluster.h"
#include "tests/fuzz/fuzzer.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() { return MakeMutationScripts(); }

void RunFuzzInput(ByteView input) { RunFuzzedCluster(FuzzedLink::kPeerToMixer, input); }

}  // namespace localemix
