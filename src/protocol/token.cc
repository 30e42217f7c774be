#include "protocol/token.h"

#include <sodium.h>

#include <cstring>

#include "base/serialization.h"
#include "base/text.h"
#include "protocol/envelope.h"

namespace localemix {
namespace {

constexpr size_t kSignatureSize = crypto_verify_16_BYTES;

// The start of a ticket and of a signed state.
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

// Only the first kSignatureSize bytes are transmitted.
Key ComputeSignature(const KeyEntry& key, ByteView message) {
  return DeriveKey(DeriveKey(key.secret, ToByteView("state")), message);
}

}  // namespace

uint64_t DigestToken(const Identity& identity) {
  const Key hash = DeriveKey(identity.session_key, ToByteView("token digest"));
  uint64_t digest = 0;
  std::memcpy(&digest, hash.data(), sizeof(digest));
  return digest;
}

bool IsStateOfToken(const PlayerState& state, const Identity& identity) {
  // A backend may read its clock for the state first, and again for the ticket.
  constexpr Duration kMaxMintingTime = 1s;
  return state.player_id == identity.player_id &&
         state.version >= identity.issued_at - kMaxMintingTime;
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

Bytes SignPlayerState(const KeyEntry& key, const PlayerState& state) {
  Bytes signed_state = Serialize(CredentialHeader{.key_id = key.id});
  AppendBytes(Serialize(state), signed_state);
  const Key signature = ComputeSignature(key, signed_state);
  AppendBytes(ByteView(signature).first(kSignatureSize), signed_state);
  return signed_state;
}

Result<> ValidatePlayerState(const PlayerState& state) {
  if (!IsValidPosition(state.position)) {
    return MakeError("position (" + FormatFloat(state.position.x) + ", " +
                     FormatFloat(state.position.y) + ", " + FormatFloat(state.position.z) +
                     "): expected finite coordinates within " + FormatFloat(kMaxCoordinate) +
                     " m of 0");
  }
  if (!(state.max_speed >= 0 && state.max_speed <= kMaxSpeedLimit)) {
    return MakeError("max_speed " + FormatFloat(state.max_speed) + ": expected 0 to " +
                     FormatFloat(kMaxSpeedLimit) + " m/s");
  }
  if (state.blocked.size() > kMaxSignedListSize) {
    return MakeError("blocked has " + std::to_string(state.blocked.size()) +
                     " players: expected at most " + std::to_string(kMaxSignedListSize));
  }
  return {};
}

std::optional<PlayerState> VerifyPlayerState(const KeyRing& keys, UnixTime now,
                                             ByteView signed_state) {
  const std::optional<uint32_t> key_id = PeekKeyId(signed_state);
  const KeyEntry* key = key_id ? keys.FindKey(*key_id, now) : nullptr;
  if (!key || signed_state.size() < kSignatureSize) return std::nullopt;
  const Key expected =
      ComputeSignature(*key, signed_state.first(signed_state.size() - kSignatureSize));
  if (crypto_verify_16(expected.data(), signed_state.last(kSignatureSize).data()) != 0) {
    return std::nullopt;
  }
  Result<PlayerState> state = ReadPlayerState(signed_state);
  if (!state) return std::nullopt;
  return std::move(*state);
}

Result<PlayerState> ReadPlayerState(ByteView signed_state) {
  Reader reader(signed_state);
  PlayerState state;
  if (signed_state.size() > kMaxSignedStateSize || !ReadKeyId(reader) || !reader.Read(state) ||
      reader.GetRemainder().size() != kSignatureSize) {
    return MakeError("signed_state of " + std::to_string(signed_state.size()) +
                     " bytes is malformed or has an unsupported format version");
  }
  if (const Result<> result = ValidatePlayerState(state); !result) return MakeError(result.error());
  return state;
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
