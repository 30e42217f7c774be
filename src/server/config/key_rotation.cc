#include "server/config/key_rotation.h"

#include <algorithm>
#include <array>
#include <sstream>

#include "protocol/key_file.h"
#include "server/config/secrets.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr std::array kKeyFiles = {kTokenKeysFile, kPeerKeysFile};
// For each of kKeyFiles, it holds the highest key ID before the unfinished rotation.
constexpr char kMarkerFile[] = "rotation.unfinished";
// The `signs_from` of a pending key: the end of the year 9999, which every release's parser
// accepts.
constexpr UnixTime kPendingTime{253'402'300'799s};

using KeyFileTexts = std::array<std::string, kKeyFiles.size()>;

// Servers lack the keys above `last_id`, so its key goes on signing. They lack its expiry too, even
// if that has passed. The later keys remain accepted, in case somebody has signed with one.
void SuspendKeysAbove(KeyRing& ring, uint32_t last_id) {
  if (std::ranges::count(ring.keys, last_id, &KeyEntry::id) == 0) return;
  for (KeyEntry& key : ring.keys) {
    if (key.id == last_id) key.expires_at = KeyEntry{}.expires_at;
    if (key.id > last_id) key.signs_from = kPendingTime;
  }
}

KeyEntry& GetNewestKey(KeyRing& ring) {
  return *std::ranges::max_element(ring.keys, {}, &KeyEntry::id);
}

void AddPendingKey(KeyRing& ring, const Key& secret, UnixTime now) {
  const uint32_t id = ring.keys.empty() ? 0 : GetNewestKey(ring).id + 1;
  std::erase_if(ring.keys, [&](const KeyEntry& key) { return key.expires_at <= now; });
  // If all keys have expired, nothing works until the new one signs.
  ring.keys.push_back({id, secret, ring.keys.empty() ? now : kPendingTime});
}

void ActivatePendingKey(KeyRing& ring, UnixTime now, const KeyRotation& rotation) {
  KeyEntry& new_key = GetNewestKey(ring);
  if (new_key.signs_from < kPendingTime) return;
  new_key.signs_from = now + rotation.activation_delay;
  for (KeyEntry& key : ring.keys) {
    if (key.id == new_key.id) continue;
    // A later `signs_from` would supersede the new key, whose ID wins a tie.
    key.signs_from = std::min(key.signs_from, new_key.signs_from);
    key.expires_at = std::min(key.expires_at, new_key.signs_from + rotation.overlap);
  }
}

// Attempts every write, because each may be part of a rollback.
Result<> WriteKeyFiles(const fs::path& directory, const KeyFileTexts& texts) {
  Result<> result;
  for (size_t index = 0; index < kKeyFiles.size(); ++index) {
    const fs::path file = directory / kKeyFiles[index];
    if (ReadFile(file) == texts[index]) continue;
    if (Result<> written = WriteFileAtomically(file, texts[index]); !written) result = written;
  }
  return result;
}

// Calls `update_ring` for each of kKeyFiles, in order.
Result<> UpdateKeyFiles(const fs::path& directory, const std::function<void(KeyRing&)>& update_ring,
                        const KeyUpdateHooks& hooks) {
  KeyFileTexts old_texts;
  KeyFileTexts new_texts;
  for (size_t index = 0; index < kKeyFiles.size(); ++index) {
    const fs::path file = directory / kKeyFiles[index];
    Result<KeyRing> ring = ReadKeyFile(file);
    if (!ring) return MakeError(ring.error());
    const Result<std::string> old_text = ReadFile(file);
    if (!old_text) return MakeError(old_text.error());
    old_texts[index] = *old_text;
    update_ring(*ring);
    new_texts[index] = FormatKeyFile(*ring);
  }
  const Result<> result = WriteKeyFiles(directory, new_texts)
                              .and_then(hooks.update_copies)
                              .and_then(hooks.report_update);
  if (result) return {};
  const bool is_restored =
      WriteKeyFiles(directory, old_texts).and_then(hooks.update_copies).has_value();
  return MakeError(result.error() + (is_restored
                                         ? ". The keys are unchanged"
                                         : ". Repeat the command before you copy a key file"));
}

}  // namespace

void RotateKeyRing(KeyRing& ring, const Key& secret, UnixTime now, const KeyRotation& rotation) {
  AddPendingKey(ring, secret, now);
  ActivatePendingKey(ring, now, rotation);
}

Result<> AddPendingKeys(const fs::path& directory, UnixTime now, const KeyUpdateHooks& hooks) {
  const fs::path marker_file = directory / kMarkerFile;
  const Result<std::string> marker = HasUnfinishedRotation(directory) ? ReadFile(marker_file) : "";
  if (!marker) return MakeError(marker.error());
  std::istringstream last_ids(*marker);
  const auto update_ring = [&](KeyRing& ring) {
    if (uint32_t last_id = 0; last_ids >> last_id) SuspendKeysAbove(ring, last_id);
    AddPendingKey(ring, GenerateKey(), now);
  };
  return UpdateKeyFiles(directory, update_ring, hooks).and_then([&] {
    return RemoveRecursively(marker_file);
  });
}

Result<> ActivatePendingKeys(const fs::path& directory, UnixTime now, const KeyRotation& rotation,
                             const KeyUpdateHooks& hooks) {
  return UpdateKeyFiles(
      directory, [&](KeyRing& ring) { ActivatePendingKey(ring, now, rotation); }, hooks);
}

Result<bool> HasPendingKeys(const fs::path& directory) {
  for (const char* name : kKeyFiles) {
    Result<KeyRing> ring = ReadKeyFile(directory / name);
    if (!ring) return MakeError(ring.error());
    if (GetNewestKey(*ring).signs_from >= kPendingTime) return true;
  }
  return false;
}

bool HasUnfinishedRotation(const fs::path& directory) {
  return fs::exists(directory / kMarkerFile);
}

}  // namespace localemix
