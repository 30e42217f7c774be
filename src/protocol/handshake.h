#pragma once

// The stateless exchange that measures the delay to a mixer and, on request, attaches to it.

#include <compare>
#include <optional>

#include "base/bounded_vector.h"
#include "base/serialization.h"
#include "protocol/overload_level.h"
#include "protocol/packet.h"
#include "protocol/token.h"

namespace localemix {

inline constexpr size_t kMaxEvictionAddresses = 24;
// The header and tag of a reply, and the growth of its times until it is sent.
inline constexpr size_t kMaxHelloReplyOverhead = 40;

// One start of a client. A higher login of a player evicts a lower one.
struct Login {
  uint64_t generation = 0;  // From the token.
  UnixTime started_at{};    // By the client; orders two starts with the same token.
  LOCALEMIX_FIELDS(generation, started_at)
  auto operator<=>(const Login&) const = default;
};

// The start with the same token for which a mixer refuses or evicts a client. If that start is
// older than the client, the client's wall clock has been set back, and it takes a later
// `started_at`.
struct WinningStart {
  UnixTime started_at{};
  Duration age{};  // Mixers have known it for at least this long.
  LOCALEMIX_FIELDS(started_at, age)
};

enum class DisconnectReason : uint8_t {
  kNone,
  kClosed,       // By the application.
  kUnreachable,  // No mixer answers.
  kUnavailable,  // The mixer is starting, draining or cut off.
  kOverloaded,
  kTokenExpired,
  kEvicted,  // By a newer login of the same player.
  kKicked,
  kBanned,
  kVersionMismatch,  // The mixers use another protocol version.
  kInvalidUpdate,    // The signed state fails verification.
  kMaxValue = kInvalidUpdate,
};

struct AttachRequest {
  ByteView signed_state;
  bool is_joining = false;    // The client has not had a mix yet.
  bool is_announced = false;  // Another mixer has announced this login.
  bool was_referred = false;  // A join gets one referral in each site. Its target may be full.
  ByteView padding;           // Allows a longer reply.
  CipherSuite preferred_suite{};
  Duration client_age{};  // Since the client's start, for a mixer that has missed its first probes.
  bool is_failing_over = false;  // The client has lost its lease holder.
  bool has_spare_time = false;   // A referral would not delay the join's first mix.
  LOCALEMIX_FIELDS(signed_state, is_joining, is_announced, was_referred, padding, preferred_suite,
                   client_age, is_failing_over, has_spare_time)
};

// What a Hello is for. It is authenticated but not encrypted, so that a mixer can route or drop the
// Hello unopened. A false kind gains no more than a share of another budget.
enum class HelloKind : uint8_t {
  kAttach,         // A join, a standby, a successor or a second uplink.
  kFailover,       // A request of a client that has lost its lease holder.
  kEvictionProbe,  // Its answer shows that the mixer has evicted the player's older logins.
  kLoginProbe,     // The mixer may not know this login yet.
  kSearchProbe,    // The client has lost its lease holder.
  kDelayProbe,
  kMaxValue = kDelayProbe,
};
// Whether the answer needs only the mixer's map and status.
constexpr bool IsStatelessProbe(HelloKind kind) { return kind >= HelloKind::kLoginProbe; }

struct Hello {
  TimePoint client_time{};
  UnixTime login_started_at{};
  std::optional<AttachRequest> attach;  // Absent in a probe.
  Address destination;                  // As the client knows the mixer. See AddressScope.
  bool is_stranded = false;  // A failover has found no other mixer, so a draining one admits it.
  HelloKind kind{};          // In the header.
  LOCALEMIX_FIELDS(client_time, login_started_at, attach, destination, is_stranded)
  LOCALEMIX_OPTIONAL_FIELDS()
};

// The map on which a mixer based a decision.
struct MapCitation {
  Epoch epoch{};
  uint64_t digest = 0;
  TimePoint decision_time{};  // On the mixer's clock.
  LOCALEMIX_FIELDS(epoch, digest, decision_time)
  bool operator==(const MapCitation&) const = default;
};

struct HelloReply {
  TimePoint client_time{};  // Echoed.
  Duration hold_time{};     // From the arrival of the Hello until `stamp`.
  TimePoint stamp{};
  NodeId mixer_id{};  // kNoNode from a mixer that waits for its map, and only refers to another.
  SiteId site{};
  DisconnectReason refusal = DisconnectReason::kNone;
  Duration retry_after{};
  std::optional<AttachmentId> attachment_id;
  SiteMask partition_sites = 0;     // As in Readiness.
  Duration eviction_delay{};        // From `stamp` until the mixer may emit to a joining client.
  std::optional<Address> referral;  // The mixer to ask instead.
  // The mixers that this one cannot reach. A joining client probes them, which evicts an older
  // login.
  BoundedVector<Address, kMaxEvictionAddresses> eviction_addresses;
  // They do not fit, so the client waits for the EvictionRequests in the first Downlink.
  bool has_eviction_requests = false;
  std::optional<WinningStart> winning_start;
  std::optional<MapCitation> map;  // With a referral to the map's owner, which is no refusal.
  ClockId clock_id{};              // With `attachment_id`: the clock of the attachment's stamps.
  CipherSuite suite{};             // With `attachment_id`: that of the attachment's packets.
  Epoch epoch{};  // Of the map in which the mixer has looked up the player's sanctions.
  OverloadLevel overload_level = OverloadLevel::kNormal;
  LOCALEMIX_FIELDS(client_time, hold_time, stamp, mixer_id, site, refusal, retry_after,
                   attachment_id, partition_sites, eviction_delay, referral, eviction_addresses,
                   has_eviction_requests, winning_start, map, clock_id, suite, epoch,
                   overload_level)
  LOCALEMIX_OPTIONAL_FIELDS()
};

struct OpenedHello {
  ConnectionId connection_id{};
  uint32_t key_id = 0;  // The key that sealed the ticket.
  Identity identity;
  Hello hello;

  Login GetLogin() const { return {identity.login_generation, hello.login_started_at}; }
};

// Does not authenticate. Nullopt unless `datagram` has the header of a Hello.
std::optional<HelloKind> PeekHelloKind(ByteView datagram);

// `salt` is a fresh random number for each call. With `connection_id`, it forms the nonce.
ByteView SealHello(ByteView ticket, const Key& session_key, ConnectionId connection_id,
                   uint64_t salt, const Hello& hello, DatagramBuffer& output);
ByteView SealHelloReply(const Key& session_key, ConnectionId connection_id, uint64_t salt,
                        const HelloReply& reply, DatagramBuffer& output);

// The views in the result point into `output`.
tl::expected<OpenedHello, PacketError> OpenHello(const KeyRing& keys, UnixTime now,
                                                 ByteView datagram, DatagramBuffer& output);
tl::expected<HelloReply, PacketError> OpenHelloReply(const Key& session_key, ByteView datagram);

}  // namespace localemix
