#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/address.h"

namespace localemix {

// An X.509 certificate that is valid for ten years, and its P-256 key. Both are PEM text.
struct Credential {
  std::string certificate;
  std::string private_key;
};

Credential CreateCertificateAuthority(const std::string& common_name);

enum class CertificateUsage { kClient, kServer, kClientAndServer };

// As a server's, the certificate is valid for the IP addresses of `server_addresses`. Fails if
// `authority` is not a certificate with its key.
Result<Credential> IssueCertificate(const Credential& authority, const std::string& common_name,
                                    CertificateUsage usage,
                                    std::span<const Address> server_addresses);

// Returns the certificate of `authorities` that signed the first of `certificates`. All are PEM
// text.
std::optional<std::string> FindIssuer(const std::string& certificates,
                                      const std::string& authorities);

}  // namespace localemix
