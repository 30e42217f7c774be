#include "server/config/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <map>
#include <memory>
#include <set>

#include "base/time.h"
#include "net/socket_address.h"
#include "protocol/cipher.h"

namespace localemix {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using PrivateKey = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using MemoryStream = std::unique_ptr<BIO, decltype(&BIO_free)>;
using Extensions = std::map<int, std::string>;  // Values in OpenSSL's syntax, by NID.

constexpr std::chrono::seconds kValidity = std::chrono::years{10};
constexpr std::chrono::seconds kClockSkewAllowance = 24h;
// Indexed by CertificateUsage.
constexpr const char* kExtendedKeyUsages[] = {"clientAuth", "serverAuth", "clientAuth,serverAuth"};

MemoryStream OpenText(const std::string& text) {
  return {BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free};
}

std::string TakeText(BIO* stream) {
  std::string text(BIO_ctrl_pending(stream), '\0');
  LOCALEMIX_CHECK(BIO_read(stream, text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

// Null at the end of `stream`.
Certificate ReadCertificate(BIO* stream) {
  return {PEM_read_bio_X509(stream, nullptr, nullptr, nullptr), X509_free};
}

Certificate CreateCertificate(const std::string& common_name, EVP_PKEY* key) {
  Certificate certificate(X509_new(), X509_free);
  X509_set_version(certificate.get(), X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), GenerateSeed());
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kClockSkewAllowance.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), kValidity.count());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate.get()), "CN", MBSTRING_UTF8,
                             reinterpret_cast<const uint8_t*>(common_name.c_str()), -1, -1, 0);
  LOCALEMIX_CHECK(X509_set_pubkey(certificate.get(), key) == 1);
  return certificate;
}

// A null `issuer` makes the certificate self-signed.
Credential CreateCredential(const std::string& common_name, Extensions extensions, X509* issuer,
                            EVP_PKEY* issuer_key) {
  const PrivateKey key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const Certificate certificate = CreateCertificate(common_name, key.get());
  if (issuer == nullptr) {
    issuer = certificate.get();
    issuer_key = key.get();
  }
  X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate.get(), nullptr, nullptr, 0);
  extensions[NID_subject_key_identifier] = "hash";
  for (const auto& [nid, value] : extensions) {
    X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str());
    LOCALEMIX_CHECK(extension != nullptr && X509_add_ext(certificate.get(), extension, -1) == 1);
    X509_EXTENSION_free(extension);
  }
  LOCALEMIX_CHECK(X509_sign(certificate.get(), issuer_key, EVP_sha256()) > 0);

  const MemoryStream stream(BIO_new(BIO_s_mem()), BIO_free);
  PEM_write_bio_X509(stream.get(), certificate.get());
  Credential credential{.certificate = TakeText(stream.get())};
  PEM_write_bio_PrivateKey(stream.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  credential.private_key = TakeText(stream.get());
  return credential;
}

}  // namespace

Credential CreateCertificateAuthority(const std::string& common_name) {
  return CreateCredential(common_name,
                          {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                           {NID_key_usage, "critical,keyCertSign"}},
                          nullptr, nullptr);
}

Result<Credential> IssueCertificate(const Credential& authority, const std::string& common_name,
                                    CertificateUsage usage,
                                    std::span<const Address> server_addresses) {
  const Certificate issuer = ReadCertificate(OpenText(authority.certificate).get());
  const PrivateKey issuer_key(
      PEM_read_bio_PrivateKey(OpenText(authority.private_key).get(), nullptr, nullptr, nullptr),
      EVP_PKEY_free);
  if (!issuer || !issuer_key || X509_check_private_key(issuer.get(), issuer_key.get()) != 1) {
    return MakeError("expected a PEM certificate and its private key");
  }
  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, kExtendedKeyUsages[static_cast<size_t>(usage)]},
                           {NID_authority_key_identifier, "keyid"}};
  if (!server_addresses.empty()) {
    std::set<std::string> names;
    for (const Address& address : server_addresses) names.insert("IP:" + FormatHost(address));
    extensions[NID_subject_alt_name] = fmt::to_string(fmt::join(names, ","));
  }
  return CreateCredential(common_name, extensions, issuer.get(), issuer_key.get());
}

std::optional<std::string> FindIssuer(const std::string& certificates,
                                      const std::string& authorities) {
  const Certificate certificate = ReadCertificate(OpenText(certificates).get());
  if (!certificate) return std::nullopt;
  const MemoryStream input = OpenText(authorities);
  while (const Certificate authority = ReadCertificate(input.get())) {
    if (X509_verify(certificate.get(), X509_get0_pubkey(authority.get())) != 1) continue;
    const MemoryStream output(BIO_new(BIO_s_mem()), BIO_free);
    PEM_write_bio_X509(output.get(), authority.get());
    return TakeText(output.get());
  }
  return std::nullopt;
}

}  // namespace localemix
