#include "server/config/record_log.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>

#include "server/process/files.h"
#include "server/process/log.h"

namespace localemix {
namespace {

constexpr size_t kMinAppendBudget = size_t{1} << 20;

std::string FormatLine(ByteView bytes) {
  const std::string text = absl::Base64Escape(std::string(bytes.begin(), bytes.end()));
  boost::crc_32_type crc;
  crc.process_bytes(text.data(), text.size());
  return fmt::format("{} {:08x}\n", text, crc.checksum());
}

std::optional<Bytes> ParseLine(const std::string& line) {
  std::string decoded;
  if (!absl::Base64Unescape(line.substr(0, line.find(' ')), &decoded)) return std::nullopt;
  Bytes bytes(decoded.begin(), decoded.end());
  if (FormatLine(bytes) != line + '\n') return std::nullopt;
  return bytes;
}

bool AppendToFile(const std::filesystem::path& file, const std::string& text) {
  const FileDescriptor descriptor(open(file.c_str(), O_WRONLY | O_APPEND | O_DSYNC | O_CLOEXEC));
  return descriptor.IsValid() &&
         write(descriptor.GetValue(), text.data(), text.size()) == std::ssize(text);
}

}  // namespace

RecordLog::RecordLog(std::filesystem::path file) : file_(std::move(file)) {
  std::ifstream stream(file_);
  size_t corrupt_line_count = 0;
  for (std::string line; std::getline(stream, line);) {
    const std::optional<Bytes> bytes = ParseLine(line);
    if (Entry entry; bytes && Deserialize(*bytes, entry)) {
      entries_[entry.key] = entry;
    } else {
      ++corrupt_line_count;
    }
  }
  if (corrupt_line_count > 0)
    LogWarning("records_corrupt", {{"file", file_.native()}, {"line_count", corrupt_line_count}});
  for (const auto& [key, entry] : entries_) loaded_records_.push_back(entry.record);
}

void RecordLog::StoreRecord(uint64_t key, UnixTime expires_at, ByteView record) {
  const std::scoped_lock lock(mutex_);
  pending_entries_.push_back({key, expires_at, {record.begin(), record.end()}});
}

Result<> RecordLog::Flush(UnixTime now) {
  std::vector<Entry> new_entries;
  {
    const std::scoped_lock lock(mutex_);
    new_entries.swap(pending_entries_);
  }
  if (new_entries.empty() && !has_failed_) return {};
  std::string text;
  for (const Entry& entry : new_entries) text += FormatLine(Serialize(entries_[entry.key] = entry));
  if (text.size() < append_budget_ && AppendToFile(file_, text)) {
    append_budget_ -= text.size();
    return {};
  }
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.expires_at <= now; });
  text.clear();
  for (const auto& [key, entry] : entries_) text += FormatLine(Serialize(entry));
  Result<> result = WriteFileAtomically(file_, text);
  has_failed_ = !result;
  append_budget_ = result ? std::max(text.size(), kMinAppendBudget) : 0;
  return result;
}

}  // namespace localemix
