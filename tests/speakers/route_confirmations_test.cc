#include "speakers/route_confirmations.h"

#include "tests/support/known_issue.h"

namespace localemix {
namespace {

// Frames take the direct path, and wait 3 ms in a mixer. Confirmations leave midway between them,
// and take only a relay that is slower by `relay_excess`.
int CountUnconfirmedMilliseconds(Duration relay_excess) {
  ObjectPool<Arena::Chunk> chunks;
  Arena arena(chunks);
  RouteConfirmations confirmations;
  VoiceFrame frame;
  frame.path = {SiteId{}};
  frame.confirmed_sites = kAllSites;
  frame.hold_time = 3ms;
  frame.spurt_index = UINT8_MAX;
  int count = 0;
  for (Duration elapsed{}; elapsed < 1s; elapsed += 1ms) {
    const TimePoint now{1h + elapsed};
    if (elapsed % kFrameDuration == 0us) {
      ++frame.sequence;
      confirmations.AddFrame(now, frame);
    }
    if (elapsed % kFrameDuration == kFrameDuration / 2 + relay_excess) {
      VoiceFrame marker = frame;
      marker.capture_time = now - marker.hold_time;
      confirmations.AddConfirmation(marker);
    }
    count += confirmations.ListRoutes(arena).IsConfirmed(1, now) ? 0 : 1;
  }
  return count;
}

TEST(RouteConfirmationsKnownIssueTest, SlowerRelayLetsNoConfirmationLapse) {
  ASSERT_EQ(CountUnconfirmedMilliseconds(0ms), 0);
  ExpectKnownFailure([] { EXPECT_EQ(CountUnconfirmedMilliseconds(9ms), 0); });
}

}  // namespace
}  // namespace localemix
