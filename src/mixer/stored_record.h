#pragma once

// The form of a StateRecord in a mixer's `updates.v1`.

#include "mixer/state_record.h"

namespace localemix {

Bytes EncodeStoredRecord(const StateRecord& record);
// The result has no bound, which was on the monotonic clock of an earlier run.
std::optional<StateRecord> DecodeStoredRecord(ByteView bytes);

}  // namespace localemix
