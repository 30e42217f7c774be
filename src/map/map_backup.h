#pragma once

#include "map/locale_map.h"

namespace localemix {

// A backup holds LocaleMap::ExportConfiguration. The placement is recomputed after a restore.
Bytes EncodeBackup(const LocaleMap& map);
Result<MapChange> DecodeBackup(ByteView backup);

}  // namespace localemix
