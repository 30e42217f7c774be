#include "map/map_delta.h"

#include <fmt/core.h>

namespace localemix {

Bytes EncodeDelta(const MapDelta& delta) {
  Bytes bytes(1 + GetSerializedSize(delta));
  Writer writer(bytes);
  writer.Write(kMapFormatVersion);
  writer.Write(delta);
  return bytes;
}

Result<MapDelta> DecodeDelta(ByteView bytes) {
  if (bytes.empty()) return MakeError("map record is empty");
  if (bytes[0] != kMapFormatVersion) {
    return MakeError(
        fmt::format("map record has format version {}, expected {}", bytes[0], kMapFormatVersion));
  }
  MapDelta delta;
  if (!Deserialize(bytes.subspan(1), delta)) {
    return MakeError(fmt::format("map record of {} bytes is malformed", bytes.size()));
  }
  return delta;
}

}  // namespace localemix
