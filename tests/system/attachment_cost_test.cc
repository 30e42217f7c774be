// The work that one attachment causes in the whole cluster does not grow with the cluster.

#include "tests/system/large_site_fixture.h"

namespace localemix {
namespace {

// Keeps one attachment in a fixed role, and never grants a lease.
class PassiveClient : public Node {
 public:
  PassiveClient(ClientConfig config, DatagramSink& sink, const Address& mixer, AttachmentRole role)
      : config_(std::move(config)), sink_(sink), mixer_(mixer), role_(role) {}

  void ReceiveDatagram(TimePoint arrival, const Address& /*source*/, ByteView datagram) override {
    const Key& key = config_.token.session_key;
    DatagramBuffer buffer;
    if (const auto reply = OpenHelloReply(key, datagram); reply && reply->attachment_id) {
      channel_.emplace(*config_.cipher, Endpoint::kClient, key, connection_id_,
                       *reply->attachment_id, reply->suite);
      clock_.ReceiveTiming(arrival, {reply->stamp, reply->client_time, reply->hold_time});
    } else if (const auto body = channel_.value().OpenPacket(datagram, buffer)) {
      Downlink downlink;
      if (Deserialize(*body, downlink)) clock_.ReceiveTiming(arrival, downlink.timing);
    }
  }

  TimePoint Poll(TimePoint now) override {
    if (now < send_time_) return send_time_;
    const ConnectToken& token = config_.token;
    DatagramBuffer buffer;
    if (channel_) {
      const Uplink uplink{.timing = clock_.MakeTiming(now),
                          .role = role_,
                          .pose = {ReadPlayerState(token.signed_state)->position}};
      sink_.Send(mixer_, channel_->SealPacket(PacketType::kUplink, Serialize(uplink), buffer));
    } else {
      const Hello hello{now, config_.started_at, AttachRequest{token.signed_state}, mixer_};
      sink_.Send(mixer_,
                 SealHello(token.ticket, token.session_key, connection_id_, 1, hello, buffer));
    }
    return send_time_ = now + 200ms;
  }

 private:
  ClientConfig config_;
  DatagramSink& sink_;
  Address mixer_;
  AttachmentRole role_;
  ConnectionId connection_id_{config_.seed & ~kProbeConnectionBit};
  std::optional<SecureChannel> channel_;
  ClockSync clock_;
  TimePoint send_time_ = kDistantPast;
};

// The parameter is the number of mixers in each of the three sites.
class AttachmentCostTest : public LargeSiteTest, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr int kSampleCount = 8;

  AttachmentCostTest() { GrowSites(GetParam()); }

  uint64_t CountReliableMessages() const {
    uint64_t count = 0;
    for (const auto& [id, mixer] : mixers_) count += mixer->GetStatus().sent_reliable_messages;
    return count;
  }

  // Returns the mean number of reliable messages that all mixers send for one call of `add_client`.
  // The calls are too far apart to share a batch.
  double MeasureMessages(const std::function<void()>& add_client) {
    const uint64_t start_count = CountReliableMessages();
    for (int index = 0; index < kSampleCount; ++index) {
      add_client();
      RunFor(1s);
    }
    const double mean_count =
        static_cast<double>(CountReliableMessages() - start_count) / kSampleCount;
    return mean_count;
  }

  double MeasureAttachment(AttachmentRole role) {
    const NodeId mixer_id = GetSiteMixers(0).front();
    const double count = MeasureMessages([&] {
      // Each is in a tile of its own.
      const Vector3 position{1000.0F * static_cast<float>(clients_.size()) + 250, 250, 0};
      const Address address = AddAddress(0);
      network_.AddNode(
          address, clients_.emplace_back(MakeClientConfig({.position = position}),
                                         network_.GetSink(address), GetAddress(mixer_id), role));
    });
    const MixerStatus status = GetMixer(mixer_id).GetStatus();
    EXPECT_EQ(status.attachment_count, kSampleCount);
    EXPECT_EQ(status.standby_count, role == AttachmentRole::kStandby ? kSampleCount : 0);
    return count;
  }

  std::deque<PassiveClient> clients_;
};

INSTANTIATE_TEST_SUITE_P(MixersPerSite, AttachmentCostTest, testing::Values(2, 12));

// No home has a position of these players, so two are asked, and each answers.
TEST_P(AttachmentCostTest, StandbyCausesAtMostFourMessages) {
  EXPECT_LE(MeasureAttachment(AttachmentRole::kStandby), 4);
}

TEST_P(AttachmentCostTest, SecondUplinkCausesAtMostFourMessages) {
  EXPECT_LE(MeasureAttachment(AttachmentRole::kIngress), 4);
}

}  // namespace
}  // namespace localemix
