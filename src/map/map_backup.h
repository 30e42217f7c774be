#pragma once

#include "map/locale_map.h"

namespace localemix {

// A backup holds LocaleMap::ExportConfiguration and the history. The placement is recomputed after
// a restore.
Bytes EncodeBackup(const LocaleMap& map, Digest deployment_id = 0);
Result<MapChange> DecodeBackup(ByteView backup);
Result<Epoch> ReadBackupEpoch(ByteView backup);

// Fails unless `backup` succeeds `old_file`, or has the same epoch and content. Otherwise the
// cluster has lost data, or is another one. An `old_file` that is corrupt, or no backup, has
// nothing to lose.
Result<> CheckBackupReplacement(ByteView old_file, ByteView backup);

}  // namespace localemix
