#include "server/etcd/etcd_log.h"

#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>
#include <set>

#include "server/etcd/protobuf_fields.h"
#include "server/process/files.h"

// A segment of the log is a sequence of frames: a little-endian 64-bit header, a record in protobuf
// encoding, and padding to a multiple of 8 bytes. Each record holds the CRC-32C of all data so far.

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr char kLogDirectory[] = "member/wal";
constexpr char kFirstSegmentName[] = "0000000000000000-0000000000000000.wal";
constexpr int kRecordSizeBits = 56;  // The header's top byte is 0, or 0x80 plus the padding size.
constexpr uint64_t kMaxRecordSize = 16 << 20;
constexpr size_t kSectorSize = 512;

// From etcd's wal/wal.go, walpb/record.proto, raftpb/raft.proto and etcdserverpb/etcdserver.proto.
enum RecordType : uint64_t { kMetadata = 1, kEntry, kHardState, kChecksumSeed, kSnapshot };
enum RecordField { kRecordType = 1, kRecordChecksum, kRecordData };
enum MetadataField { kMemberId = 1, kClusterId };
enum EntryField { kEntryType = 1, kEntryTerm, kEntryIndex, kEntryData };
enum HardStateField { kCurrentTerm = 1, kCommitIndex = 3 };
enum SnapshotField { kSnapshotIndex = 1, kSnapshotTerm };

uint64_t GetPaddingSize(uint64_t record_size) { return (8 - record_size % 8) % 8; }

uint32_t ExtendChecksum(uint32_t checksum, std::string_view data) {
  boost::crc_optimal<32, 0x1EDC6F41, UINT32_MAX, UINT32_MAX, true, true> crc(
      boost::detail::reflect_unsigned(~checksum));
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

// Segments are preallocated, so an interrupted write leaves a sector of zeros. `offset` is that of
// `record` in its segment.
bool IsTorn(std::string_view record, uint64_t offset) {
  for (size_t size = kSectorSize - offset % kSectorSize; !record.empty(); size = kSectorSize) {
    const std::string_view sector = record.substr(0, size);
    if (sector.find_first_not_of('\0') == std::string_view::npos) return true;
    record.remove_prefix(sector.size());
  }
  return false;
}

// An entry overwrites those with its index or a higher one. After a gap it starts a new sequence.
void ApplyEntry(const ProtobufFields& fields, RaftLog& log) {
  const LogPosition position{fields.GetInteger(kEntryTerm), fields.GetInteger(kEntryIndex)};
  if (position.index <= log.snapshot.index) return;
  while (!log.entries.empty() && log.entries.back().position.index + 1 != position.index) {
    log.entries.pop_back();
  }
  log.entries.push_back(
      {position, fields.GetInteger(kEntryType), std::string(fields.GetBytes(kEntryData))});
}

void ApplySnapshot(const ProtobufFields& fields, RaftLog& log) {
  log.snapshot =
      std::max(log.snapshot, {fields.GetInteger(kSnapshotTerm), fields.GetInteger(kSnapshotIndex)});
  std::erase_if(log.entries, [&](const LogEntry& entry) {
    return entry.position.index <= log.snapshot.index || entry.position.term < log.snapshot.term;
  });
}

// Returns false if `record` is invalid. `checksum` is that of the preceding records.
bool ApplyRecord(const ProtobufFields& record, uint64_t& checksum, StoredLog& stored) {
  const uint64_t type = record.GetInteger(kRecordType);
  const uint64_t expected_checksum = record.GetInteger(kRecordChecksum);
  const std::string_view data = record.GetBytes(kRecordData);
  checksum = type == kChecksumSeed ? expected_checksum : ExtendChecksum(checksum, data);
  if (type < kMetadata || type > kSnapshot || checksum != expected_checksum) return false;
  if (type == kMetadata) stored.cluster_id = ProtobufFields(data).GetInteger(kClusterId);
  if (type == kEntry) ApplyEntry(ProtobufFields(data), stored.log);
  if (type == kSnapshot) ApplySnapshot(ProtobufFields(data), stored.log);

  const LogPosition last = stored.log.GetLastPosition();
  stored.summary.max_term = std::max(stored.summary.max_term, last.term);
  if (!IsFoundingTerm(last.term)) stored.summary.position = last;
  return true;
}

enum class SegmentState { kComplete, kTorn, kCorrupt };

SegmentState ApplySegment(std::istream& segment, StoredLog& stored) {
  uint64_t checksum = 0;
  uint64_t header = 0;
  while (segment.read(reinterpret_cast<char*>(&header), sizeof(header)) && header != 0) {
    const uint64_t size = header % (uint64_t{1} << kRecordSizeBits);
    if (size > kMaxRecordSize) return SegmentState::kCorrupt;
    std::string record(size + GetPaddingSize(size), '\0');
    if (!segment.read(record.data(), std::ssize(record))) return SegmentState::kTorn;
    if (ApplyRecord(ProtobufFields({record.data(), size}), checksum, stored)) continue;
    const uint64_t offset = segment.tellg() - std::ssize(record);
    return IsTorn(record, offset) ? SegmentState::kTorn : SegmentState::kCorrupt;
  }
  return SegmentState::kComplete;
}

class SegmentEncoder {
 public:
  void AppendRecord(RecordType type, std::initializer_list<ProtobufField> fields) {
    const std::string data = EncodeProtobuf(fields);
    checksum_ = ExtendChecksum(checksum_, data);
    const std::string record =
        EncodeProtobuf({{kRecordType, type}, {kRecordChecksum, checksum_}, {kRecordData, data}});
    const uint64_t padding_size = GetPaddingSize(record.size());
    const uint64_t header =
        record.size() | (padding_size == 0 ? 0 : (0x80 + padding_size) << kRecordSizeBits);
    segment_.append(reinterpret_cast<const char*>(&header), sizeof(header));
    segment_.append(record).append(padding_size, '\0');
  }

  const std::string& GetSegment() const { return segment_; }

 private:
  std::string segment_;
  uint32_t checksum_ = 0;
};

}  // namespace

