#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <regex>

#include "server/admin/admin_client.h"
#include "tests/cluster/cluster_fixture.h"

namespace localemix {
namespace {

using PrometheusTest = ClusterFixture;

constexpr char kRulesFile[] = SOURCE_DIRECTORY "/packaging/alerts.yml";
constexpr char kConfigTemplate[] = R"(
global: {{ scrape_interval: 1s, evaluation_interval: 1s }}
rule_files: ["{}"]
scrape_configs:
  - job_name: localemix
    scheme: https
    tls_config: {{ ca_file: .localemix/secrets/ca.crt }}
    authorization: {{ credentials_file: monitoring.token }}
    http_sd_configs:
      - url: https://{}/targets
        refresh_interval: 1s
        tls_config: {{ ca_file: .localemix/secrets/ca.crt }}
        authorization: {{ type: Bearer, credentials_file: monitoring.token }}
)";

size_t CountSeries(const Address& prometheus, const std::string& query) {
  const auto response =
      SendHttpRequest({.server = prometheus, .path = "/api/v1/query?query=" + query});
  if (!response || response->status != 200) return 0;
  return nlohmann::json::parse(response->body).at("data").at("result").size();
}

TEST_F(PrometheusTest, AlertsFireOnFaultsOnly) {
  RunCommand("promtool test rules '" SOURCE_DIRECTORY "/tests/cluster/alerts_test.yml'");
}

TEST_F(PrometheusTest, DiscoversAndScrapesEveryMetricThatTheRulesUse) {
  const ClusterLayout layout = StartCluster("--sites A --hosts 127.0.0.2");
  std::vector<std::string> targets;
  for (const Member& member : layout.GetMembers()) {
    const ProcessLayout& process = layout.GetProcess(member.id);
    targets.push_back(FormatAddress(process.http_listen));
    ASSERT_TRUE(WriteFileAtomically(GetPath("metrics"), FetchMetrics(layout, process)));
    RunCommand("promtool check metrics < metrics");
  }
  ASSERT_TRUE(WriteFileAtomically(GetPath("prometheus.yml"),
                                  fmt::format(kConfigTemplate, kRulesFile, targets.at(1))));
  RunCommand("localemix keys bearer-token monitoring > monitoring.token");
  const Address free_address = ReserveFreeAddress();
  const RunningProgram prometheus = StartCommand(
      "prometheus --config.file=prometheus.yml --storage.tsdb.path=tsdb --web.listen-address=" +
      FormatAddress(free_address));
  ASSERT_TRUE(
      WaitUntil([&] { return CountSeries(free_address, "localemix_cpu_seconds_total") == 4; }, 60s))
      << prometheus.ReadOutput();

  const std::string rules = ReadFile(kRulesFile).value();
  const std::regex metric_name("localemix_\\w+");
  const std::set<std::string> names(
      std::sregex_token_iterator(rules.begin(), rules.end(), metric_name), {});
  EXPECT_GT(names.size(), 10);
  for (const std::string& name : names) EXPECT_GT(CountSeries(free_address, name), 0) << name;
  for (const char* name : {"localemix_client_sent_bytes_total", "localemix_speech_glitch_rate"})
    EXPECT_GT(CountSeries(free_address, name), 0) << name;

  const uint16_t port = ReserveFreeAddress().port;
  RunCommand(
      fmt::format("localemix admin member add 9 --site A --capacity 5 --peer-address "
                  "127.0.0.2:{0} --client-address 127.0.0.2:{0}",
                  port));
  const std::string query =
      EncodeUrlComponent(fmt::format(R"(up{{node_id="9",instance="127.0.0.2:{}"}})", port + 1));
  EXPECT_TRUE(WaitUntil([&] { return CountSeries(free_address, query) == 1; }, 60s));
}

}  // namespace
}  // namespace localemix
