#include "server/config/loaded_keys.h"

#include <fmt/format.h>

#include "base/text.h"

namespace localemix {

std::string FormatKeyFingerprint(const KeyEntry& key) {
  const Key fingerprint = DeriveKey(key.secret, ToByteView("localemix key fingerprint"));
  return fmt::format("{} {:02x}", key.id, fmt::join(std::span(fingerprint).first(8), ""));
}

void LoadedKeys::SetKeys(const Secrets& secrets) {
  const std::lock_guard lock(mutex_);
  fingerprints_.clear();
  for (const KeyRing* ring : {&secrets.token_keys, &secrets.peer_keys}) {
    for (const KeyEntry& key : ring->keys) fingerprints_ += FormatKeyFingerprint(key) + "\n";
  }
}

void LoadedKeys::AddRoute(HttpServer& server) const {
  const auto handle_request = [this](const HttpRequest& /*request*/) {
    const std::lock_guard lock(mutex_);
    return HttpResponse{.body = fingerprints_, .content_type = "text/plain"};
  };
  server.AddRoute(HttpMethod::kGet, kLoadedKeysPath, handle_request, HttpAccess::kMonitoring);
}

}  // namespace localemix
