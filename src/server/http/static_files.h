#pragma once

#include <span>

#include "server/http/http_server.h"

namespace localemix {

// See cmake/embed_files.cmake.
struct StaticFile {
  std::string_view name;  // With the extension .html, .css, .js or .svg.
  std::string_view content;
};

// Serves each file at /<name>, index.html at /, and web/common at /common/. A browser cannot add a
// bearer token when it loads a page, so these routes are public: the files must hold no data of the
// cluster.
void AddStaticRoutes(HttpServer& server, std::span<const StaticFile> files);

}  // namespace localemix
