#include "server/etcd/etcd_client.h"

#include <fmt/core.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "net/clock.h"
#include "net/socket_address.h"
#include "server/config/secrets.h"

namespace localemix {
namespace {

constexpr Duration kMaxTimeout = 3s;
// During an election every member hangs, and another endpoint would only add a TLS handshake.
constexpr Duration kElectionTimeout = 4s;
constexpr Duration kRemoteConnectionTimeout = 1500ms;  // Allows for an intercontinental handshake.
constexpr Duration kMinProbeInterval = 1s;
constexpr Duration kMaxProbeInterval = 16s;

}  // namespace

EtcdClient::EtcdClient(EtcdClientConfig config)
    : config_(std::move(config)),
      probe_interval_(kMinProbeInterval),
      timeout_(config_.min_timeout) {
  std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
  SelectEndpoint(0);
}

EtcdClient::~EtcdClient() = default;

void EtcdClient::SelectEndpoint(size_t index) {
  endpoint_index_ = index % config_.endpoints.size();
  selection_time_ = ReadClock();
  failure_deadline_.reset();
  const Address& endpoint = config_.endpoints[endpoint_index_];
  connection_ = std::make_unique<httplib::SSLClient>(
      FormatHost(endpoint), endpoint.port, config_.secrets_directory / kEtcdClientCertificateFile,
      config_.secrets_directory / kEtcdClientKeyFile);
  connection_->set_ca_cert_path(config_.secrets_directory / kCaCertificateFile);
  connection_->set_keep_alive(true);
  connection_->set_tcp_nodelay(true);
}

Result<nlohmann::json> EtcdClient::CallMethod(const std::string& path,
                                              const nlohmann::json& request) {
  const TimePoint start = ReadClock();
  if (endpoint_index_ != 0 && start - selection_time_ > probe_interval_) {
    SelectEndpoint(0);
    failure_deadline_ = start;
    probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  }
  if (!connection_->is_valid()) {
    SelectEndpoint(endpoint_index_);  // Reads the files again.
    return MakeError(fmt::format("cannot load {} and {} from {}", kEtcdClientCertificateFile,
                                 kEtcdClientKeyFile, config_.secrets_directory.string()));
  }
  const std::string endpoint = FormatAddress(config_.endpoints[endpoint_index_]);
  const std::string body = request.dump();
  const Duration timeout = timeout_ + 4us * body.size();  // Allows for an upload at 2 Mbit/s.
  connection_->set_connection_timeout(endpoint_index_ == 0 ? timeout_ : kRemoteConnectionTimeout);
  connection_->set_write_timeout(timeout);
  connection_->set_read_timeout(timeout);

  const httplib::Result response = connection_->Post(path, body, "application/json");
  const Duration elapsed = ReadClock() - start;
  if (response && response->status == 200) {
    nlohmann::json result = nlohmann::json::parse(response->body, nullptr, false);
    if (result.is_object()) {
      timeout_ = std::clamp(2 * elapsed, config_.min_timeout, kMaxTimeout);
      failure_deadline_.reset();
      if (endpoint_index_ == 0) probe_interval_ = kMinProbeInterval;
      return result;
    }
  }
  if (!failure_deadline_) failure_deadline_ = start + kElectionTimeout;
  const bool is_member_running = response || response.error() == httplib::Error::Read;
  if (!is_member_running || start + elapsed >= *failure_deadline_) AbandonEndpoint(elapsed);
  if (!response) {
    return MakeError(fmt::format("etcd at {} failed after {} ms: {} error", endpoint, elapsed / 1ms,
                                 httplib::to_string(response.error())));
  }
  return MakeError(fmt::format("etcd at {} returned status {}: {}", endpoint, response->status,
                               QuoteText(response->body)));
}

void EtcdClient::AbandonEndpoint(Duration elapsed) {
  if (elapsed >= timeout_) timeout_ = std::min(timeout_ * 3 / 2, kMaxTimeout);
  SelectEndpoint(endpoint_index_ + 1);
}

}  // namespace localemix
