#include "workload/csv_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstring>

#include "base/text.h"

namespace localemix {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kSeparators = ",;\t|";
constexpr size_t kMaxHeaderLineNumber = 50;

void SplitFields(std::string_view line, char separator, std::vector<std::string>& fields) {
  fields.assign(1, {});
  bool is_quoted = false;
  for (size_t index = 0; index < line.size(); ++index) {
    if (line[index] == '"') {
      is_quoted = !is_quoted;
      if (is_quoted && index > 0 && line[index - 1] == '"') fields.back() += '"';
    } else if (line[index] == separator && !is_quoted) {
      fields.emplace_back();
    } else {
      fields.back() += line[index];
    }
  }
  for (std::string& field : fields) absl::StripAsciiWhitespace(&field);
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
}

// Makes "Player ID" equal to "player_id".
std::string NormalizeColumnName(std::string_view name) {
  std::string normalized;
  for (const char character : name) {
    if (character != ' ' && character != '_' && character != '-') {
      normalized += absl::ascii_tolower(character);
    }
  }
  return normalized;
}

template <typename Number>
bool ParseEntireText(std::string_view text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  return error == std::errc{} && end == text.data() + text.size();
}

}  // namespace

std::string FormatFieldError(const std::filesystem::path& path, size_t line_number,
                             std::string_view field, std::string_view value,
                             std::string_view reason) {
  return fmt::format("{}:{}: {} is {}: {}", path.string(), line_number, field, QuoteText(value),
                     reason);
}

CsvReader::CsvReader(std::filesystem::path path,
                     const std::vector<std::string_view>& required_columns)
    : path_(std::move(path)), file_(path_) {
  if (!file_) {
    status_ = MakeError(fmt::format("{}: cannot open: {}", path_.string(), std::strerror(errno)));
    return;
  }
  ReadHeader(required_columns);
}

bool CsvReader::ReadLine() {
  if (!status_ || file_.peek() == EOF) return false;
  line_.clear();
  int character = 0;
  while ((character = file_.get()) != EOF && character != '\n' && character != '\r')
    line_ += static_cast<char>(character);
  if (character == '\r' && file_.peek() == '\n') file_.ignore();
  if (++line_number_ == 1 && line_.starts_with(kByteOrderMark)) {
    line_.erase(0, kByteOrderMark.size());
  }
  // Tables that were copied from a web page have no-break spaces and minus signs.
  absl::StrReplaceAll({{"\u00A0", " "}, {"\u2212", "-"}}, &line_);
  absl::StripTrailingAsciiWhitespace(&line_);
  if (line_.find('\0') != std::string::npos) RejectLine("found a NUL byte: save the file as UTF-8");
  return status_.has_value();
}

void CsvReader::ReadHeader(const std::vector<std::string_view>& required_columns) {
  std::vector<std::string_view> fewest_missing = required_columns;
  while (line_number_ < kMaxHeaderLineNumber && ReadLine()) {
    for (const char separator : kSeparators) {
      SplitFields(line_, separator, fields_);
      if (fields_.size() < 2) continue;
      std::vector<std::string_view> missing = MatchColumns(required_columns);
      if (missing.empty()) {
        separator_ = separator;
        header_field_count_ = fields_.size();
        return;
      }
      if (missing.size() < fewest_missing.size()) fewest_missing = std::move(missing);
    }
  }
  columns_.clear();
  if (!status_) return;
  status_ =
      MakeError(fmt::format("{}: the header row lacks {}; expected the columns {}", path_.string(),
                            fmt::join(fewest_missing, ", "), fmt::join(required_columns, ",")));
}

std::vector<std::string_view> CsvReader::MatchColumns(
    const std::vector<std::string_view>& required_columns) {
  columns_.assign(required_columns.size(), {});
  std::vector<bool> is_found(required_columns.size());
  for (size_t index = 0; index < fields_.size(); ++index) {
    const std::string name = NormalizeColumnName(fields_[index]);
    if (name.empty() && index > 0) continue;
    const auto required =
        std::find_if(required_columns.begin(), required_columns.end(),
                     [&](std::string_view column) { return NormalizeColumnName(column) == name; });
    if (required != required_columns.end()) {
      const size_t column = required - required_columns.begin();
      if (is_found[column]) RejectLine(fmt::format("column {} occurs twice", *required));
      is_found[column] = true;
      columns_[column] = {std::string(name.empty() ? "the first column" : *required), index};
    } else if (!name.empty()) {
      columns_.push_back({fields_[index], index});
    }
  }
  std::vector<std::string_view> missing;
  for (size_t column = 0; column < required_columns.size(); ++column) {
    if (!is_found[column]) missing.push_back(required_columns[column]);
  }
  return missing;
}

