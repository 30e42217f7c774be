#include "server/config/secrets.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/text.h"
#include "net/clock.h"
#include "protocol/key_file.h"
#include "server/config/certificates.h"
#include "server/http/http_server.h"
#include "server/process/files.h"

namespace localemix {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMinAdminTokenSize = 32;

struct CertificateProfile {
  const char* common_name;
  CertificateUsage usage;
  const char* certificate_file;
  const char* key_file;
};

constexpr CertificateProfile kEtcdMemberProfile{kEtcdMemberCommonName,
                                                CertificateUsage::kClientAndServer,
                                                kEtcdMemberCertificateFile, kEtcdMemberKeyFile};
constexpr CertificateProfile kEtcdClientProfile{"localemix-etcd-client", CertificateUsage::kClient,
                                                kEtcdClientCertificateFile, kEtcdClientKeyFile};
// Every mixer holds this key, so etcd must not accept it from a client.
constexpr CertificateProfile kHttpsProfile{"localemix-https", CertificateUsage::kServer,
                                           kHttpsCertificateFile, kHttpsKeyFile};

Result<> WriteIfMissing(const fs::path& file, const std::string& content) {
  return fs::exists(file) ? Result<>() : WriteFileAtomically(file, content);
}

std::string GenerateKeyFile() { return FormatKeyFile({{{.id = 1, .secret = GenerateKey()}}}); }

// The certificate is written last, so that its existence implies the key's.
Result<> WriteCredential(const Credential& credential, const fs::path& certificate_file,
                         const fs::path& key_file) {
  if (auto result = WriteFileAtomically(key_file, credential.private_key); !result) return result;
  return WriteFileAtomically(certificate_file, credential.certificate);
}

Result<Credential> LoadOrCreateAuthority(const fs::path& directory) {
  if (!fs::exists(directory / kCaCertificateFile)) {
    const Result<> result = WriteCredential(CreateCertificateAuthority("localemix-ca"),
                                            directory / kCaCertificateFile, directory / kCaKeyFile);
    if (!result) return MakeError(result.error());
  }
  const Result<std::string> certificate = ReadFile(directory / kCaCertificateFile);
  if (!certificate) return MakeError(certificate.error());
  const Result<std::string> private_key = ReadFile(directory / kCaKeyFile);
  if (!private_key) return MakeError(private_key.error());
  return Credential{*certificate, *private_key};
}

Result<> IssueCertificateFiles(const fs::path& directory, const CertificateProfile& profile,
                               std::span<const Address> server_addresses) {
  const Result<Credential> authority = LoadOrCreateAuthority(directory);
  if (!authority) return MakeError(authority.error());
  const Result<Credential> credential =
      IssueCertificate(*authority, profile.common_name, profile.usage, server_addresses);
  if (!credential) {
    return MakeError(fmt::format("{} and {} in {}: {}", kCaCertificateFile, kCaKeyFile,
                                 directory.string(), credential.error()));
  }
  return WriteCredential(*credential, directory / profile.certificate_file,
                         directory / profile.key_file);
}

// A file that was cut short may parse, but have only old keys.
Result<KeyRing> ReadUsableKeys(const fs::path& file, bool may_sign_later) {
  Result<KeyRing> ring = ReadKeyFile(file);
  const UnixTime now = ReadWallClock();
  if (!ring || ring->FindSigningKey(now) != nullptr) return ring;
  const auto is_unexpired = [&](const KeyEntry& key) { return now < key.expires_at; };
  if (may_sign_later && std::ranges::any_of(ring->keys, is_unexpired)) return ring;
  return MakeError(
      fmt::format("{}: no key has signs_from and expires_at around the current time, {}",
                  file.string(), now.time_since_epoch() / 1s));
}

Result<Secrets> ReadSecrets(const fs::path& directory, bool may_sign_tokens_later) {
  const Result<KeyRing> token_keys =
      ReadUsableKeys(directory / kTokenKeysFile, may_sign_tokens_later);
  if (!token_keys) return MakeError(token_keys.error());
  const Result<KeyRing> peer_keys =
      ReadUsableKeys(directory / kPeerKeysFile, /*may_sign_later=*/false);
  if (!peer_keys) return MakeError(peer_keys.error());
  std::error_code error;
  if (!fs::exists(directory / kAdminTokenFile, error) &&
      fs::exists(directory / kMonitoringTokenFile, error)) {
    return LoadAdminToken(directory / kMonitoringTokenFile).map([&](const std::string& token) {
      return Secrets{*token_keys, *peer_keys, {}, token};
    });
  }
  return LoadAdminToken(directory / kAdminTokenFile).map([&](const std::string& token) {
    return Secrets{*token_keys, *peer_keys, token,
                   DeriveBearerToken(token, HttpAccess::kMonitoring)};
  });
}

}  // namespace

