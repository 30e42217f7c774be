#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <string_view>

#include "base/result.h"

namespace localemix {

// Writes a comma-separated table. Numbers get the fewest digits that read back equal.
class CsvWriter {
 public:
  CsvWriter(std::filesystem::path path, std::string_view header);

  // Pass text that may hold a comma or quote through QuoteCsvField.
  template <typename... Fields>
  void WriteRow(const Fields&... fields) {
    fmt::memory_buffer row;
    (fmt::format_to(fmt::appender(row), "{},", fields), ...);
    row[row.size() - 1] = '\n';
    file_.write(row.data(), static_cast<std::streamsize>(row.size()));
  }

  // Fails if opening or any write failed.
  Result<> CloseFile();

 private:
  std::filesystem::path path_;
  std::ofstream file_;
};

std::string QuoteCsvField(const std::string& text);

}  // namespace localemix
