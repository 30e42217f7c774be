#pragma once

#include "playground/wandering_bot.h"
#include "playground/web_socket.h"
#include "server/cluster/cluster_supervisor.h"

namespace localemix {

// Runs the bots, and serves the playground's page, its site controls and its visitors.
//
//   GET /v1/cluster                       The hearing range and the state of each site.
//   POST /v1/sites/{index}/{kill,start}   Kills or starts the site's processes.
//   GET /v1/sites/{index}/voice           A WebSocket with one client, which prefers that site.
//
// These routes require the token: as a bearer token, or for the WebSocket as `access_token`.
class PlaygroundServer {
 public:
  static constexpr size_t kMaxVisitors = 8;

  PlaygroundServer(ClusterLayout layout, AvatarRegistry registry);

  // Call before StartListening. The bots take the sites and `clips` in turn.
  Result<> StartBots(size_t bot_count, const std::vector<std::vector<float>>& clips);
  // Listens on 127.0.0.1, and returns the page's URL with its token. Port 0 picks a free port.
  Result<std::string> StartListening(uint16_t port);

 private:
  Result<SiteId> ParseSite(const HttpRequest& request) const;
  HttpResponse DescribeCluster() const;
  HttpResponse ApplySiteAction(const HttpRequest& request, ProcessAction action) const;
  Result<WebSocketHandler> AdmitVisitor(const HttpRequest& request);

  const ClusterLayout layout_;
  const std::string token_;
  AvatarRegistry registry_;  // After StartListening, only the server's I/O thread uses it.
  std::vector<std::jthread> bots_;
  HttpServer server_;
};

}  // namespace localemix