UnixTime Secrets::GetKeyExpiry() const {
  const auto get_expiry = [](const KeyRing& ring) {
    return std::ranges::max(ring.keys, {}, &KeyEntry::expires_at).expires_at;
  };
  return std::min(get_expiry(token_keys), get_expiry(peer_keys));
}

std::string GenerateBearerToken() { return fmt::format("{:02x}", fmt::join(GenerateKey(), "")); }

Result<> GenerateSecrets(const fs::path& directory, std::span<const Address> etcd_addresses) {
  const std::string admin_token = GenerateBearerToken() + "\n";
  return WriteIfMissing(directory / kAdminTokenFile, admin_token)
      .and_then([&] { return WriteIfMissing(directory / kTokenKeysFile, GenerateKeyFile()); })
      .and_then([&] { return WriteIfMissing(directory / kPeerKeysFile, GenerateKeyFile()); })
      .and_then(
          [&] { return IssueCertificateFiles(directory, kEtcdMemberProfile, etcd_addresses); })
      .and_then([&] { return IssueCertificateFiles(directory, kEtcdClientProfile, {}); });
}

Result<std::string> LoadClusterAuthority(const fs::path& directory, const char* certificate_file) {
  const Result<std::string> authorities = ReadFile(directory / kCaCertificateFile);
  if (!authorities) return MakeError(authorities.error());
  const Result<std::string> certificate = ReadFile(directory / certificate_file);
  if (!certificate) return MakeError(certificate.error());
  if (const auto authority = FindIssuer(*certificate, *authorities)) return *authority;
  return MakeError(fmt::format("{} lacks the authority that issued {}",
                               (directory / kCaCertificateFile).string(), certificate_file));
}

bool HasExternalHttpsCertificate(const fs::path& directory, const std::string& authority) {
  const Result<std::string> certificate = ReadFile(directory / kHttpsCertificateFile);
  return certificate && fs::exists(directory / kHttpsKeyFile) &&
         !FindIssuer(*certificate, authority);
}

Result<> IssueHttpsCertificate(const fs::path& directory, std::span<const Address> addresses) {
  const Result<std::string> authority = LoadClusterAuthority(directory);
  if (authority && HasExternalHttpsCertificate(directory, *authority)) return {};
  return IssueCertificateFiles(directory, kHttpsProfile, addresses);
}

Result<Secrets> LoadSecrets(const fs::path& directory) {
  return ReadSecrets(directory, /*may_sign_tokens_later=*/true);
}

Result<Secrets> ReloadSecrets(const fs::path& directory) {
  return ReadSecrets(directory, /*may_sign_tokens_later=*/false);
}

Result<std::string> LoadAdminToken(const fs::path& file) {
  const Result<std::string> content = ReadFile(file);
  if (!content) return MakeError(content.error());
  std::string token(TrimText(*content));
  const auto is_visible = [](unsigned char character) { return std::isgraph(character) != 0; };
  if (token.size() < kMinAdminTokenSize || !std::all_of(token.begin(), token.end(), is_visible)) {
    return MakeError(fmt::format("{}: expected one token of at least {} visible ASCII characters",
                                 file.string(), kMinAdminTokenSize));
  }
  return token;
}

}  // namespace localemix
