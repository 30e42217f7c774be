#pragma once

// A TOML format is defined once, as a function that visits each of its keys. The same function
// reads a file, with validation, and writes one.

#include <filesystem>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"

namespace localemix {

// Values from command-line flags, by top-level key. They take precedence over the file. Commas
// separate the elements of a list.
using SettingOverrides = std::map<std::string, std::string>;

struct ConfigKey {
  std::string name;
  bool is_required = false;  // Otherwise the field keeps its value if the key is absent.
};
inline ConfigKey RequireKey(std::string name) { return {std::move(name), true}; }
inline ConfigKey AllowKey(std::string name) { return {std::move(name), false}; }

class ConfigVisitor {
 public:
  // A parser stores the value, or returns what is wrong with it.
  using TextParser = std::function<Result<>(const std::string& text)>;
  using ListParser = std::function<Result<>(const std::vector<std::string>& texts)>;
  using TableVisitor = std::function<void(ConfigVisitor& table, size_t index)>;

  virtual ~ConfigVisitor() = default;

  virtual void VisitInt64(const ConfigKey& key, int64_t& value, int64_t min, int64_t max) = 0;
  virtual void VisitFloat(const ConfigKey& key, float& value, float min, float max) = 0;
  virtual void VisitText(const ConfigKey& key, const std::string& text,
                         const TextParser& parse) = 0;
  // A relative path in a file starts at the file's directory.
  virtual void VisitPath(const ConfigKey& key, std::filesystem::path& path) = 0;
  // A required list has at least one element.
  virtual void VisitList(const ConfigKey& key, const std::vector<std::string>& texts,
                         const ListParser& parse) = 0;
  virtual void VisitTableArray(const ConfigKey& key, size_t count, const TableVisitor& visit) = 0;
  // Reports `problem` for the visited key `name`, if it is present and `is_valid` is false.
  virtual void CheckValue(const std::string& name, bool is_valid, const std::string& problem) = 0;

  template <typename Integer>
  void VisitInteger(const ConfigKey& key, Integer& value, int64_t min, int64_t max) {
    auto wide_value = static_cast<int64_t>(value);
    VisitInt64(key, wide_value, min, max);
    value = static_cast<Integer>(wide_value);
  }

  // `names` is indexed by the enumerator's value.
  template <typename Enum, typename Names>
  void VisitEnum(const ConfigKey& key, Enum& value, const Names& names) {
    auto index = static_cast<size_t>(value);
    VisitChoice(key, index, std::vector<std::string>(std::begin(names), std::end(names)));
    value = static_cast<Enum>(index);
  }

  // Calls `visit(table, element)` for each table of an array.
  template <typename Element, typename Function>
  void VisitTables(const ConfigKey& key, std::vector<Element>& elements, const Function& visit) {
    VisitTableArray(key, elements.size(), [&](ConfigVisitor& table, size_t index) {
      if (index == elements.size()) elements.emplace_back();
      visit(table, elements[index]);
    });
  }

  void VisitName(const ConfigKey& key, std::string& name);
  // The names are not empty and differ from each other.
  void VisitNames(const ConfigKey& key, std::vector<std::string>& names);
  // Both resolve host names.
  void VisitAddress(const ConfigKey& key, Address& address);
  void VisitAddresses(const ConfigKey& key, std::vector<Address>& addresses);

 private:
  void VisitChoice(const ConfigKey& key, size_t& index, const std::vector<std::string>& names);
};

using ConfigSchema = std::function<void(ConfigVisitor&)>;

// An empty `file` stands for a file with no keys. The error has one line for each problem, with
// its file, line, key and value. A key that `schema` does not visit is a problem.
Result<> ReadConfigFile(const std::filesystem::path& file, const SettingOverrides& overrides,
                        const ConfigSchema& schema);
// Like ReadConfigFile, if `file` held `text`.
Result<> ParseConfigText(const std::string& text, const std::filesystem::path& file,
                         const SettingOverrides& overrides, const ConfigSchema& schema);
std::string FormatConfigFile(const ConfigSchema& schema);

}  // namespace localemix
