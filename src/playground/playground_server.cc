#include "playground/playground_server.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "playground/site_states.h"
#include "playground/visitor_bridge.h"
#include "server/config/secrets.h"
#include "server/http/static_files.h"

namespace localemix {
namespace {

constexpr uint32_t kLoopbackIp = 0x7F000001;
constexpr std::string_view kSitePattern = R"(/v1/sites/(\d+))";

constexpr StaticFile kPageFiles[] = {
#include "embedded/playground.inc"
};

}  // namespace

PlaygroundServer::PlaygroundServer(ClusterLayout layout, AvatarRegistry registry)
    : layout_(std::move(layout)),
      token_(GenerateBearerToken()),
      registry_(std::move(registry)),
      server_(token_) {
  AddStaticRoutes(server_, kPageFiles);
  server_.AddRoute(HttpMethod::kGet, "/v1/cluster",
                   [this](const HttpRequest& /*request*/) { return DescribeCluster(); });
  for (const ProcessAction action : {ProcessAction::kKill, ProcessAction::kStart}) {
    server_.AddRoute(
        HttpMethod::kPost,
        fmt::format("{}/{}", kSitePattern, kProcessActionNames[ToInteger(action)]),
        [this, action](const HttpRequest& request) { return ApplySiteAction(request, action); });
  }
  server_.AddUpgradeRoute(fmt::format("{}/voice", kSitePattern),
                          [this](const HttpRequest& request, HttpUpgrade& upgrade) {
                            ServeWebSocket(upgrade, AdmitVisitor(request));
                          });
}

Result<> PlaygroundServer::StartBots(size_t bot_count,
                                     const std::vector<std::vector<float>>& clips) {
  for (size_t index = 0; index < bot_count; ++index) {
    const auto site = static_cast<SiteId>(index % layout_.options.sites.size());
    Result<std::jthread> bot =
        StartWanderingBot(registry_, index, site, clips[index % clips.size()]);
    if (!bot) return MakeError(bot.error());
    bots_.push_back(std::move(*bot));
  }
  return {};
}

Result<std::string> PlaygroundServer::StartListening(uint16_t port) {
  return server_.Start(MakeIpv4Address(kLoopbackIp, port)).map([&](const Address& address) {
    return fmt::format("http://{}/#token={}", FormatAddress(address), token_);
  });
}

Result<SiteId> PlaygroundServer::ParseSite(const HttpRequest& request) const {
  const std::optional<size_t> index = ParseInteger<size_t>(request.path_parameters[0]);
  const size_t site_count = layout_.options.sites.size();
  if (index && *index < site_count) return static_cast<SiteId>(*index);
  return MakeError(
      fmt::format("site {}: expected 0 to {}", request.path_parameters[0], site_count - 1));
}

HttpResponse PlaygroundServer::DescribeCluster() const {
  const Result<ProcessIds> process_ids = FetchProcessIds(layout_);
  if (!process_ids) return MakeHttpError(503, process_ids.error());
  const nlohmann::json cluster = {{"hearing_range", layout_.options.world.hearing_range},
                                  {"sites", DescribeSites(layout_, *process_ids)}};
  return {.body = cluster.dump()};
}

HttpResponse PlaygroundServer::ApplySiteAction(const HttpRequest& request,
                                               ProcessAction action) const {
  const Result<SiteId> site = ParseSite(request);
  if (!site) return MakeHttpError(404, site.error());
  for (const ProcessLayout& process : layout_.processes) {
    if (process.site != *site) continue;
    const Result<ProcessIds> result = RequestProcessAction(layout_, process, action);
    if (!result) return MakeHttpError(503, result.error());
  }
  return DescribeCluster();
}

Result<WebSocketHandler> PlaygroundServer::AdmitVisitor(const HttpRequest& request) {
  if (registry_.GetAvatars().size() >= bots_.size() + kMaxVisitors) {
    return MakeError(fmt::format("the playground admits at most {} visitors", kMaxVisitors));
  }
  return ParseSite(request).and_then([&](SiteId site) { return ConnectVisitor(registry_, site); });
}

}  // namespace localemix
