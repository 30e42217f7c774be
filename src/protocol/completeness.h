#pragma once

// The evidence that a listener's mixes lack no frame. See docs/routing.md.

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace localemix {

// A capture time that has no certificate this much later is incomplete. All evidence is kept for
// as long.
inline constexpr Duration kEvidenceTimeout = 3s;
// Each emission bounds the frame ages of the mixes that precede it by up to this much.
inline constexpr Duration kFrameAgePeriod = 250ms;

// States that each frame which was captured in range in an interval is in a mix that has been sent.
// Ages are in milliseconds before the packet's stamp, and are rounded towards a shorter interval.
struct Certificate {
  uint8_t interval_number = 0;  // Changes with the interval's start. Wraps around.
  uint16_t start_age_ms = 0;
  uint16_t end_age_ms = 0;
  bool follows_stale_position = false;  // That is why the time before the start is not certified.
  LOCALEMIX_FIELDS(interval_number, start_age_ms, end_age_ms, follows_stale_position)
};

// Part of every emission.
struct CompletenessReport {
  // The token's earlier emissions in whose mix a frame started, so that a client can tell whether a
  // lost emission matters. Wraps around.
  uint8_t mix_count = 0;
  // These two bound the time from a capture until its mix, for the mixes of the last
  // kFrameAgePeriod.
  uint16_t min_frame_age_ms = 0;
  uint16_t max_frame_age_ms = 0;
  std::optional<Certificate> certificate;  // The newest one.
  LOCALEMIX_FIELDS(mix_count, min_frame_age_ms, max_frame_age_ms, certificate)
};

}  // namespace localemix
