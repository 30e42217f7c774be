#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <set>
#include <sstream>

#include "base/text.h"
#include "server/config/config_file.h"
#include "server/process/files.h"

namespace localemix {
namespace {

constexpr size_t kMaxReportedProblems = 10;
// toml++ recurses without a limit for each part of a dotted key. This allows 1,000 IPv4 addresses.
constexpr int kMaxDotsInLine = 3000;

// A key's value: the text of its flag if there is one, or else its node in the file.
struct ConfigValue {
  const std::string* flag = nullptr;
  const toml::node* node = nullptr;

  std::optional<int64_t> GetInteger() const {
    return flag ? ParseInteger<int64_t>(*flag) : node->value_exact<int64_t>();
  }

  std::optional<double> GetNumber() const {
    if (!flag) return node->value<double>();
    double number = 0;
    return absl::SimpleAtod(*flag, &number) ? std::optional(number) : std::nullopt;
  }

  const char* GetQuoteHint() const { return !flag && node->is_string() ? ", without quotes" : ""; }

  std::optional<std::string> GetText() const {
    if (!flag && !node->is_string()) return std::nullopt;
    return std::string(TrimText(flag ? *flag : node->as_string()->get()));
  }

  std::optional<std::vector<std::string>> GetList() const {
    std::vector<std::string> texts;
    if (flag) {
      texts = absl::StrSplit(*flag, ',');
    } else if (!node->is_array()) {
      return std::nullopt;
    } else {
      for (const toml::node& element : *node->as_array()) {
        if (!element.is_string()) return std::nullopt;
        texts.push_back(element.as_string()->get());
      }
    }
    for (std::string& text : texts) text = std::string(TrimText(text));
    return texts;
  }
};

std::string DescribeNode(const toml::node& node) {
  if (node.is_array()) return node.as_array()->empty() ? "[]" : "[...]";
  if (node.is_table()) return "{...}";
  if (node.is_string()) return QuoteText(node.as_string()->get());
  std::ostringstream output;
  output << toml::toml_formatter(node);
  return output.str();
}

// Reads the keys of one table.
class ConfigReader final : public ConfigVisitor {
 public:
  ConfigReader(std::string file, const toml::table& table, std::string key_prefix,
               SettingOverrides overrides, std::vector<std::string>& problems)
      : file_(std::move(file)),
        table_(table),
        key_prefix_(std::move(key_prefix)),
        overrides_(std::move(overrides)),
        problems_(problems) {}

  void VisitInt64(const ConfigKey& key, int64_t& value, int64_t min, int64_t max) override {
    if (!VisitKey(key)) return;
    const std::optional<int64_t> integer = GetValue(key.name).GetInteger();
    const bool is_valid = integer && *integer >= min && *integer <= max;
    CheckValue(key.name, is_valid,
               fmt::format("expected an integer from {} to {}{}", min, max,
                           GetValue(key.name).GetQuoteHint()));
    if (is_valid) value = *integer;
  }

  void VisitFloat(const ConfigKey& key, float& value, float min, float max) override {
    if (!VisitKey(key)) return;
    const std::optional<double> number = GetValue(key.name).GetNumber();
    const bool is_valid =
        number && static_cast<float>(*number) >= min && static_cast<float>(*number) <= max;
    CheckValue(key.name, is_valid,
               fmt::format("expected a number from {} to {}{}", min, max,
                           GetValue(key.name).GetQuoteHint()));
    if (is_valid) value = static_cast<float>(*number);
  }

  void VisitText(const ConfigKey& key, const std::string& /*text*/,
                 const TextParser& parse) override {
    if (!VisitKey(key)) return;
    const std::optional<std::string> text = GetValue(key.name).GetText();
    if (!text) return ReportProblem(key.name, "expected a string in quotes");
    if (const Result<> result = parse(*text); !result) ReportProblem(key.name, result.error());
  }

  void VisitPath(const ConfigKey& key, std::filesystem::path& path) override {
    VisitText(key, path, [&](const std::string& text) -> Result<> {
      if (text.empty()) return MakeError("expected a path");
      path = text;
      if (!overrides_.contains(key.name)) path = std::filesystem::path(file_).parent_path() / path;
      return {};
    });
  }

  void VisitList(const ConfigKey& key, const std::vector<std::string>& /*texts*/,
                 const ListParser& parse) override {
    if (!VisitKey(key)) return;
    const auto texts = GetValue(key.name).GetList();
    if (!texts) return ReportProblem(key.name, R"(expected a list of strings, like ["a", "b"])");
    if (texts->empty() && key.is_required) return ReportProblem(key.name, "expected an element");
    if (const Result<> result = parse(*texts); !result) ReportProblem(key.name, result.error());
  }

