#include "server/etcd/etcd_version.h"

#include <fmt/format.h>

#include "base/text.h"

namespace localemix {
namespace {

struct ReleaseSeries {
  std::string_view name;
  // Earlier releases apply an entry before it is in the log. See journal/etcd-life-cycle.md.
  int min_patch = 0;
};
constexpr ReleaseSeries kSupportedSeries[] = {{"3.4", 21}, {"3.5", 5}};

}  // namespace

Result<> CheckEtcdVersion(std::string_view version_output) {
  const std::string_view line = version_output.substr(0, version_output.find('\n'));
  std::vector<std::string> descriptions;
  for (const ReleaseSeries& series : kSupportedSeries) {
    const std::string prefix = fmt::format("etcd Version: {}.", series.name);
    if (line.starts_with(prefix) &&
        ParseInteger<int>(line.substr(prefix.size())) >= series.min_patch) {
      return {};
    }
    descriptions.push_back(fmt::format("{0}.x from {0}.{1}", series.name, series.min_patch));
  }
  return MakeError(fmt::format("`etcd --version` prints {}; the supported versions are {}",
                               QuoteText(line), fmt::join(descriptions, " and ")));
}

}  // namespace localemix
