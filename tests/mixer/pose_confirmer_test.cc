#include "mixer/core/pose_confirmer.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

class MockMixOutput : public MixOutput {
 public:
  MOCK_METHOD(void, EmitMix, (ListenerIndex, const RenderedMix&), (override));
  MOCK_METHOD(bool, ConfirmLastMix, (ListenerIndex), (override));
  MOCK_METHOD(void, EmitCrowdUpdate, (ListenerIndex, CrowdUpdate&), (override));
  MOCK_METHOD(void, ReportOmission, (ListenerIndex, TimeInterval, NoticeReason), (override));
  MOCK_METHOD(void, ReportRelease, (PlayerId, StreamId, uint32_t), (override));
};

TEST(PoseConfirmerTest, ConfirmsToADistantSiteWhoseDelayIsNoLongerMeasured) {
  const MixerClock clock;
  const ReadProgress reading;
  MixerView view;
  CoreExchange exchange({CorePort{}});
  RequestQueue requests(kFirstCore, exchange);
  MockMixOutput output;
  MixEngine engine({}, output, exchange.GetShards());
  CompletenessTracker tracker;
  FrameReceiver frames(clock, view, exchange, reading, requests, engine, tracker);
  PoseConfirmer confirmer(clock, view, reading, frames);
  const SecureChannel channel(GetDefaultCipher(), Endpoint::kMixer, {}, {}, {}, {});
  Attachment speaker{.link = ClientLink(channel, {}, {view.self, {}})};
  speaker.uplink.delay.AddSample({}, 60ms);
  speaker.uplink.delay.ApplySamples();

  view.site_delays.delays = {0, ToCompactDelay(150ms), kUnreachable};
  EXPECT_EQ(confirmer.AddFrame({}, speaker, kAllSites), ToSiteMask(SiteId{1}));
  view.site_delays.delays[1] = kUnreachable;
  EXPECT_EQ(confirmer.AddFrame({}, speaker, kAllSites), ToSiteMask(SiteId{1}));
}

}  // namespace
}  // namespace localemix
