#include "mixer/stored_record.h"

#include "base/serialization.h"

namespace localemix {
namespace {

struct StoredRevision {
  std::optional<TeleportStamp> teleport;
  std::optional<UnixTime> role_version;
  float peak_speed = 0;
  bool is_direct = false;
  bool is_recorded = false;
  LOCALEMIX_FIELDS(teleport, role_version, peak_speed, is_direct, is_recorded)
};

struct StoredRecord {
  FullState state;
  // These three are unused.
  PositionBound bound;
  bool has_arrived = false;
  std::optional<Vector3> origin;

  uint64_t token_digest = 0;
  uint64_t login_generation = 0;
  UnixTime expires_at{};
  bool is_update = false;
  bool is_postdated = false;
  std::optional<StoredRevision> revision;  // Absent in 0.3.0, which had only full updates.
  std::optional<VoiceRole> voice;
  std::optional<ChannelMemberships> channels;
  LOCALEMIX_FIELDS(state, bound, has_arrived, origin, token_digest, login_generation, expires_at,
                   is_update, is_postdated)
  LOCALEMIX_OPTIONAL_FIELDS(revision, voice, channels)
};

}  // namespace

Bytes EncodeStoredRecord(const StateRecord& record) {
  const PlayerState& state = record.state;
  return Serialize(StoredRecord{.state = {state},
                                .token_digest = record.token_digest,
                                .login_generation = record.login_generation,
                                .expires_at = record.expires_at,
                                .is_update = record.is_update,
                                .is_postdated = record.is_postdated,
                                .revision = {{state.teleport, state.role_version, state.peak_speed,
                                              record.is_direct, state.is_recorded}},
                                .voice = state.voice,
                                .channels = state.channels});
}

std::optional<StateRecord> DecodeStoredRecord(ByteView bytes) {
  StoredRecord stored;
  if (!Deserialize(bytes, stored)) return std::nullopt;
  StateRecord record{.state = stored.state.ToPlayerState(),
                     .token_digest = stored.token_digest,
                     .login_generation = stored.login_generation,
                     .expires_at = stored.expires_at,
                     .is_update = stored.is_update,
                     .is_postdated = stored.is_postdated};
  if (stored.revision) {
    record.state.teleport = stored.revision->teleport;
    record.state.role_version = stored.revision->role_version;
    record.state.peak_speed = stored.revision->peak_speed;
    record.state.is_recorded = stored.revision->is_recorded;
    record.is_direct = stored.revision->is_direct;
  }
  record.state.voice = stored.voice.value_or(VoiceRole{});
  if (stored.channels) record.state.channels = std::move(*stored.channels);
  return record;
}

}  // namespace localemix
