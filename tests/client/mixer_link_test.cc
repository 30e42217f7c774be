#include "client/mixer_link.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

struct NullSink : DatagramSink {
  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint /*deadline*/) override {}
};

TEST(MixerLinkTest, ThrottledLinkSendsARoleChangeWithinTheKeepaliveInterval) {
  const TimePoint start{100s};
  NullSink sink;
  ClientSession session{.sink = sink, .cipher = GetDefaultCipher(), .random = Random(1)};
  MixerLink link(start, session, {}, 10ms);
  link.CompleteHandshake(start, {.attachment_id = AttachmentId{1}});
  session.StartThrottling(start);
  link.SetRole(start, AttachmentRole::kListener);
  link.SendPacket(start, {});
  link.SetRole(start + 1ms, AttachmentRole::kStandby);
  EXPECT_LE(link.GetSendTime(), start + kKeepaliveInterval);
}

}  // namespace
}  // namespace localemix
