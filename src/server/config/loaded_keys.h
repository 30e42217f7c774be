#pragma once

#include <mutex>

#include "server/config/secrets.h"
#include "server/http/http_server.h"

namespace localemix {

// Answers with a line for each key that the server accepts: its FormatKeyFingerprint.
inline constexpr char kLoadedKeysPath[] = "/keyz";

// Identifies a key without revealing it.
std::string FormatKeyFingerprint(const KeyEntry& key);

// Tells `keys activate` which keys a running server has. Thread-safe.
class LoadedKeys {
 public:
  explicit LoadedKeys(const Secrets& secrets) { SetKeys(secrets); }

  void SetKeys(const Secrets& secrets);
  // This object must outlive `server`.
  void AddRoute(HttpServer& server) const;

 private:
  mutable std::mutex mutex_;
  std::string fingerprints_;
};

}  // namespace localemix
