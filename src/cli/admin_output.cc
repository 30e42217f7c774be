#include "cli/admin_output.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace localemix {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

std::string FormatValue(const Json& value) {
  if (!value.is_string()) return value.dump();
  return value.get<std::string>().empty() ? "-" : value.get<std::string>();
}

std::string AlignColumns(const std::vector<Row>& rows) {
  std::vector<size_t> widths;
  for (const Row& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t index = 0; index < row.size(); ++index) {
      widths[index] = std::max(widths[index], row[index].size());
    }
  }
  std::string text;
  for (const Row& row : rows) {
    for (size_t index = 0; index + 1 < row.size(); ++index) {
      text += fmt::format("{:<{}}  ", row[index], widths[index]);
    }
    text += row.back() + '\n';
  }
  return text;
}

std::string FormatTable(const Json& objects) {
  Json columns;  // Has the keys of all objects.
  for (const Json& object : objects) columns.update(object);
  std::vector<Row> rows(1 + objects.size());
  for (const auto& column : columns.items()) {
    rows[0].push_back(absl::AsciiStrToUpper(column.key()));
    for (size_t index = 0; index < objects.size(); ++index) {
      rows[1 + index].push_back(FormatValue(objects[index].value(column.key(), Json(""))));
    }
  }
  return AlignColumns(rows);
}

std::string FormatPlayer(const Json& player) {
  return fmt::format("player {} near {}, on mixer {} in {}", FormatValue(player.at("player_id")),
                     FormatValue(player.at("city")), FormatValue(player.at("mixer")),
                     FormatValue(player.at("mixer_site")));
}

std::string FormatDelay(const Json& milliseconds) {
  return fmt::format("{:5.1f} ms", milliseconds.get<double>());
}

std::string FormatRoute(const Json& route) {
  return fmt::format("{}  speaker -> {} -> listener", FormatDelay(route.at("delay_ms")),
                     fmt::join(route.at("sites").get<Row>(), " -> "));
}

std::string FormatVerdict(const Json& explanation) {
  const auto verdict = explanation.at("verdict").get<std::string>();
  const std::string budget =
      fmt::format("the budget of {} ms", explanation.at("budget_ms").get<double>());
  if (verdict == "within_budget") return "within " + budget;
  return fmt::format("over {}; cause: {}", budget, verdict.substr(verdict.rfind('_') + 1));
}

std::string FormatEvents(const Json& minute) {
  Row events;
  if (minute.contains("failover")) {
    const Json& failover = minute.at("failover");
    events.push_back(fmt::format(
        "failover from mixer {} in {} (gap {} ms)", FormatValue(failover.at("failed_mixer")),
        FormatValue(failover.at("failed_site")), FormatValue(failover.at("max_gap_ms"))));
  }
  if (minute.at("refused_join_count") > 0)
    events.push_back(FormatValue(minute.at("refused_join_count")) + " refused joins");
  for (const auto& [reason, count] : minute.at("notices").items())
    events.push_back(FormatValue(count) + ' ' + reason);
  return fmt::to_string(fmt::join(events, ", "));
}

}  // namespace

std::string FormatIndentedJson(const std::string& body) { return Json::parse(body).dump(2) + '\n'; }

std::string FormatFieldsAndTables(const std::string& body) {
  const Json document = Json::parse(body);
  std::vector<Row> fields;
  std::string tables;
  for (const auto& [key, value] : document.items()) {
    if (value == Json::array()) {
      fields.push_back({key, "none"});
    } else if (value.is_array() && value.front().is_object()) {
      tables += '\n' + FormatTable(value);
    } else if (value.is_object()) {
      for (const auto& field : value.items()) {
        fields.push_back({key + '.' + field.key(), FormatValue(field.value())});
      }
    } else {
      fields.push_back({key, FormatValue(value)});
    }
  }
  return AlignColumns(fields) + tables;
}

std::string FormatPlayerHistory(const std::string& body) {
  Json player = Json::parse(body);
  for (Json& minute : player.at("history")) {
    const auto format_pair = [&](const char* first, const char* second) {
      return fmt::format("{:.4g}/{:.4g}", minute.at(first).get<double>(),
                         minute.at(second).get<double>());
    };
    minute = {{"time", minute.at("time")},
              {"mixer", minute.at("mixer")},
              {"site", minute.at("site")},
              {"rtt_ms", minute.at("round_trip_ms")},
              {"speech_s", minute.at("speech_seconds")},
              {"mean/max_ms", format_pair("mean_delay_ms", "max_delay_ms")},
              {"mix/frame_loss_%", format_pair("mix_loss_percent", "frame_loss_percent")},
              {"glitches", minute.at("glitch_count")},
              {"events", FormatEvents(minute)}};
  }
  if (player.contains("unreachable_mixers")) {
    Row ids;
    for (const Json& mixer : player["unreachable_mixers"])
      ids.push_back(FormatValue(mixer.at("id")));
    player["unreachable_mixers"] = fmt::to_string(fmt::join(ids, ", "));
  }
  return FormatFieldsAndTables(player.dump());
}

std::string FormatExplanation(const std::string& body) {
  const Json explanation = Json::parse(body);
  std::vector<Row> rows = {
      {"Speaker", FormatPlayer(explanation.at("speaker"))},
      {"Listener", FormatPlayer(explanation.at("listener"))},
      {"Distance", fmt::format("{:.1f} m, {}", explanation.at("distance_m").get<double>(),
                               explanation.at("is_in_range").get<bool>()
                                   ? "in range"
                                   : "out of range or in another instance")},
      {"Route", FormatRoute(explanation.at("route"))},
      {"Best route", FormatRoute(explanation.at("best_route"))},
      {"Mouth to ear", FormatDelay(explanation.at("mouth_to_ear_ms")) + "  (estimated) " +
                           FormatVerdict(explanation)}};
  for (const Json& stage : explanation.at("stages")) {
    rows.push_back({"  " + absl::StrReplaceAll(FormatValue(stage.at("stage")), {{"_", " "}}),
                    FormatDelay(stage.at("delay_ms"))});
  }
  return AlignColumns(rows);
}

}  // namespace localemix
