#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "protocol/signed_state.h"

namespace localemix {

inline constexpr uint8_t kTokenFormatVersion = 1;
inline constexpr size_t kMaxBootstrapAddresses = 32;  // Host names included.
// LOCALEMIX_MAX_TOKEN_SIZE, less the terminator.
inline constexpr size_t kMaxTokenTextSize = 2047;
inline constexpr size_t kMaxTicketSize = 128;

// Who a client is. Travels sealed, as a ticket that only mixers can read.
struct Identity {
  PlayerId player_id{};
  uint64_t login_generation = 0;  // A higher one evicts a lower one.
  UnixTime issued_at{};           // By the backend. Renewal keeps it.
  UnixTime expires_at{};
  Key session_key{};
  LOCALEMIX_FIELDS(player_id, login_generation, issued_at, expires_at, session_key)
};

// What the backend hands to a client, over a confidential channel of its own.
struct ConnectToken {
  Bytes ticket;
  Key session_key{};
  Bytes signed_state;
  std::vector<Address> bootstrap_addresses;  // Ideally two mixers of each site.
  std::vector<HostName> bootstrap_hosts;     // Further ones, which the client resolves.
  LOCALEMIX_FIELDS(ticket, session_key, signed_state, bootstrap_addresses, bootstrap_hosts)
};

// Identifies a token through the renewals of its ticket, without revealing its session key.
uint64_t DigestToken(const Key& session_key);
inline uint64_t DigestToken(const Identity& identity) { return DigestToken(identity.session_key); }
// Names the teleport `teleport_id` of `token`, which ValidateToken accepts.
TeleportStamp MakeTeleportStamp(const ConnectToken& token, uint32_t teleport_id, UnixTime now);
// False for another player's state, another token's teleport number, and an unnumbered part that
// was signed before the token.
bool IsStateOfToken(const PlayerState& state, const Identity& identity);

// The key that sealed a ticket. Does not authenticate.
std::optional<uint32_t> PeekKeyId(ByteView credential);

// Deterministic: the nonce is derived from the key and the content.
Bytes SealTicket(const KeyEntry& key, const Identity& identity);
// Checks the key's validity, but leaves `Identity::expires_at` to the caller.
std::optional<Identity> OpenTicket(const KeyRing& keys, UnixTime now, ByteView ticket);

// Checks the structure and sizes. Does not authenticate.
Result<> ValidateToken(const ConnectToken& token);

// The caller fills `identity.session_key`, normally with GenerateKey().
Result<ConnectToken> MintToken(const KeyEntry& key, const Identity& identity,
                               const PlayerState& state, std::vector<Address> bootstrap_addresses,
                               std::vector<HostName> bootstrap_hosts = {});

// The text forms are a versioned prefix and URL-safe Base64. Parsers ignore surrounding white
// space, and their errors never quote the secret part.
std::string FormatToken(const ConnectToken& token);
Result<ConnectToken> ParseToken(std::string_view text);
std::string FormatSignedState(ByteView signed_state);
Result<Bytes> ParseSignedState(std::string_view text);

}  // namespace localemix