Result<StoredLog> ReadEtcdLog(const fs::path& etcd_directory) {
  Result<std::set<fs::path>> files = ListDirectory(etcd_directory / kLogDirectory);
  if (!files) return MakeError(files.error());
  std::erase_if(*files, [](const fs::path& file) { return file.extension() != ".wal"; });
  StoredLog stored;
  for (const fs::path& file : *files) {
    std::ifstream segment(file, std::ios::binary);
    const SegmentState state = ApplySegment(segment, stored);
    if (!segment.is_open() || segment.bad()) return MakeSystemError("cannot read " + file.string());
    if (state == SegmentState::kCorrupt ||
        (state == SegmentState::kTorn && file != *files->rbegin())) {
      return MakeError(fmt::format("{} is corrupt: it has an invalid record after entry {}",
                                   file.string(), stored.log.GetLastPosition().index));
    }
  }
  return stored;
}

Result<> WriteEtcdLog(const fs::path& etcd_directory, const RaftLog& log, uint64_t member_id,
                      uint64_t cluster_id) {
  SegmentEncoder encoder;
  encoder.AppendRecord(kChecksumSeed, {});
  encoder.AppendRecord(kMetadata, {{kMemberId, member_id}, {kClusterId, cluster_id}});
  encoder.AppendRecord(kSnapshot,
                       {{kSnapshotIndex, log.snapshot.index}, {kSnapshotTerm, log.snapshot.term}});
  for (const LogEntry& entry : log.entries) {
    encoder.AppendRecord(kEntry, {{kEntryType, entry.type},
                                  {kEntryTerm, entry.position.term},
                                  {kEntryIndex, entry.position.index},
                                  {kEntryData, entry.data}});
  }
  const LogPosition last = log.GetLastPosition();
  encoder.AppendRecord(kHardState, {{kCurrentTerm, last.term}, {kCommitIndex, last.index}});
  return WriteFileAtomically(etcd_directory / kLogDirectory / kFirstSegmentName,
                             encoder.GetSegment());
}

}  // namespace localemix
