#pragma once

#include "mixing/mix_engine.h"

namespace localemix {

// Times the encoder of `config` for a few milliseconds. Returns this host's CPU time as a multiple
// of EstimateMixerCost. It uses the fastest repetition, so other processes do not inflate it.
double MeasureCostScale(MixEngineConfig config);

// The listeners that fit into a mixer if each gets a mix of its nearest voices all the time.
uint32_t CountReservableListeners(double cost_scale, size_t thread_count);

}  // namespace localemix
