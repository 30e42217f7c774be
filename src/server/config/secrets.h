#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/address.h"
#include "protocol/key_ring.h"

namespace localemix {

// The files of a secrets directory.
inline constexpr char kTokenKeysFile[] = "token.keys";
inline constexpr char kPeerKeysFile[] = "peer.keys";
inline constexpr char kAdminTokenFile[] = "admin.token";
inline constexpr char kMonitoringTokenFile[] = "monitoring.token";  // Instead of admin.token.
inline constexpr char kCaCertificateFile[] = "ca.crt";
inline constexpr char kCaKeyFile[] = "ca.key";
inline constexpr char kHttpsCertificateFile[] = "https.crt";
inline constexpr char kHttpsKeyFile[] = "https.key";
inline constexpr char kEtcdMemberCertificateFile[] = "etcd-member.crt";
inline constexpr char kEtcdMemberKeyFile[] = "etcd-member.key";
inline constexpr char kEtcdClientCertificateFile[] = "etcd-client.crt";
inline constexpr char kEtcdClientKeyFile[] = "etcd-client.key";

// The common name of the only certificate that etcd accepts from a peer.
inline constexpr char kEtcdMemberCommonName[] = "localemix-etcd-member";

struct Secrets {
  KeyRing token_keys;
  KeyRing peer_keys;
  std::string admin_token;  // Empty on a host that has only mixers.
  std::string monitoring_token;

  // When either ring runs out of keys.
  UnixTime GetKeyExpiry() const;
};

std::string GenerateBearerToken();

// Creates the secrets that `directory` lacks, with mode 0600, and issues etcd's certificates
// afresh. The members' certificate is valid for the IP addresses of `etcd_addresses`.
Result<> GenerateSecrets(const std::filesystem::path& directory,
                         std::span<const Address> etcd_addresses);
// Returns the certificate of ca.crt that issued etcd's `certificate_file`, without those that an
// operator has added.
Result<std::string> LoadClusterAuthority(const std::filesystem::path& directory,
                                         const char* certificate_file = kEtcdMemberCertificateFile);
// True if `directory` has a certificate of the HTTP ports, with a key, that `authority` did not
// issue.
bool HasExternalHttpsCertificate(const std::filesystem::path& directory,
                                 const std::string& authority);
// Replaces the certificate of the HTTP ports with one for the IP addresses of `addresses`, unless
// it is external.
Result<> IssueHttpsCertificate(const std::filesystem::path& directory,
                               std::span<const Address> addresses);

// Fails unless a peer key signs now and a token key is accepted.
Result<Secrets> LoadSecrets(const std::filesystem::path& directory);
// For a running server, which can keep its keys: a token key must sign now too.
Result<Secrets> ReloadSecrets(const std::filesystem::path& directory);
Result<std::string> LoadAdminToken(const std::filesystem::path& file);

}  // namespace localemix
