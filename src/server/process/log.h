#pragma once

// Structured logs: one JSON object per line on standard error. Thread-safe. A call may wait 200 ms
// for the output, so media threads do not log. The first call must follow BlockControlSignals.

#include <cstdint>
#include <initializer_list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <variant>

#include "base/time.h"

namespace localemix {

// Each event name may log this many lines at once, and one per second on average. The next line
// that passes has the number of dropped ones in "suppressed".
inline constexpr int kLogBurstSize = 20;

using LogValue = std::variant<std::string_view, int64_t, uint64_t, uint32_t, int, double, bool>;
using LogFields = std::initializer_list<std::pair<std::string_view, LogValue>>;

// Applies the rate limit and formats the lines that pass. Not thread-safe.
class LogFormatter {
 public:
  // Returns the members of a JSON object, without its braces.
  std::optional<std::string> FormatEvent(TimePoint now, std::string_view event, LogFields fields);

 private:
  struct EventState {
    TimePoint refill_time = kDistantPast;  // When a whole burst is allowed again.
    uint64_t suppressed_count = 0;
  };

  std::map<std::string, EventState> events_;
};

// `event` is a constant such as "drain_started". Values are escaped, so they may be users' text.
void LogInfo(std::string_view event, LogFields fields = {});
void LogWarning(std::string_view event, LogFields fields = {});
void LogError(std::string_view event, LogFields fields = {});
// As LogInfo, without the rate limit.
void LogAudit(std::string_view event, LogFields fields);

}  // namespace localemix
