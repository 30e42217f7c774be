#include "server/process/log.h"

#include <spdlog/pattern_formatter.h>
#include <unistd.h>

#include <mutex>
#include <nlohmann/json.hpp>

#include "net/clock.h"
#include "server/process/task_thread.h"

namespace localemix {
namespace {

constexpr Duration kLineInterval = 1s;
constexpr Duration kWriteTimeout = 200ms;
constexpr size_t kMaxQueuedLineCount = 10'000;

// Writes on a thread of its own, so that a hung disk or a full pipe blocks no caller.
class LogWriter {
 public:
  void WriteLine(spdlog::level::level_enum level, std::string_view event, LogFields fields,
                 bool is_limited = true) {
    std::unique_lock lock(mutex_);
    if (queued_count_ == kMaxQueuedLineCount) return;
    LogFormatter unlimited_formatter;
    const auto members = (is_limited ? event_formatter_ : unlimited_formatter)
                             .FormatEvent(ReadClock(), event, fields);
    if (!members) return;
    spdlog::memory_buf_t buffer;
    line_formatter_.format({"localemix", level, *members}, buffer);
    thread_.PostTask([this, line = fmt::to_string(buffer)] {
      // Not stdio, whose lock would block the exit of the process.
      std::ignore = write(STDERR_FILENO, line.data(), line.size());
      const std::lock_guard task_lock(mutex_);
      if (--queued_count_ == 0) empty_condition_.notify_all();
    });
    // While the output works, a line is written before a crash or an exit can lose it.
    if (++queued_count_ == 1) is_blocked_ = false;
    if (is_blocked_) return;
    is_blocked_ =
        !empty_condition_.wait_for(lock, kWriteTimeout, [&] { return queued_count_ == 0; });
  }

 private:
  std::mutex mutex_;
  std::condition_variable empty_condition_;
  size_t queued_count_ = 0;
  bool is_blocked_ = false;
  LogFormatter event_formatter_;
  spdlog::pattern_formatter line_formatter_{R"({"time":"%Y-%m-%dT%T.%fZ","level":"%l",%v})",
                                            spdlog::pattern_time_type::utc};
  TaskThread thread_;
};

LogWriter& GetLogWriter() {
  static auto* const writer = new LogWriter;  // A destructor would wait for a blocked write.
  return *writer;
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
  GetLogWriter().WriteLine(spdlog::level::info, event, fields);
}
void LogWarning(std::string_view event, LogFields fields) {
  GetLogWriter().WriteLine(spdlog::level::warn, event, fields);
}
void LogError(std::string_view event, LogFields fields) {
  GetLogWriter().WriteLine(spdlog::level::err, event, fields);
}
void LogAudit(std::string_view event, LogFields fields) {
  GetLogWriter().WriteLine(spdlog::level::info, event, fields, /*is_limited=*/false);
}

}  // namespace localemix
