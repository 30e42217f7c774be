#pragma once

#include <span>

#include "mixing/scene.h"

// The last resort of a mixer that lags even though it refuses distant voices: listeners take turns
// to lose whole mixes. Each keeps its phase, because waking it for each frame would cost more.

namespace localemix {

// Both return true if the listener's mix is dropped. This one refuses each of `columns`.
bool DropMixIfDue(const MixContext& context, const Scene& scene, std::span<const uint32_t> columns,
                  MixListener& listener);

// Selecting a crowd's voices costs more than mixing the nearest, so one notice refuses them all.
bool DropCrowdMixIfDue(const MixContext& context, MixListener& listener);

// A crowd's listeners take turns by phase, so that the mixer saves all work of a slot.
bool IsCrowdSlotDropped(const MixContext& context, Slot slot);

}  // namespace localemix