  void VisitTableArray(const ConfigKey& key, size_t /*count*/, const TableVisitor& visit) override {
    if (!VisitKey(key)) return;
    const toml::array* tables = table_[key.name].as_array();
    if (tables == nullptr || !tables->is_array_of_tables()) {
      return ReportProblem(key.name, fmt::format("expected tables that start [[{}]]", key.name));
    }
    for (size_t index = 0; index < tables->size(); ++index) {
      ConfigReader reader(file_, *tables->at(index).as_table(),
                          fmt::format("{}[{}].", key.name, index), {}, problems_);
      visit(reader, index);
      reader.ReportUnknownKeys();
    }
  }

  void CheckValue(const std::string& name, bool is_valid, const std::string& problem) override {
    if (!is_valid) ReportProblem(name, problem);
  }

  void ReportUnknownKeys() {
    const std::string problem =
        fmt::format("unknown key; expected one of {}", fmt::join(visited_keys_, ", "));
    for (const auto& [key, node] : table_) {
      const std::string name(key.str());
      CheckValue(name, visited_keys_.contains(name), problem);
    }
    for (const auto& [name, text] : overrides_) {
      CheckValue(name, visited_keys_.contains(name), problem);
    }
  }

 private:
  ConfigValue GetValue(const std::string& name) const {
    const auto entry = overrides_.find(name);
    return {entry == overrides_.end() ? nullptr : &entry->second, table_.get(name)};
  }

  // Returns true if `key` has a value.
  bool VisitKey(const ConfigKey& key) {
    visited_keys_.insert(key.name);
    const bool is_present = overrides_.contains(key.name) || table_.contains(key.name);
    if (!is_present && key.is_required) {
      problems_.push_back(fmt::format("{}: key {}{} is missing", file_, key_prefix_, key.name));
    }
    return is_present;
  }

  // Reports only the first problem of each key.
  void ReportProblem(std::string name, const std::string& problem) {
    if (!invalid_keys_.insert(name).second) return;
    const ConfigValue value = GetValue(name);
    if (value.flag) {
      std::replace(name.begin(), name.end(), '_', '-');
      problems_.push_back(fmt::format("--{} {}: {}", name, QuoteText(*value.flag), problem));
    } else if (value.node) {
      problems_.push_back(fmt::format("{}:{}: {}{} = {}: {}", file_,
                                      value.node->source().begin.line, key_prefix_, name,
                                      DescribeNode(*value.node), problem));
    }
  }

  std::string file_;
  const toml::table& table_;
  std::string key_prefix_;
  SettingOverrides overrides_;
  std::set<std::string> visited_keys_;
  std::set<std::string> invalid_keys_;
  std::vector<std::string>& problems_;
};

Result<toml::table> ParseToml(const std::string& text, const std::filesystem::path& file) {
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  for (size_t index = 0; index < lines.size(); ++index) {
    if (std::count(lines[index].begin(), lines[index].end(), '.') > kMaxDotsInLine) {
      return MakeError(fmt::format("{}:{}: the line has over {} dots", file.string(), index + 1,
                                   kMaxDotsInLine));
    }
  }
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    const size_t line = std::clamp<size_t>(error.source().begin.line, 1, lines.size());
    return MakeError(fmt::format("{}:{}: {} is not valid TOML: {}", file.string(), line,
                                 QuoteText(TrimText(lines[line - 1])), error.description()));
  }
}

}  // namespace

Result<> ReadConfigFile(const std::filesystem::path& file, const SettingOverrides& overrides,
                        const ConfigSchema& schema) {
  const Result<std::string> text = file.empty() ? "" : ReadFile(file);
  if (!text) return MakeError(text.error());
  return ParseConfigText(*text, file, overrides, schema);
}

Result<> ParseConfigText(const std::string& text, const std::filesystem::path& file,
                         const SettingOverrides& overrides, const ConfigSchema& schema) {
  const Result<toml::table> table = ParseToml(text, file);
  if (!table) return MakeError(table.error());
  std::vector<std::string> problems;
  ConfigReader reader(file, *table, "", overrides, problems);
  schema(reader);
  reader.ReportUnknownKeys();
  if (problems.empty()) return {};
  problems.resize(std::min(problems.size(), kMaxReportedProblems));
  return MakeError(fmt::to_string(fmt::join(problems, "\n")));
}

}  // namespace localemix
