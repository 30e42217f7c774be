#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "server/config/config_file.h"

namespace localemix {
namespace {

std::string FormatString(const std::string& text) {
  std::ostringstream output;
  output << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return output.str();
}

// Writes keys in the order of the visits, which a toml::table would not keep.
class ConfigWriter final : public ConfigVisitor {
 public:
  void VisitInt64(const ConfigKey& key, int64_t& value, int64_t /*min*/, int64_t /*max*/) override {
    values_ += fmt::format("{} = {}\n", key.name, value);
  }

  void VisitFloat(const ConfigKey& key, float& value, float /*min*/, float /*max*/) override {
    values_ += fmt::format("{} = {}\n", key.name, value);
  }

  void VisitText(const ConfigKey& key, const std::string& text,
                 const TextParser& /*parse*/) override {
    values_ += fmt::format("{} = {}\n", key.name, FormatString(text));
  }

  void VisitPath(const ConfigKey& key, std::filesystem::path& path) override {
    VisitText(key, path, {});
  }

  void VisitList(const ConfigKey& key, const std::vector<std::string>& texts,
                 const ListParser& /*parse*/) override {
    if (texts.empty()) return;
    std::vector<std::string> elements(texts.size());
    std::transform(texts.begin(), texts.end(), elements.begin(), FormatString);
    values_ += fmt::format("{} = [{}]\n", key.name, fmt::join(elements, ", "));
  }

  void VisitTableArray(const ConfigKey& key, size_t count, const TableVisitor& visit) override {
    for (size_t index = 0; index < count; ++index) {
      ConfigWriter table;
      visit(table, index);
      tables_ += fmt::format("\n[[{}]]\n{}", key.name, table.GetText());
    }
  }

  void CheckValue(const std::string& /*name*/, bool /*is_valid*/,
                  const std::string& /*problem*/) override {}

  std::string GetText() const { return values_ + tables_; }

 private:
  std::string values_;
  std::string tables_;
};

}  // namespace

std::string FormatConfigFile(const ConfigSchema& schema) {
  ConfigWriter writer;
  schema(writer);
  return writer.GetText();
}

}  // namespace localemix
