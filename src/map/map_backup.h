#pragma once

#include "map/locale_map.h"

namespace localemix {

// A backup holds LocaleMap::ExportConfiguration. The placement is recomputed after a restore.
Bytes EncodeBackup(const LocaleMap& map);
Result<MapChange> DecodeBackup(ByteView backup);

// Fails unless `backup` can succeed `old_file`: it has a higher epoch, or the same epoch and
// content. Otherwise the cluster has lost data, or is another one. An `old_file` that cannot be
// restored has nothing to lose.
Result<> CheckBackupReplacement(ByteView old_file, ByteView backup);

}  // namespace localemix
