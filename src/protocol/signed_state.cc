#include "protocol/signed_state.h"

#include <sodium.h>

#include <algorithm>

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/envelope.h"

namespace localemix {
namespace {

using Signature = std::array<uint8_t, crypto_verify_16_BYTES>;

enum class PartFormat : uint8_t { kFullState = 1, kTeleport, kRole, kExtendedRole };

struct PartHeader {
  PartFormat format{};
  uint32_t key_id = 0;
  LOCALEMIX_FIELDS(format, key_id)
};

struct TeleportPart : PlayerState {
  TeleportStamp stamp;
  LOCALEMIX_FIELDS(player_id, stamp, instance, position, position_time, peak_speed)

  PlayerState ToPlayerState() const {
    PlayerState state = static_cast<const PlayerState&>(*this);
    state.teleport = stamp;
    state.version = stamp.version;
    return state;
  }
};

struct RolePart : PlayerState {
  UnixTime signing_time{};
  LOCALEMIX_FIELDS(player_id, signing_time, max_speed, is_performer, is_muted, is_audited, blocked,
                   is_recorded)

  PlayerState ToPlayerState() const {
    PlayerState state = static_cast<const PlayerState&>(*this);
    state.role_version = state.version = signing_time;
    return state;
  }
};

// A reader refuses a format that it does not know, because a skipped field could be a restriction.
struct ExtendedRolePart : RolePart {
  LOCALEMIX_FIELDS(player_id, signing_time, max_speed, is_performer, is_muted, is_audited, blocked,
                   is_recorded, voice, channels)
};

Signature ComputeSignature(const KeyEntry& key, ByteView message) {
  const Key hash = DeriveKey(DeriveKey(key.secret, ToByteView("state")), message);
  Signature signature;
  std::copy_n(hash.begin(), signature.size(), signature.begin());
  return signature;
}

template <typename Part>
Bytes SignPart(const KeyEntry& key, PartFormat format, const Part& part) {
  Bytes bytes = Serialize(PartHeader{format, key.id});
  std::ranges::copy(Serialize(part), std::back_inserter(bytes));
  std::ranges::copy(ComputeSignature(key, bytes), std::back_inserter(bytes));
  return bytes;
}

template <typename Part>
std::optional<PlayerState> ReadPartAs(Reader& reader) {
  Part part;
  Signature signature;
  if (!reader.Read(part) || !reader.Read(signature)) return std::nullopt;
  return part.ToPlayerState();
}

std::optional<PlayerState> ReadPart(Reader& reader) {
  PartHeader header;
  if (!reader.Read(header)) return std::nullopt;
  switch (header.format) {
    case PartFormat::kFullState:
      return ReadPartAs<FullState>(reader);
    case PartFormat::kTeleport:
      return ReadPartAs<TeleportPart>(reader);
    case PartFormat::kRole:
      return ReadPartAs<RolePart>(reader);
    case PartFormat::kExtendedRole:
      return ReadPartAs<ExtendedRolePart>(reader);
  }
  return std::nullopt;
}

bool HasValidSignature(const KeyRing& keys, UnixTime now, ByteView part) {
  PartHeader header;
  const KeyEntry* key = Reader(part).Read(header) ? keys.FindKey(header.key_id, now) : nullptr;
  if (key == nullptr) return false;
  const Signature expected = ComputeSignature(*key, part.first(part.size() - sizeof(Signature)));
  return crypto_verify_16(expected.data(), part.last(sizeof(Signature)).data()) == 0;
}

PlayerState MergeParts(const std::vector<SignedPart>& parts) {
  PlayerState state;
  for (const SignedPart& part : parts) MergeState(state, part.state);
  return state;
}

}  // namespace

Bytes SignPlayerState(const KeyEntry& key, const PlayerState& state) {
  // The released format of a FullState lacks those fields.
  if (state.is_recorded || state.HasExtendedRole())
    return SignCheckpoint(key, FullState{state}.ToPlayerState());
  return SignPart(key, PartFormat::kFullState, FullState{state});
}

Bytes SignTeleport(const KeyEntry& key, const PlayerState& state) {
  return SignPart(key, PartFormat::kTeleport, TeleportPart{state, state.teleport.value()});
}

Bytes SignRole(const KeyEntry& key, const PlayerState& state) {
  const RolePart role{state, state.role_version.value()};
  return state.HasExtendedRole() ? SignPart(key, PartFormat::kExtendedRole, ExtendedRolePart{role})
                                 : SignPart(key, PartFormat::kRole, role);
}

Bytes SignCheckpoint(const KeyEntry& key, const PlayerState& state) {
  Bytes bytes = SignTeleport(key, state);
  std::ranges::copy(SignRole(key, state), std::back_inserter(bytes));
  return bytes;
}

Result<std::vector<SignedPart>> SplitSignedState(ByteView signed_state) {
  std::vector<SignedPart> parts;
  Reader reader(signed_state);
  do {
    const ByteView start = reader.GetRemainder();
    std::optional<PlayerState> state = ReadPart(reader);
    if (signed_state.size() > kMaxSignedStateSize || !state ||
        (!parts.empty() && state->player_id != parts.front().state.player_id)) {
      return MakeError("signed_state of " + std::to_string(signed_state.size()) +
                       " bytes is malformed or has an unsupported format version");
    }
    if (const Result<> result = ValidatePlayerState(*state); !result)
      return MakeError(result.error());
    parts.push_back({start.first(start.size() - reader.GetRemainder().size()), std::move(*state)});
  } while (!reader.GetRemainder().empty());
  return parts;
}

Result<PlayerState> ReadSignedUpdate(ByteView signed_state) {
  return SplitSignedState(signed_state).map(MergeParts);
}

Result<PlayerState> ReadPlayerState(ByteView signed_state) {
  Result<PlayerState> state = ReadSignedUpdate(signed_state);
  if (!state || state->IsComplete()) return state;
  return MakeError(std::string("signed_state lacks a ") + (state->teleport ? "role" : "position"));
}

std::optional<PlayerState> VerifySignedUpdate(const KeyRing& keys, UnixTime now,
                                              ByteView signed_state) {
  const auto parts = SplitSignedState(signed_state);
  const auto is_valid = [&](const SignedPart& part) {
    return HasValidSignature(keys, now, part.bytes);
  };
  if (!parts || !std::ranges::all_of(*parts, is_valid)) return std::nullopt;
  return MergeParts(*parts);
}

std::optional<PlayerState> VerifyPlayerState(const KeyRing& keys, UnixTime now,
                                             ByteView signed_state) {
  std::optional<PlayerState> state = VerifySignedUpdate(keys, now, signed_state);
  if (state && !state->IsComplete()) state.reset();
  return state;
}

}  // namespace localemix
