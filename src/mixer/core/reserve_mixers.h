#pragma once

#include "mixer/attachment.h"
#include "mixer/mixer_view.h"

namespace localemix {

// Tells a listener the addresses of all mixers, a part each second, if a site has more than a
// Directory names. Call regularly while this mixer holds the lease.
void SendReserveMixers(TimePoint now, const MixerView& view, Attachment& attachment);

}  // namespace localemix
