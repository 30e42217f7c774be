#pragma once

#include "server/config/settings.h"
#include "server/http/http_server.h"

namespace localemix {

// Adds GET /controllers for the dashboard: the HTTP addresses of the controllers, which the map
// lacks. They come from the cluster.toml beside the secrets directory, if that lists this server.
void AddControllerHostsRoute(HttpServer& server, const ServerSettings& settings);

}  // namespace localemix
