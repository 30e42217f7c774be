#pragma once

#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <utility>
#include <vector>

#include "base/node.h"
#include "base/random.h"

namespace localemix {

struct LinkConditions {
  Duration delay = 500us;
  Duration jitter{};  // A uniform extra delay, which reorders datagrams.
  double loss_probability = 0;
  double duplication_probability = 0;
};

// A node's clock reads `offset + (1 + drift) * elapsed time`.
struct VirtualClock {
  Duration offset{};
  double drift = 0;
};

// Drives Nodes in virtual time over a seeded, unreliable network:
//
//   VirtualNetwork network(seed);
//   PeerNetwork node(config, network.GetSink(address));
//   network.AddNode(address, node);
//   network.RunFor(1s);
//
// Each run starts by polling every node, so a test may call its nodes directly between runs.
class VirtualNetwork {
 public:
  // Called once for each datagram, when it is sent.
  using LinkFunction =
      std::function<LinkConditions(const Address& source, const Address& destination)>;
  using Observer =
      std::function<void(const Address& source, const Address& destination, ByteView datagram)>;

  explicit VirtualNetwork(uint64_t seed = 1) : random_(seed) {}
  VirtualNetwork(const VirtualNetwork&) = delete;
  VirtualNetwork& operator=(const VirtualNetwork&) = delete;

  static Address MakeAddress(uint32_t index) { return MakeIpv4Address(0x0A000000 + index, 7000); }

  void SetLinkFunction(LinkFunction function) { link_function_ = std::move(function); }
  // Sees each datagram when it is sent, lost ones included.
  void SetObserver(Observer observer) { observer_ = std::move(observer); }

  // Sends from `address`. Valid as long as the network.
  DatagramSink& GetSink(const Address& address) { return GetHost(address); }
  // That sink drops the datagrams whose deadline is less than `margin` away, like a stalled sender.
  void SetDeadlineMargin(const Address& address, Duration margin) {
    GetHost(address).deadline_margin = margin;
  }

  // `node` must stay alive during every run until it is removed or replaced.
  void AddNode(const Address& address, Node& node, VirtualClock clock = {}) {
    RemoveNode(address);
    Host& host = GetHost(address);
    host.node = &node;
    host.clock = clock;
    SchedulePoll(host, elapsed_);
  }
  void RemoveNode(const Address& address) {
    Host& host = GetHost(address);
    host.node = nullptr;
    host.is_paused = false;
    host.inbox.clear();
  }
  // A paused node's datagrams wait for it, and keep their arrival times.
  void PauseNode(const Address& address) { GetHost(address).is_paused = true; }
  void ResumeNode(const Address& address) {
    GetHost(address).is_paused = false;
    SchedulePoll(GetHost(address), elapsed_);
  }

  // The node reads each datagram this long after its arrival, like a saturated server.
  void SetReadDelay(const Address& address, Duration delay) { GetHost(address).read_delay = delay; }

  Duration GetElapsedTime() const { return elapsed_; }
  TimePoint GetLocalTime(const Address& address) const { return hosts_.at(address).ReadClock(); }

  void RunFor(Duration duration) {
    RunUntil([] { return false; }, duration);
  }
  // Returns true as soon as `condition` does, or false after `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout) {
    const Duration end = elapsed_ + timeout;
    for (auto& [address, host] : hosts_) SchedulePoll(host, elapsed_);
    while (!condition()) {
      if (events_.empty() || events_.begin()->first > end) {
        elapsed_ = end;
        return false;
      }
      auto entry = events_.extract(events_.begin());
      elapsed_ = entry.key();
      entry.mapped()();
    }
    return true;
  }

 private:
  struct Datagram {
    TimePoint arrival;
    Address source;
    Bytes bytes;
  };

  struct Host : DatagramSink {
    Host(VirtualNetwork& network, const Address& address) : network(network), address(address) {}

    void SendBefore(const Address& destination, ByteView datagram, TimePoint deadline) override {
      if (ReadClock() + deadline_margin < deadline) {
        network.TransmitDatagram(address, destination, datagram);
      } else {
        missed_deadline = std::max(missed_deadline.value_or(kDistantPast), deadline);
      }
    }
    std::optional<TimePoint> TakeMissedDeadline() override {
      return std::exchange(missed_deadline, {});
    }
    TimePoint ReadClock() const {
      return TimePoint{clock.offset + ScaleDuration(network.elapsed_, 1 + clock.drift)};
    }
    TimePoint GetReadTime() const {
      return inbox.empty() ? kDistantFuture : inbox.front().arrival + read_delay;
    }

    VirtualNetwork& network;
    Address address;
    Node* node = nullptr;
    VirtualClock clock;
    Duration deadline_margin{};
    Duration read_delay{};
    std::optional<TimePoint> missed_deadline;
    bool is_paused = false;
    Duration next_poll = Duration::max();
    std::deque<Datagram> inbox;
  };

  static Duration ScaleDuration(Duration duration, double factor) {
    return Duration{std::llround(static_cast<double>(duration.count()) * factor)};
  }

  Host& GetHost(const Address& address) {
    return hosts_.try_emplace(address, *this, address).first->second;
  }

  void TransmitDatagram(const Address& source, const Address& destination, ByteView datagram) {
    LOCALEMIX_CHECK(datagram.size() <= kMaxDatagramSize);
    if (observer_) observer_(source, destination, datagram);
    const LinkConditions link = link_function_(source, destination);
    if (random_.DrawFraction() < link.loss_probability) return;
    const int copy_count = random_.DrawFraction() < link.duplication_probability ? 2 : 1;
    Host& host = GetHost(destination);
    for (int index = 0; index < copy_count; ++index) {
      events_.emplace(
          elapsed_ + link.delay + ScaleDuration(link.jitter, random_.DrawFraction()),
          [this, &host, source, bytes = Bytes(datagram.begin(), datagram.end())]() mutable {
            if (host.node == nullptr) return;
            host.inbox.push_back({host.ReadClock(), source, std::move(bytes)});
            SchedulePoll(host, elapsed_);
          });
    }
  }

  void SchedulePoll(Host& host, Duration time) {
    if (time >= host.next_poll) return;
    host.next_poll = time;
    events_.emplace(time, [this, &host] {
      if (host.next_poll == elapsed_) PollHost(host);
    });
  }

  void PollHost(Host& host) {
    host.next_poll = Duration::max();
    if (host.node == nullptr || host.is_paused) return;
    const TimePoint now = host.ReadClock();
    while (host.GetReadTime() <= now) {
      const Datagram datagram = std::move(host.inbox.front());
      host.inbox.pop_front();
      host.node->ReceiveDatagram(datagram.arrival, datagram.source, datagram.bytes);
    }
    const Duration wait =
        std::min<Duration>(std::min(host.node->Poll(now), host.GetReadTime()) - now, 1h);
    SchedulePoll(host, elapsed_ + std::max(ScaleDuration(wait, 1 / (1 + host.clock.drift)), 1us));
  }

  Random random_;
  Duration elapsed_{};
  LinkFunction link_function_ = [](const Address&, const Address&) { return LinkConditions{}; };
  Observer observer_;
  std::map<Address, Host> hosts_;
  std::multimap<Duration, std::function<void()>> events_;
};

}  // namespace localemix
