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

struct Version3History : MapHistory {
  Epoch restore_epoch{};  // Ignored: it is a date, and does not tell which branches were discarded.
  LOCALEMIX_FIELDS(branches, deployment_id, removed_members, restore_epoch)
};

struct Version3Delta : MapDelta {
  std::optional<Version3History> history;
  LOCALEMIX_FIELDS(epoch, base_epoch, base_digest, proposal_id, change, history)
};

// What format version 4 appends to version 2.
struct Version4Fields {
  std::optional<MapHistory> history;
  std::vector<CapacitySource> capacity_sources;  // Of the upserted members.
  LOCALEMIX_FIELDS(history, capacity_sources)
};

struct Version4Delta : MapDelta {
  Version4Fields fields;
  LOCALEMIX_FIELDS(epoch, base_epoch, base_digest, proposal_id, change, fields)
};

// Each moves the fields of its format version into the MapDelta, and returns false if they are
// inconsistent.
bool MigrateDelta(MapDelta& /*delta*/) { return true; }

bool MigrateDelta(Version1Delta& delta) {
  const auto& [removed, upserted] = delta.members;
  delta.change.members = {removed, {upserted.begin(), upserted.end()}};
  return true;
}

bool MigrateDelta(Version3Delta& delta) {
  delta.change.history = std::move(delta.history);
  return true;
}

bool MigrateDelta(Version4Delta& delta) {
  delta.change.history = std::move(delta.fields.history);
  std::vector<Member>& members = delta.change.members.upserted;
  if (delta.fields.capacity_sources.size() != members.size()) return false;
  for (size_t index = 0; index < members.size(); ++index) {
    members[index].capacity_source = delta.fields.capacity_sources[index];
  }
  return true;
}

template <typename Format>
Result<MapDelta> DecodeFormat(ByteView bytes) {
  Format delta;
  if (!Deserialize(bytes.subspan(1), delta) || !MigrateDelta(delta)) {
    return MakeError(fmt::format("map record of {} bytes is malformed", bytes.size()));
  }
  return static_cast<MapDelta&&>(delta);
}

}  // namespace

Digest ComputeDigest(const Member& member) {
  const Digest digest = member.extra_client_addresses.empty()
                            ? ComputeDigest(Version1Member{member})
                            : ComputeDigest<Member>(member);
  if (member.capacity_source == CapacitySource::kUnknown) return digest;
  return ComputeDigest(std::array{digest, ComputeDigest(member.capacity_source)});
}

Bytes EncodeDelta(const MapDelta& delta) {
  Version4Fields fields{delta.change.history};
  bool has_fields = fields.history.has_value();
  for (const Member& member : delta.change.members.upserted) {
    fields.capacity_sources.push_back(member.capacity_source);
    has_fields |= member.capacity_source != CapacitySource::kUnknown;
  }
  Bytes bytes(1 + GetSerializedSize(delta) + (has_fields ? GetSerializedSize(fields) : 0));
  Writer writer(bytes);
  writer.Write(has_fields ? kMapFormatVersion : uint8_t{2});
  writer.Write(delta);
  if (has_fields) writer.Write(fields);
  return bytes;
}

Result<MapDelta> DecodeDelta(ByteView bytes) {
  if (bytes.empty()) return MakeError("map record is empty");
  if (bytes[0] == 1) return DecodeFormat<Version1Delta>(bytes);
  if (bytes[0] == 2) return DecodeFormat<MapDelta>(bytes);
  if (bytes[0] == 3) return DecodeFormat<Version3Delta>(bytes);
  if (bytes[0] == kMapFormatVersion) return DecodeFormat<Version4Delta>(bytes);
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
