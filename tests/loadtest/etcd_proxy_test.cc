#include "loadtest/etcd_proxy.h"

#include <gtest/gtest.h>
#include <poll.h>

#include "loadtest/delayed_connection.h"
#include "net/clock.h"
#include "tests/testbed/small_plan.h"

namespace localemix {
namespace {

using Tcp = DelayedConnection::Tcp;

constexpr NodeId kMemberInA{10};
constexpr NodeId kMemberInB{11};

// This process acts as the member in A, which dials a stand-in for the member in B, 30 ms away.
class EtcdProxyTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto loopback = boost::asio::ip::address_v4::loopback();
    Tcp::acceptor acceptor(context_, Tcp::endpoint(loopback, 0));
    ClusterLayout layout = plan_->GetLayout();
    Address& address = layout.processes[ToInteger(kMemberInB) - 1].peer_address;
    address.port = acceptor.local_endpoint().port();
    ASSERT_TRUE(proxy_.InterposeLinks(layout));
    proxy_.SetProcessGroup(kMemberInA, getpgrp());
    client_.connect({loopback, address.port});
    acceptor.accept(server_);
  }

  bool WaitForClientInput(std::chrono::milliseconds timeout) {
    pollfd request{client_.native_handle(), POLLIN};
    return poll(&request, 1, timeout.count()) == 1;
  }

  void ApplyToServer(FaultAction action) {
    conditions_.ApplyNodeFault(kMemberInB, {.action = action});
    proxy_.SetNetworkConditions(conditions_);
  }

  std::unique_ptr<const RunPlan> plan_ = MakeSmallPlan();
  NetworkConditions conditions_{*plan_};
  EtcdProxy proxy_{*plan_};
  boost::asio::io_context context_;
  Tcp::socket client_{context_};
  Tcp::socket server_{context_};
};

TEST_F(EtcdProxyTest, DelaysByTheLinkOfTheDialingProcess) {
  const TimePoint send_time = ReadClock();
  server_.send(boost::asio::buffer("x"));
  ASSERT_TRUE(WaitForClientInput(10s));
  EXPECT_GE(ReadClock() - send_time, 30ms);
  EXPECT_EQ(client_.available(), sizeof("x"));
}

TEST_F(EtcdProxyTest, KilledMemberIsSilentUntilItRestarts) {
  ApplyToServer(FaultAction::kKill);
  server_.close();
  EXPECT_FALSE(WaitForClientInput(500ms));
  ApplyToServer(FaultAction::kRestart);
  EXPECT_TRUE(WaitForClientInput(10s));
  EXPECT_EQ(client_.available(), 0U);
}

}  // namespace
}  // namespace localemix
