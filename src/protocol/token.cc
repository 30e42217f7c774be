#include "protocol/token.h"

#include <cstring>

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/envelope.h"

namespace localemix {
namespace {

// The start of a ticket.
struct CredentialHeader {
  uint8_t format_version = kTokenFormatVersion;
  uint32_t key_id = 0;
  LOCALEMIX_FIELDS(format_version, key_id)
};

std::optional<uint32_t> ReadKeyId(Reader& reader) {
  CredentialHeader header;
  if (!reader.Read(header) || header.format_version != kTokenFormatVersion) return std::nullopt;
  return header.key_id;
}

void AppendBytes(ByteView suffix, Bytes& bytes) {
  std::copy(suffix.begin(), suffix.end(), std::back_inserter(bytes));
}

Key DeriveTicketKey(const KeyEntry& key) { return DeriveKey(key.secret, ToByteView("ticket")); }

}  // namespace

uint64_t DigestToken(const Key& session_key) {
  const Key hash = DeriveKey(session_key, ToByteView("token digest"));
  uint64_t digest = 0;
  std::memcpy(&digest, hash.data(), sizeof(digest));
  return digest;
}

TeleportStamp MakeTeleportStamp(const ConnectToken& token, uint32_t teleport_id, UnixTime now) {
  // It replaces the token's position even if this host's clock is behind that of the minting one.
  return {.id = teleport_id,
          .version = std::max(now, ReadPlayerState(token.signed_state).value().version + 1us),
          .is_numbered = true,
          .token_digest = DigestToken(token.session_key)};
}

bool IsStateOfToken(const PlayerState& state, const Identity& identity) {
  // A backend may read its clock for the state first, and again for the ticket.
  constexpr Duration kMaxMintingTime = 1s;
  const UnixTime min_version = identity.issued_at - kMaxMintingTime;
  // A number from an earlier token would outrank this token's teleports.
  const auto is_valid = [&](const TeleportStamp& teleport) {
    return teleport.id == 0 ? teleport.version >= min_version
                            : teleport.token_digest == DigestToken(identity);
  };
  return state.player_id == identity.player_id && (!state.teleport || is_valid(*state.teleport)) &&
         (!state.role_version || *state.role_version >= min_version);
}

std::optional<uint32_t> PeekKeyId(ByteView credential) {
  Reader reader(credential);
  return ReadKeyId(reader);
}

Bytes SealTicket(const KeyEntry& key, const Identity& identity) {
  const Bytes plaintext = Serialize(identity);
  const Key nonce = DeriveKey(DeriveKey(key.secret, ToByteView("ticket nonce")), plaintext);
  Bytes ticket = Serialize(CredentialHeader{.key_id = key.id});
  const EnvelopeLayout layout{ticket.size(), ticket.size() + kEnvelopeNonceSize};
  AppendBytes(ByteView(nonce).first(kEnvelopeNonceSize), ticket);
  AppendBytes(plaintext, ticket);
  ticket.resize(ticket.size() + kAuthenticationTagSize);
  SealEnvelope(DeriveTicketKey(key), layout, ticket);
  return ticket;
}

std::optional<Identity> OpenTicket(const KeyRing& keys, UnixTime now, ByteView ticket) {
  Reader reader(ticket);
  const std::optional<uint32_t> key_id = ReadKeyId(reader);
  const KeyEntry* key = key_id ? keys.FindKey(*key_id, now) : nullptr;
  if (!key) return std::nullopt;
  const size_t nonce_offset = ticket.size() - reader.GetRemainder().size();
  std::array<uint8_t, kMaxTicketSize> buffer;
  const std::optional<ByteView> plaintext = OpenEnvelope(
      DeriveTicketKey(*key), {nonce_offset, nonce_offset + kEnvelopeNonceSize}, ticket, buffer);
  Identity identity;
  if (!plaintext || !Deserialize(*plaintext, identity)) return std::nullopt;
  return identity;
}

Result<> ValidateToken(const ConnectToken& token) {
  if (token.ticket.size() > kMaxTicketSize || !PeekKeyId(token.ticket)) {
    return MakeError("ticket of " + std::to_string(token.ticket.size()) +
                     " bytes is malformed or has an unsupported format version");
  }
  const size_t address_count = token.bootstrap_addresses.size() + token.bootstrap_hosts.size();
  if (address_count == 0 || address_count > kMaxBootstrapAddresses) {
    return MakeError("bootstrap_addresses has " + std::to_string(address_count) +
                     " entries: expected 1 to " + std::to_string(kMaxBootstrapAddresses));
  }
  if (const size_t size = FormatToken(token).size(); size > kMaxTokenTextSize) {
    return MakeError("bootstrap_addresses and blocked make a token of " + std::to_string(size) +
                     " characters: expected at most " + std::to_string(kMaxTokenTextSize));
  }
  for (const HostName& host : token.bootstrap_hosts) {
    const Result<HostName> parsed = ParseHostName(FormatHostName(host));
    if (!parsed) return MakeError("bootstrap " + parsed.error());
  }
  return ReadPlayerState(token.signed_state).map([](const PlayerState&) {});
}

Result<ConnectToken> MintToken(const KeyEntry& key, const Identity& identity,
                               const PlayerState& state, std::vector<Address> bootstrap_addresses,
                               std::vector<HostName> bootstrap_hosts) {
  if (identity.player_id != state.player_id) {
    return MakeError("state.player_id " + std::to_string(ToInteger(state.player_id)) +
                     " differs from identity.player_id " +
                     std::to_string(ToInteger(identity.player_id)));
  }
  if (const Result<> result = ValidatePlayerState(state); !result) return MakeError(result.error());
  ConnectToken token{SealTicket(key, identity), identity.session_key, SignPlayerState(key, state),
                     std::move(bootstrap_addresses), std::move(bootstrap_hosts)};
  if (const Result<> result = ValidateToken(token); !result) return MakeError(result.error());
  return token;
}

}  // namespace localemix
