#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace localemix {

// Reads a table as spreadsheets save it: with commas, semicolons, tabs or bars, quoted fields,
// empty rows, a title above the header, and columns in any order and letter case.
//
// The first error is sticky: getters then return placeholders, ReadRow returns false, and
// GetStatus names the file, line, field and value.
class CsvReader {
 public:
  // Column `i` is `required_columns[i]`. The file's other columns follow, in its order. A
  // required column with an empty name is the first one, under an empty header cell.
  CsvReader(std::filesystem::path path, const std::vector<std::string_view>& required_columns);

  size_t GetColumnCount() const { return columns_.size(); }
  const std::string& GetColumnName(size_t column) const { return columns_[column].name; }
  // Matches `name` as the required columns' names are matched.
  std::optional<size_t> FindColumn(std::string_view name) const;

  // Advances to the next non-empty row.
  bool ReadRow();
  size_t GetLineNumber() const { return line_number_; }

  // Empty if the row ends before `column`.
  std::string_view GetText(size_t column) const;
  uint64_t ParseInteger(size_t column);
  double ParseNumber(size_t column, double minimum, double maximum);
  Duration ParseMilliseconds(size_t column, Duration maximum);
  // Returns the index into `choices`, ignoring letter case.
  size_t ParseChoice(size_t column, std::span<const std::string_view> choices);

  void RejectField(size_t column, std::string_view reason);
  const Result<>& GetStatus() const { return status_; }

 private:
  struct Column {
    std::string name;
    size_t field_index = 0;
  };

  bool ReadLine();
  void ReadHeader(const std::vector<std::string_view>& required_columns);
  // Takes `fields_` as the header, and returns the required columns that it lacks.
  std::vector<std::string_view> MatchColumns(const std::vector<std::string_view>& required_columns);
  void CheckDecimalMark(size_t column, size_t mark_index);
  void RejectLine(std::string_view reason);

  std::filesystem::path path_;
  std::ifstream file_;
  std::string line_;
  size_t line_number_ = 0;
  char separator_ = ',';
  char decimal_mark_ = 0;  // Set by the first number that has one.
  // With semicolons, 1.234 may mean 1234. Such a number is an error at the end of the file, unless
  // another one has shown that the point is a decimal mark.
  std::string ambiguity_error_;
  bool is_decimal_mark_certain_ = false;
  size_t header_field_count_ = 0;
  std::vector<Column> columns_;
  std::vector<std::string> fields_;
  Result<> status_;
};

// The form of every error about one field of a table.
std::string FormatFieldError(const std::filesystem::path& path, size_t line_number,
                             std::string_view field, std::string_view value,
                             std::string_view reason);

}  // namespace localemix
