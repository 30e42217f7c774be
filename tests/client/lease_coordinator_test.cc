#include "client/failover/lease_coordinator.h"

#include <gmock/gmock.h>

namespace localemix {
namespace {

// The client has granted its lease to a mixer in site 0, which then asks for an evacuation.
class EvacuationRoutesTest : public testing::Test, private DatagramSink {
 protected:
  MixerLink& AttachMixer(uint8_t site, SiteMask partition_sites) {
    const Address address = ParseAddress("127.0.0.1:" + std::to_string(1000 + site)).value();
    MixerLink& link = *links_.OpenLink(now_, {.address = address});
    HelloReply reply{.attachment_id = AttachmentId{1}};
    reply.mixer_id = static_cast<NodeId>(site + 1);
    reply.site = SiteId{site};
    reply.partition_sites = partition_sites;
    link.CompleteHandshake(now_, reply);
    return link;
  }

  void SendBefore(const Address& /*destination*/, ByteView /*datagram*/,
                  TimePoint /*deadline*/) override {}

  TimePoint now_{100s};
  ClientSession session_{.sink = *this, .cipher = GetDefaultCipher(), .random = Random(1)};
  SiteProber prober_{now_, session_};
  LinkPool links_{session_, prober_};
  LeaseCoordinator coordinator_{now_ - 1s, session_, links_, prober_};
};

TEST_F(EvacuationRoutesTest, SpurtKeepsTheRouteThroughAReplacedStandby) {
  MixerLink& holder = AttachMixer(0, 0b001);
  session_.announcement_time = now_;
  coordinator_.Poll(now_);
  ASSERT_EQ(coordinator_.FindHolder(), &holder);
  const uint32_t token = coordinator_.GetOldestPlayableToken();
  ASSERT_TRUE(coordinator_.ReceiveEmission(now_, holder, token));
  session_.is_joining = false;

  MixerLink& old_standby = AttachMixer(1, 0b010);
  coordinator_.ReceivePlan(now_, holder,
                           {.fencing_token = token, .evacuation = Evacuation::kWhenStandbyIsReady});
  coordinator_.Poll(now_);
  ASSERT_EQ(coordinator_.FindStandby(), &old_standby);
  ASSERT_EQ(coordinator_.SelectVoiceTargets(now_, 0).size(), 2U);

  MixerLink& new_standby = AttachMixer(2, 0);
  coordinator_.RequestUpdate();
  coordinator_.Poll(now_);
  std::vector<MixerLink*> links;
  for (const VoiceTarget& target : coordinator_.SelectVoiceTargets(now_, 1))
    links.push_back(target.link);
  EXPECT_THAT(links, testing::ElementsAre(&holder, &new_standby, &old_standby));
}

TEST_F(EvacuationRoutesTest, OfferedSuccessorIsKeptWhenItBecomesIsolated) {
  MixerLink& holder = AttachMixer(0, 0);
  session_.announcement_time = now_;
  coordinator_.Poll(now_);
  const uint32_t token = coordinator_.GetOldestPlayableToken();
  ASSERT_TRUE(coordinator_.ReceiveEmission(now_, holder, token));
  session_.is_joining = false;

  MixerLink& standby = AttachMixer(1, 0);
  std::map<ConnectionId, SecureChannel> channels;
  const auto report_partition = [&](MixerLink& link, SiteMask partition_sites) {
    SecureChannel& channel =
        channels
            .try_emplace(link.GetConnectionId(), session_.cipher, Endpoint::kMixer,
                         session_.token.session_key, link.GetConnectionId(), AttachmentId{1},
                         CipherSuite{})
            .first->second;
    now_ += 1ms;
    Downlink downlink{.timing = {now_, now_, 0us},
                      .readiness = Readiness::Pack(true, partition_sites)};
    DatagramBuffer datagram;
    DatagramBuffer body;
    ASSERT_TRUE(link.ReceiveDownlink(
        now_, channel.SealPacket(PacketType::kDownlink, Serialize(downlink), datagram), body,
        downlink));
    coordinator_.RequestUpdate();
    coordinator_.Poll(now_);
  };
  AttachmentPlan plan{.fencing_token = token,
                      .standby = standby.GetMixer(),
                      .redirect_count = 1,
                      .evacuation = Evacuation::kWhenStandbyIsReady};
  coordinator_.ReceivePlan(now_, holder, plan);
  report_partition(standby, 0);

  // The evacuation's successor outlasts this plan, and is offered under it.
  MixerLink& owner = AttachMixer(2, 0);
  report_partition(owner, 0);
  plan.redirect = owner.GetMixer();
  plan.redirect_count = 2;
  plan.evacuation = Evacuation::kNone;
  coordinator_.ReceivePlan(now_, holder, plan);
  report_partition(standby, 0);
  report_partition(standby, 0b010);
  coordinator_.ReceiveRelease(now_, holder,
                              {.fencing_token = token, .successor = {.fencing_token = token + 1}});
  EXPECT_EQ(coordinator_.FindHolder(), &standby);
}

}  // namespace
}  // namespace localemix
