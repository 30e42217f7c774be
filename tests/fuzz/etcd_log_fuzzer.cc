// A segment of etcd's write-ahead log. Any content counts as a log with a torn end.

#include "server/etcd_log.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  const Bytes checksum_frame = {4, 0, 0, 0, 0, 0, 0, 0x84, 8, 4, 16, 0, 0, 0, 0, 0};
  const Bytes entry_frame = {6, 0, 0, 0, 0, 0, 0, 0x82, 8, 2, 16, 0, 26, 0, 0, 0};
  return {checksum_frame, entry_frame};
}

void RunFuzzInput(ByteView input) {
  static const TemporaryDirectory directory;
  create_directories(directory.GetPath() / "member/wal");
  WriteScratchFile(directory.GetPath() / "member/wal/0.wal", input);
  LOCALEMIX_CHECK(ReadLogPosition(directory.GetPath()));
}

}  // namespace localemix
