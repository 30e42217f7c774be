// Unauthenticated datagrams against the real ciphers. Only an unchanged seed may be accepted.

#include <algorithm>

#include "base/serialization.h"
#include "peer/peer_packet.h"
#include "protocol/packet_tap.h"
#include "tests/fuzz/fuzzer.h"
#include "tests/protocol/test_credentials.h"

namespace localemix {

std::vector<Bytes> MakeSeedInputs() {
  const ConnectToken token = TestCredentials().token;
  const Key& key = token.session_key;
  const CipherSuite suite = GetDefaultCipher().GetPreferredSuite();
  SecureChannel client(GetDefaultCipher(), Endpoint::kClient, key, {}, {}, suite);
  SecureChannel mixer(GetDefaultCipher(), Endpoint::kMixer, key, {}, {}, suite);
  const Hello hello{.login_started_at = kTestTime, .attach = AttachRequest{token.signed_state}};
  DatagramBuffer buffer;
  return {ToBytes(SealHello(token.ticket, key, {}, 1, hello, buffer)),
          ToBytes(SealHelloReply(key, {}, 2, {.attachment_id = AttachmentId{}, .suite = suite},
                                 buffer)),
          ToBytes(client.SealPacket(PacketType::kUplink, Serialize(Uplink{}), buffer)),
          ToBytes(mixer.SealPacket(PacketType::kDownlink, Serialize(Downlink{}), buffer)),
          ToBytes(mixer.SealPacket(PacketType::kManifest, Serialize(ManifestPart{}), buffer))};
}

void RunFuzzInput(ByteView input) {
  static const TestCredentials credentials;
  static const std::vector<Bytes> seeds = MakeSeedInputs();
  const Key& key = credentials.token.session_key;
  const CipherSuite suite = GetDefaultCipher().GetPreferredSuite();
  DatagramBuffer buffer;
  PacketTap tap(GetDefaultCipher(), key);
  for (const Bytes& seed : seeds) tap.DecodeDatagram(seed, buffer);

  PeekPeerHeader(input);
  bool is_accepted =
      OpenHello(credentials.ring, kTestTime, input, buffer) || tap.DecodeDatagram(input, buffer);
  for (const Endpoint endpoint : {Endpoint::kClient, Endpoint::kMixer}) {
    is_accepted |= SecureChannel(GetDefaultCipher(), endpoint, key, {}, {}, suite)
                       .OpenPacket(input, buffer)
                       .has_value();
  }
  LOCALEMIX_CHECK(is_accepted == (std::count(seeds.begin(), seeds.end(), ToBytes(input)) > 0));
}

}  // namespace localemix
