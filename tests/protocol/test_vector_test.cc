// Checks the test vectors of docs/protocol.md. A failure means that the wire format has changed:
// update that page, and once a release exists, the format's version.

#include <gtest/gtest.h>

#include <fstream>
#include <iomanip>
#include <map>

#include "base/serialization.h"
#include "protocol/attachment_packets.h"
#include "protocol/control_messages.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {
namespace {

constexpr ConnectionId kConnectionId{0x0102030405060708};
constexpr AttachmentId kAttachmentId{9};

// Reads each line "vector NAME" and the indented lines after it.
std::map<std::string, std::string> ReadDocumentedVectors() {
  std::map<std::string, std::string> vectors;
  std::ifstream page(PROTOCOL_PAGE);
  std::string name;
  for (std::string line; std::getline(page, line);) {
    if (line.starts_with("vector ")) name = line.substr(line.find(' ') + 1);
    if (line.starts_with("  ") && !name.empty()) vectors[name] += line.substr(2);
  }
  return vectors;
}

void ExpectVector(const std::string& name, ByteView bytes) {
  std::ostringstream hex;
  for (const int byte : bytes) hex << std::hex << std::setfill('0') << std::setw(2) << byte;
  EXPECT_EQ(ReadDocumentedVectors()[name], hex.str()) << "vector " << name;
}

struct TestVectorTest : ::testing::Test, TestCredentials {
  template <typename Body>
  ByteView SealBody(PacketType type, const Body& body, CipherSuite suite = {}) {
    SecureChannel channel(GetDefaultCipher(), *GetAttachmentSender(type), token.session_key,
                          kConnectionId, kAttachmentId, suite);
    return channel.SealPacket(type, Serialize(body), buffer);
  }

  const Bytes payload = {0xAA, 0xBB};
  DatagramBuffer buffer;
};

TEST_F(TestVectorTest, Credentials) {
  ExpectVector("identity", Serialize(identity));
  ExpectVector("ticket", token.ticket);
  ExpectVector("signed_state", token.signed_state);
}

TEST_F(TestVectorTest, Handshake) {
  const Hello hello{TimePoint{1ms}, kTestTime, AttachRequest{token.signed_state, true}};
  ExpectVector("hello",
               SealHello(token.ticket, token.session_key, kConnectionId, 1, hello, buffer));
  const HelloReply reply{TimePoint{1ms}, 10us, TimePoint{5ms}, NodeId{4}, SiteId{2}, {}, {},
                         kAttachmentId};
  ExpectVector("hello_reply", SealHelloReply(token.session_key, kConnectionId, 2, reply, buffer));
}

TEST_F(TestVectorTest, Uplink) {
  const Bytes messages = Serialize(ClientMessage(SpeakerVolume{PlayerId{5}, 0.5F}));
  const Uplink uplink{.timing = {TimePoint{2ms}, TimePoint{5ms}, 10us},
                      .role = AttachmentRole::kListener,
                      .lease_holder = NodeId{4},
                      .pose = {state.position},
                      .grant = Grant{1, TimePoint{200ms}},
                      .voice = UplinkVoice{6, 0, 20ms, kAllSites, payload},
                      .control = {.messages = messages}};
  ExpectVector("uplink_body", Serialize(uplink));
  ExpectVector("uplink", SealBody(PacketType::kUplink, uplink));
  if (GetDefaultCipher().SupportsSuite(CipherSuite::kAes256Gcm))
    ExpectVector("uplink_aes", SealBody(PacketType::kUplink, uplink, CipherSuite::kAes256Gcm));
}

TEST_F(TestVectorTest, Downlink) {
  const Bytes messages = Serialize(MixerMessage(Dismissal{DisconnectReason::kKicked}));
  const Mix mix{.slot_count = 8, .speakers = {{PlayerId{5}, 300, 40, 20}}, .payload = payload};
  const Downlink downlink{.timing = {TimePoint{6ms}, TimePoint{2ms}, 10us},
                          .epoch = Epoch{3},
                          .readiness = Readiness::Pack(true, 0),
                          .emission = Emission{.fencing_token = 1, .mix = mix},
                          .control = {.acknowledged_count = 1, .messages = messages}};
  ExpectVector("downlink_body", Serialize(downlink));
  ExpectVector("downlink", SealBody(PacketType::kDownlink, downlink));
}

TEST_F(TestVectorTest, OutageMessages) {
  const TimeInterval captures{TimePoint{1ms}, TimePoint{2ms}};
  ExpectVector("outage_report", Serialize(ClientMessage(OutageReport{
                                    {PathSegment{captures, {{1, 2, 0}, {3, 4, 0}}}}, {5, 6}})));
  ExpectVector("revocation", Serialize(MixerMessage(Revocation{captures})));
}

}  // namespace
}  // namespace localemix
