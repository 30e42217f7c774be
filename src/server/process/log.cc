#include "server/process/log.h"

#include <fmt/chrono.h>

#include <cstdio>
#include <mutex>
#include <nlohmann/json.hpp>

#include "net/clock.h"

namespace localemix {
namespace {

constexpr Duration kLineInterval = 1s;

void WriteLine(std::string_view level, std::string_view event, LogFields fields) {
  static std::mutex mutex;
  static LogFormatter formatter;
  const std::lock_guard lock(mutex);
  if (const auto line = formatter.FormatLine(ReadClock(), ReadWallClock(), level, event, fields)) {
    std::fputs(line->c_str(), stderr);
  }
}

}  // namespace

std::optional<std::string> LogFormatter::FormatLine(TimePoint now, UnixTime wall_time,
                                                    std::string_view level, std::string_view event,
                                                    LogFields fields) {
  EventState& state = events_[std::string(event)];
  const TimePoint refill_time = std::max(state.refill_time, now) + kLineInterval;
  if (refill_time > now + kLogBurstSize * kLineInterval) {
    ++state.suppressed_count;
    return std::nullopt;
  }
  const Duration unix_time = wall_time.time_since_epoch();
  nlohmann::ordered_json line = {
      {"time", fmt::format("{:%FT%T}.{:06}Z", fmt::gmtime(unix_time / 1s), unix_time % 1s / 1us)},
      {"level", level},
      {"event", event}};
  for (const auto& [name, value] : fields) {
    line[std::string(name)] =
        std::visit([](auto alternative) { return nlohmann::ordered_json(alternative); }, value);
  }
  if (state.suppressed_count > 0) line["suppressed"] = state.suppressed_count;
  state = {.refill_time = refill_time};
  return line.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) + '\n';
}

void LogInfo(std::string_view event, LogFields fields) { WriteLine("info", event, fields); }
void LogWarning(std::string_view event, LogFields fields) { WriteLine("warning", event, fields); }
void LogError(std::string_view event, LogFields fields) { WriteLine("error", event, fields); }

}  // namespace localemix
