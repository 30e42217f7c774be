#include "server/http/http_stream.h"

#include <fmt/core.h>

namespace localemix {

Result<TlsContext> LoadTlsContext(const TlsFiles& files) {
  TlsContext context(TlsContext::tls);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  boost::system::error_code error;
  if (!files.certificate.empty()) {
    context.use_certificate_chain_file(files.certificate, error);
    if (!error) context.use_private_key_file(files.private_key, TlsContext::pem, error);
    if (error) {
      return MakeError(fmt::format("cannot load the PEM certificate {} with its private key {}",
                                   files.certificate.string(), files.private_key.string()));
    }
  }
  if (!files.authority.empty()) {
    context.load_verify_file(files.authority, error);
    if (error)
      return MakeError("cannot load the certificate authority " + files.authority.string());
    context.set_verify_mode(TlsContext::verify_peer | TlsContext::verify_fail_if_no_peer_cert);
  }
  return context;
}

}  // namespace localemix
