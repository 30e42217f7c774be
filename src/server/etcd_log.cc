#include "server/etcd_log.h"

#include <boost/crc.hpp>
#include <fstream>
#include <set>

#include "base/serialization.h"
#include "net/file_descriptor.h"

// A segment of the log is a sequence of frames: a little-endian 64-bit header, a record in protobuf
// encoding, and padding to a multiple of 8 bytes. Each record holds the CRC-32C of all data so far.

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kRecordSizeMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kMaxRecordSize = 16 << 20;

// Values of field 1 of a record. Field 2 is its checksum.
enum RecordType : uint64_t { kEntry = 2, kChecksumSeed = 4, kSnapshot = 5 };

// A protobuf message with small field numbers and at most one length-delimited field.
struct Message {
  std::array<uint64_t, 8> integers{};  // By field number.
  ByteView data;
};

std::optional<Message> ParseMessage(ByteView input) {
  constexpr uint64_t kVarint = 0;
  constexpr uint64_t kLengthDelimited = 2;
  Message message;
  for (Reader reader(input); !reader.GetRemainder().empty();) {
    uint64_t tag = 0;
    if (!reader.Read(tag) || tag / 8 == 0 || tag / 8 >= message.integers.size())
      return std::nullopt;
    const bool is_valid = tag % 8 == kVarint
                              ? reader.Read(message.integers[tag / 8])
                              : tag % 8 == kLengthDelimited && reader.Read(message.data);
    if (!is_valid) return std::nullopt;
  }
  return message;
}

// The result points into `buffer`. Nullopt at the end of the segment's written part.
std::optional<Message> ReadRecord(std::istream& segment, Bytes& buffer) {
  uint64_t header = 0;
  segment.read(reinterpret_cast<char*>(&header), sizeof(header));
  const uint64_t size = header & kRecordSizeMask;
  if (size == 0 || size > kMaxRecordSize) return std::nullopt;
  buffer.resize((size + 7) / 8 * 8);
  if (!segment.read(reinterpret_cast<char*>(buffer.data()), std::ssize(buffer)))
    return std::nullopt;
  return ParseMessage(ByteView(buffer).first(size));
}

uint32_t ExtendChecksum(uint32_t checksum, ByteView data) {
  boost::crc_optimal<32, 0x1EDC6F41, UINT32_MAX, UINT32_MAX, true, true> crc(
      boost::detail::reflect_unsigned(~checksum));
  crc.process_bytes(data.data(), data.size());
  return crc.checksum();
}

void ApplySegment(std::istream& segment, LogPosition& last_entry, LogPosition& snapshot) {
  Bytes buffer;
  uint64_t checksum = 0;
  while (const std::optional<Message> record = ReadRecord(segment, buffer)) {
    const uint64_t type = record->integers[1];
    checksum = type == kChecksumSeed ? record->integers[2] : ExtendChecksum(checksum, record->data);
    if (checksum != record->integers[2]) return;
    const auto fields = ParseMessage(record->data).value_or(Message{}).integers;
    if (type == kEntry) last_entry = {.term = fields[2], .index = fields[3]};
    if (type == kSnapshot) snapshot = std::max(snapshot, {.term = fields[2], .index = fields[1]});
  }
}

}  // namespace

Result<LogPosition> ReadLogPosition(const fs::path& etcd_directory) {
  const fs::path directory = etcd_directory / "member" / "wal";
  std::set<fs::path, std::greater<>> files;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".wal") files.insert(entry.path());
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return MakeError("cannot list " + directory.string() + ": " + error.message());
  }
  LogPosition last_entry;
  LogPosition snapshot;
  // The newest segment may have no entry yet.
  for (auto file = files.begin(); file != files.end() && last_entry == LogPosition{}; ++file) {
    std::ifstream segment(*file, std::ios::binary);
    ApplySegment(segment, last_entry, snapshot);
    if (!segment.is_open() || segment.bad())
      return MakeSystemError("cannot read " + file->string());
  }
  return std::max(last_entry, snapshot);
}

}  // namespace localemix
