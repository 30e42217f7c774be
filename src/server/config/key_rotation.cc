#include "server/config/key_rotation.h"

#include <fmt/format.h>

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
// Exists during a rotation. For each of kKeyFiles, it holds the highest key ID before it.
constexpr char kMarkerFile[] = "rotation.unfinished";

using KeyFileTexts = std::array<std::string, kKeyFiles.size()>;

// Servers lack the keys above `last_id`, so its key goes on signing. They lack its expiry too, even
// if that has passed. The later keys remain accepted, in case somebody has signed with one.
void SuspendKeysAbove(KeyRing& ring, uint32_t last_id) {
  if (std::ranges::count(ring.keys, last_id, &KeyEntry::id) == 0) return;
  const UnixTime never = KeyEntry{}.expires_at;
  for (KeyEntry& key : ring.keys) {
    if (key.id == last_id) key.expires_at = never;
    if (key.id > last_id) key.signs_from = never;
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

}  // namespace

void RotateKeyRing(KeyRing& ring, const Key& secret, UnixTime now, const KeyRotation& rotation) {
  KeyEntry new_key{.secret = secret, .signs_from = now + rotation.activation_delay};
  for (KeyEntry& key : ring.keys) {
    new_key.id = std::max(new_key.id, key.id + 1);
    // A later `signs_from` would supersede the new key, whose ID wins a tie.
    key.signs_from = std::min(key.signs_from, new_key.signs_from);
    key.expires_at = std::min(key.expires_at, new_key.signs_from + rotation.overlap);
  }
  std::erase_if(ring.keys, [&](const KeyEntry& key) { return key.expires_at <= now; });
  ring.keys.push_back(new_key);
}

Result<> RotateKeys(const fs::path& directory, UnixTime now, const KeyRotation& rotation,
                    const std::function<Result<>()>& update_copies,
                    const std::function<Result<>()>& report_rotation) {
  const fs::path marker_file = directory / kMarkerFile;
  const bool was_unfinished = HasUnfinishedRotation(directory);
  const Result<std::string> old_marker = was_unfinished ? ReadFile(marker_file) : "";
  if (!old_marker) return MakeError(old_marker.error());
  std::istringstream last_ids(*old_marker);
  std::string marker;
  KeyFileTexts old_texts;
  KeyFileTexts new_texts;
  for (size_t index = 0; index < kKeyFiles.size(); ++index) {
    const fs::path file = directory / kKeyFiles[index];
    Result<KeyRing> ring = ReadKeyFile(file);
    if (!ring) return MakeError(ring.error());
    const Result<std::string> old_text = ReadFile(file);
    if (!old_text) return MakeError(old_text.error());
    old_texts[index] = *old_text;
    uint32_t last_id = std::ranges::max(ring->keys, {}, &KeyEntry::id).id;
    if (was_unfinished && last_ids >> last_id) SuspendKeysAbove(*ring, last_id);
    marker += fmt::format("{}\n", last_id);
    RotateKeyRing(*ring, GenerateKey(), now, rotation);
    new_texts[index] = FormatKeyFile(*ring);
  }

  if (auto result = WriteFileAtomically(marker_file, marker); !result) return result;
  const Result<> result =
      WriteKeyFiles(directory, new_texts).and_then(update_copies).and_then(report_rotation);
  if (result) return RemoveRecursively(marker_file);
  const bool is_restored = WriteKeyFiles(directory, old_texts).and_then(update_copies) &&
                           !was_unfinished && RemoveRecursively(marker_file);
  return MakeError(result.error() + (is_restored
                                         ? ". The keys are unchanged"
                                         : ". Repeat `keys rotate` before you copy any key file"));
}

bool HasUnfinishedRotation(const fs::path& directory) {
  return fs::exists(directory / kMarkerFile);
}

}  // namespace localemix
