#include "server/config/config_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "net/socket_address.h"

namespace localemix {

void ConfigVisitor::VisitChoice(const ConfigKey& key, size_t& index,
                                const std::vector<std::string>& names) {
  VisitText(key, names.empty() ? "" : names[index], [&](const std::string& text) -> Result<> {
    const auto match = std::find_if(names.begin(), names.end(), [&](const std::string& name) {
      return absl::EqualsIgnoreCase(name, text);
    });
    if (match == names.end()) {
      return MakeError(fmt::format("expected one of {}", fmt::join(names, ", ")));
    }
    index = match - names.begin();
    return {};
  });
}

void ConfigVisitor::VisitName(const ConfigKey& key, std::string& name) {
  VisitText(key, name, [&](const std::string& text) -> Result<> {
    if (text.empty()) return MakeError("expected a name");
    name = text;
    return {};
  });
}

void ConfigVisitor::VisitNames(const ConfigKey& key, std::vector<std::string>& names) {
  VisitList(key, names, [&](const std::vector<std::string>& texts) -> Result<> {
    std::set<std::string> distinct_names;
    for (const std::string& text : texts) {
      if (text.empty()) return MakeError("a name is empty");
      if (!distinct_names.insert(absl::AsciiStrToLower(text)).second) {
        return MakeError(QuoteText(text) + " is listed twice");
      }
    }
    names = texts;
    return {};
  });
}

void ConfigVisitor::VisitAddress(const ConfigKey& key, Address& address) {
  VisitText(key, FormatAddress(address), [&](const std::string& text) {
    return ResolveAddress(text).map([&](const Address& value) { address = value; });
  });
}

void ConfigVisitor::VisitAddresses(const ConfigKey& key, std::vector<Address>& addresses) {
  std::vector<std::string> current_texts(addresses.size());
  std::transform(addresses.begin(), addresses.end(), current_texts.begin(), FormatAddress);
  VisitList(key, current_texts, [&](const std::vector<std::string>& texts) -> Result<> {
    addresses.clear();
    for (const std::string& text : texts) {
      const Result<Address> address = ResolveAddress(text);
      if (!address) return MakeError(QuoteText(text) + ": " + address.error());
      addresses.push_back(*address);
    }
    return {};
  });
}

}  // namespace localemix
