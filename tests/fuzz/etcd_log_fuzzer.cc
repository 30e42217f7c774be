// A segment of etcd's write-ahead log.

#include "base/serialization.h"
#include "server/etcd/etcd_image.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/support/temporary_directory.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  const Bytes checksum_frame = {4, 0, 0, 0, 0, 0, 0, 0x84, 8, 4, 16, 0, 0, 0, 0, 0};
  const Bytes entry_frame = {6, 0, 0, 0, 0, 0, 0, 0x82, 8, 2, 16, 0, 26, 0, 0, 0};
  const RaftLog log{{2, 1}, {{{2, 2}, 1, "\x10\x03\x18\x07"}, {{2, 3}}, {{3, 3}}}};
  return {checksum_frame, entry_frame, Serialize(log)};
}

void RunFuzzInput(ByteView input) {
  static const TemporaryDirectory directory;
  const std::filesystem::path member = directory.GetPath() / "member";
  for (const char* name : {"wal/0000000000000000-0000000000000000.wal", "snap/db",
                           "snap/0000000000000002-0000000000000001.snap"}) {
    create_directories((member / name).parent_path());
    WriteScratchFile(member / name, input);
  }
  // Mutation alone finds no valid checksums, so an input can also describe the records.
  if (RaftLog log; Deserialize(input, log)) {
    LOCALEMIX_CHECK(WriteEtcdLog(directory.GetPath(), log, /*member_id=*/1, /*cluster_id=*/1));
    LOCALEMIX_CHECK(ReadEtcdLog(directory.GetPath()));
  }
  std::ignore = CreateEtcdImage(directory.GetPath(), GetNextFoundingTerm(0), {});
}

}  // namespace localemix
