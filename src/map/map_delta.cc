#include "map/map_delta.h"

#include <fmt/core.h>

namespace localemix {
namespace {

struct Version1Member : Member {
  LOCALEMIX_FIELDS(id, role, state, site, client_address, peer_address, capacity)
};

struct Version1Delta : MapDelta {
  TableChange<Version1Member> members;
  LOCALEMIX_FIELDS(epoch, base_epoch, base_digest, proposal_id, change.leader, change.policy,
                   change.world_settings, change.sites, members, change.sanctions, change.placement)
};

struct Version3Delta : MapDelta {
  LOCALEMIX_FIELDS(epoch, base_epoch, base_digest, proposal_id, change, change.history)
};

template <typename Format>
Result<MapDelta> DecodeFormat(ByteView bytes) {
  Format delta;
  if (!Deserialize(bytes.subspan(1), delta)) {
    return MakeError(fmt::format("map record of {} bytes is malformed", bytes.size()));
  }
  if constexpr (std::is_same_v<Format, Version1Delta>) {
    const auto& [removed, upserted] = delta.members;
    delta.change.members = {removed, {upserted.begin(), upserted.end()}};
  }
  return static_cast<MapDelta&&>(delta);
}

}  // namespace

Digest ComputeDigest(const Member& member) {
  return member.extra_client_addresses.empty() ? ComputeDigest(Version1Member{member})
                                               : ComputeDigest<Member>(member);
}

Bytes EncodeDelta(const MapDelta& delta) {
  const std::optional<MapHistory>& history = delta.change.history;
  Bytes bytes(1 + GetSerializedSize(delta) + (history ? GetSerializedSize(history) : 0));
  Writer writer(bytes);
  writer.Write(history ? kMapFormatVersion : uint8_t{2});
  writer.Write(delta);
  if (history) writer.Write(history);
  return bytes;
}

Result<MapDelta> DecodeDelta(ByteView bytes) {
  if (bytes.empty()) return MakeError("map record is empty");
  if (bytes[0] == 1) return DecodeFormat<Version1Delta>(bytes);
  if (bytes[0] == 2) return DecodeFormat<MapDelta>(bytes);
  if (bytes[0] == kMapFormatVersion) return DecodeFormat<Version3Delta>(bytes);
  return MakeError(fmt::format("map record has format version {}, expected 1 to {}", bytes[0],
                               kMapFormatVersion));
}

std::optional<Epoch> PeekSnapshotEpoch(ByteView bytes) {
  Reader reader(bytes);
  uint8_t version = 0;
  MapDelta delta;
  const bool is_valid =
      reader.Read(version) && reader.Read(delta.epoch) && reader.Read(delta.base_epoch);
  return is_valid && delta.IsSnapshot() ? std::optional(delta.epoch) : std::nullopt;
}

}  // namespace localemix
