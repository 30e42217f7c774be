#include "loadtest/etcd_proxy.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <list>
#include <mutex>

#include "loadtest/delayed_connection.h"
#include "loadtest/socket_owner.h"
#include "net/clock.h"
#include "net/socket_address.h"

namespace localemix {

namespace asio = boost::asio;
using boost::system::error_code;
using Tcp = asio::ip::tcp;

class EtcdProxy::Impl {
 public:
  explicit Impl(const RunPlan& plan) : conditions_(plan), random_(plan.GetConfig().seed) {}

  ~Impl() {
    for (asio::thread_pool* thread : {&lookup_thread_, &network_thread_}) {
      thread->stop();
      thread->join();
    }
  }

  // Replaces `address`, a port of `member_id`, with that of a new listener.
  Result<> InterposeListener(std::optional<NodeId> source, NodeId member_id, Address& address) {
    const auto loopback = asio::ip::address_v4::loopback();
    try {
      Listener& listener =
          listeners_.emplace_back(Listener{{network_thread_, Tcp::endpoint(loopback, 0)},
                                           {loopback, address.port},
                                           member_id,
                                           source});
      address.port = listener.acceptor.local_endpoint().port();
      AcceptConnection(listener);
      return {};
    } catch (const boost::system::system_error& error) {
      return MakeError(std::string("etcd proxy: ") + error.what());
    }
  }

  void SetProcessGroup(NodeId node_id, pid_t process_group) {
    asio::post(lookup_thread_, [=, this] {
      process_groups_.resize(std::max<size_t>(process_groups_.size(), ToInteger(node_id) + 1));
      process_groups_[ToInteger(node_id)] = process_group;
    });
  }

  void SetNetworkConditions(const NetworkConditions& conditions) {
    const std::lock_guard lock(conditions_mutex_);
    conditions_ = conditions;
  }

 private:
  struct Listener {
    Tcp::acceptor acceptor;
    Tcp::endpoint member_address;
    NodeId member_id;
    std::optional<NodeId> source;  // Absent if several nodes dial it.
  };

  void AcceptConnection(Listener& listener) {
    listener.acceptor.async_accept([this, &listener](error_code error, Tcp::socket socket) {
      AcceptConnection(listener);
      if (error) return;
      if (listener.source) return StartConnection(listener, *listener.source, std::move(socket));
      asio::post(lookup_thread_, [this, &listener, accept_time = ReadClock(),
                                  socket = std::move(socket)]() mutable {
        // A connection without a source is already closed, or is not from this cluster.
        if (const auto source = FindSource(socket, accept_time))
          StartConnection(listener, *source, std::move(socket));
      });
    });
  }

  // One scan serves all waiting connections. With one each, a busy host exceeds etcd's dial
  // timeout, and the repeated dials then lengthen the queue without bound.
  std::optional<NodeId> FindSource(const Tcp::socket& socket, TimePoint accept_time) {
    if (scan_time_ <= accept_time) {
      scan_time_ = ReadClock();
      socket_owners_ = ListSocketOwners(process_groups_);
    }
    error_code error;
    const auto owner = socket_owners_.find(
        {socket.remote_endpoint(error).port(), socket.local_endpoint(error).port()});
    if (owner == socket_owners_.end()) return std::nullopt;
    return static_cast<NodeId>(
        std::find(process_groups_.begin(), process_groups_.end(), owner->second) -
        process_groups_.begin());
  }

  void StartConnection(const Listener& listener, NodeId source, Tcp::socket socket) {
    const auto connection = std::make_shared<DelayedConnection>(
        std::move(socket), listener.member_address,
        [this, source, member_id = listener.member_id] { return DrawDelay(source, member_id); });
    asio::post(network_thread_, [connection] { connection->ConnectToServer(); });
  }

  // TCP makes progress only while both directions work.
  std::optional<Duration> DrawDelay(NodeId source, NodeId member_id) {
    const std::lock_guard lock(conditions_mutex_);
    const auto delays = conditions_.GetServerLink(source, member_id).DrawDelays(random_);
    if (conditions_.IsDown(source) || conditions_.IsDown(member_id) || delays.empty() ||
        conditions_.GetServerLink(member_id, source).DrawDelays(random_).empty()) {
      return std::nullopt;
    }
    return delays[0];
  }

  std::mutex conditions_mutex_;
  NetworkConditions conditions_;
  Random random_;
  // The next three are used on `lookup_thread_`.
  std::vector<pid_t> process_groups_;  // Indexed by NodeId.
  SocketOwners socket_owners_;
  TimePoint scan_time_;
  asio::thread_pool network_thread_{1};
  asio::thread_pool lookup_thread_{1};
  std::list<Listener> listeners_;
};

EtcdProxy::EtcdProxy(const RunPlan& plan) : impl_(std::make_unique<Impl>(plan)) {}
EtcdProxy::~EtcdProxy() = default;

Result<> EtcdProxy::InterposeLinks(ClusterLayout& layout) {
  for (ProcessLayout& member : layout.processes) {
    if (member.role != ProcessRole::kEtcd) continue;
    for (Address* address :
         {&member.peer_address, &member.client_address, &member.supervisor_address}) {
      LOCALEMIX_RETURN_IF_ERROR(impl_->InterposeListener(std::nullopt, member.node_id, *address));
    }
    for (ProcessLayout& client : layout.processes) {
      for (Address& endpoint : client.etcd_endpoints) {
        if (endpoint != member.http_listen) continue;
        LOCALEMIX_RETURN_IF_ERROR(
            impl_->InterposeListener(client.node_id, member.node_id, endpoint));
      }
    }
  }
  return {};
}

void EtcdProxy::SetProcessGroup(NodeId node_id, pid_t process_group) {
  impl_->SetProcessGroup(node_id, process_group);
}

void EtcdProxy::SetNetworkConditions(const NetworkConditions& conditions) {
  impl_->SetNetworkConditions(conditions);
}

}  // namespace localemix
