#include "server/process/log.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "net/clock.h"

namespace localemix {
namespace {

constexpr Duration kLineInterval = 1s;

spdlog::logger CreateLogger() {
  spdlog::logger logger("localemix", std::make_shared<spdlog::sinks::stderr_sink_st>());
  logger.set_pattern(R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l",%v})",
                     spdlog::pattern_time_type::utc);
  return logger;
}

void WriteLine(spdlog::level::level_enum level, std::string_view event, LogFields fields) {
  static std::mutex mutex;
  static LogFormatter formatter;
  static spdlog::logger logger = CreateLogger();
  const std::lock_guard lock(mutex);
  if (const auto members = formatter.FormatEvent(ReadClock(), event, fields)) {
    logger.log(level, spdlog::string_view_t(*members));
  }
}

}  // namespace

std::optional<std::string> LogFormatter::FormatEvent(TimePoint now, std::string_view event,
                                                     LogFields fields) {
  EventState& state = events_[std::string(event)];
  const TimePoint refill_time = std::max(state.refill_time, now) + kLineInterval;
  if (refill_time > now + kLogBurstSize * kLineInterval) {
    ++state.suppressed_count;
    return std::nullopt;
  }
  nlohmann::ordered_json line = {{"event", event}};
  for (const auto& [name, value] : fields) {
    line[std::string(name)] =
        std::visit([](auto alternative) { return nlohmann::ordered_json(alternative); }, value);
  }
  if (state.suppressed_count > 0) line["suppressed"] = state.suppressed_count;
  state = {.refill_time = refill_time};
  const std::string object = line.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
  return object.substr(1, object.size() - 2);
}

void LogInfo(std::string_view event, LogFields fields) {
  WriteLine(spdlog::level::info, event, fields);
}
void LogWarning(std::string_view event, LogFields fields) {
  WriteLine(spdlog::level::warn, event, fields);
}
void LogError(std::string_view event, LogFields fields) {
  WriteLine(spdlog::level::err, event, fields);
}

}  // namespace localemix
