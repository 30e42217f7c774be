#include "workload/csv_writer.h"

#include <absl/strings/str_replace.h>

#include <cerrno>
#include <cstring>

namespace localemix {

CsvWriter::CsvWriter(std::filesystem::path path, std::string_view header)
    : path_(std::move(path)), file_(path_) {
  file_ << header << '\n';
}

Result<> CsvWriter::CloseFile() {
  file_.close();
  if (file_) return {};
  return MakeError(fmt::format("{}: cannot write: {}", path_.string(), std::strerror(errno)));
}

std::string QuoteCsvField(const std::string& text) {
  if (text.find_first_of(",\"") == std::string::npos) return text;
  return '"' + absl::StrReplaceAll(text, {{"\"", "\"\""}}) + '"';
}

}  // namespace localemix
