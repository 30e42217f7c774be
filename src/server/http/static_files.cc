#include "server/http/static_files.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

namespace localemix {
namespace {

constexpr StaticFile kCommonFiles[] = {
#include "embedded/common.inc"
};

void AddDirectoryRoutes(HttpServer& server, std::string_view path,
                        std::span<const StaticFile> files) {
  const std::map<std::string_view, std::string> content_types = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  for (const StaticFile& file : files) {
    HttpResponse response{.body = std::string(file.content),
                          .content_type = content_types.at(file.name.substr(file.name.rfind('.')))};
    const std::string pattern = absl::StrReplaceAll(fmt::format("{}{}", path, file.name),
                                                    {{"index.html", ""}, {".", "\\."}});
    server.AddRoute(
        HttpMethod::kGet, pattern, [response](const HttpRequest& /*request*/) { return response; },
        HttpAccess::kPublic);
  }
}

}  // namespace

void AddStaticRoutes(HttpServer& server, std::span<const StaticFile> files) {
  AddDirectoryRoutes(server, "/", files);
  AddDirectoryRoutes(server, "/common/", kCommonFiles);
}

}  // namespace localemix