std::optional<size_t> CsvReader::FindColumn(std::string_view name) const {
  const auto column =
      std::ranges::find(columns_, NormalizeColumnName(name),
                        [](const Column& other) { return NormalizeColumnName(other.name); });
  if (column == columns_.end()) return std::nullopt;
  return column - columns_.begin();
}

bool CsvReader::ReadRow() {
  while (ReadLine()) {
    SplitFields(line_, separator_, fields_);
    if (std::ranges::count(line_, '"') % 2 != 0) {
      RejectLine("a quote is not closed: a field cannot contain a line break");
    } else if (fields_.size() > header_field_count_) {
      RejectLine(fmt::format("the row has {} fields, but the header has {}", fields_.size(),
                             header_field_count_));
    } else if (!fields_.empty()) {
      return true;
    }
  }
  if (status_ && !is_decimal_mark_certain_ && !ambiguity_error_.empty())
    status_ = MakeError(ambiguity_error_);
  return false;
}

std::string_view CsvReader::GetText(size_t column) const {
  const size_t index = columns_[column].field_index;
  return index < fields_.size() ? fields_[index] : std::string_view{};
}

uint64_t CsvReader::ParseInteger(size_t column) {
  uint64_t integer = 0;
  std::string_view text = GetText(column);
  if (text.ends_with(".0")) text.remove_suffix(2);  // As data frames write whole numbers.
  if (!ParseEntireText(text, integer)) {
    RejectField(column, "expected an unsigned 64-bit integer");
  }
  return integer;
}

void CsvReader::CheckDecimalMark(size_t column, size_t mark_index) {
  const std::string_view text = GetText(column);
  if (decimal_mark_ == 0) decimal_mark_ = text[mark_index];
  if (text[mark_index] != decimal_mark_) {
    RejectField(column, fmt::format("earlier numbers have the decimal mark '{}'", decimal_mark_));
  } else if (decimal_mark_ == ',' || text.size() != mark_index + 4 || text.starts_with('0')) {
    is_decimal_mark_certain_ = true;
  } else if (ambiguity_error_.empty()) {
    ambiguity_error_ =
        FormatFieldError(path_, line_number_, GetColumnName(column), text,
                         "the point may separate thousands: remove it, or use a decimal comma");
  }
}

double CsvReader::ParseNumber(size_t column, double minimum, double maximum) {
  std::string text(GetText(column));
  // Spreadsheets separate fields by semicolons where the decimal mark is a comma.
  if (const size_t mark = text.find_first_of(".,");
      separator_ == ';' && mark != std::string::npos) {
    CheckDecimalMark(column, mark);
    text[mark] = '.';
  }
  double number = 0;
  if (ParseEntireText(text, number) && number >= minimum && number <= maximum) return number;
  RejectField(column, fmt::format("expected a number like 12.5, from {} to {}", minimum, maximum));
  return minimum;
}

Duration CsvReader::ParseMilliseconds(size_t column, Duration maximum) {
  return Duration{std::llround(ParseNumber(column, 0, ToMilliseconds(maximum)) * 1000)};
}

size_t CsvReader::ParseChoice(size_t column, std::span<const std::string_view> choices) {
  for (size_t index = 0; index < choices.size(); ++index) {
    if (boost::iequals(GetText(column), choices[index])) return index;
  }
  RejectField(column, fmt::format("expected one of {}", fmt::join(choices, ", ")));
  return 0;
}

void CsvReader::RejectField(size_t column, std::string_view reason) {
  if (!status_) return;
  status_ = MakeError(
      FormatFieldError(path_, line_number_, GetColumnName(column), GetText(column), reason));
  if (!is_decimal_mark_certain_ && !ambiguity_error_.empty())
    status_.error() += "; " + ambiguity_error_;
}

void CsvReader::RejectLine(std::string_view reason) {
  if (status_) status_ = MakeError(fmt::format("{}:{}: {}", path_.string(), line_number_, reason));
}

}  // namespace localemix
