#include "sdk/host_resolver.h"

#include <gmock/gmock.h>

#include <thread>

namespace localemix {
namespace {

std::vector<Address> WaitForAddresses(HostResolver& resolver, TimePoint now, bool is_unreachable) {
  for (int count = 0; count < 10'000; ++count) {
    if (auto addresses = resolver.Poll(now, is_unreachable)) return *addresses;
    std::this_thread::sleep_for(1ms);
  }
  return {};
}

TEST(HostResolverTest, BlockedLookupDelaysNeitherOtherNamesNorTheDestructor) {
  std::promise<void> unblock;
  const auto lookup = [unblocked = unblock.get_future().share()](const HostName& host) {
    if (host.name == "slow") unblocked.wait();
    return std::vector{MakeIpv4Address(1, host.port)};
  };
  {
    HostResolver resolver({{"slow", 1}, {"fast", 2}}, lookup);
    EXPECT_THAT(WaitForAddresses(resolver, {}, true), testing::ElementsAre(MakeIpv4Address(1, 2)));
  }
  unblock.set_value();
}

TEST(HostResolverTest, ResolvesAgainOnlyWhileTheClientIsUnreachable) {
  const auto lookup_count = std::make_shared<std::atomic<uint16_t>>();
  HostResolver resolver({{"name", 1}}, [lookup_count](const HostName&) {
    return std::vector{MakeIpv4Address(1, ++*lookup_count)};
  });
  EXPECT_THAT(WaitForAddresses(resolver, {}, true), testing::ElementsAre(MakeIpv4Address(1, 1)));
  for (int count = 0; count < 20; ++count) {
    EXPECT_FALSE(resolver.Poll(TimePoint{1h}, false));
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_THAT(WaitForAddresses(resolver, TimePoint{1h}, true),
              testing::ElementsAre(MakeIpv4Address(1, 2)));
}

}  // namespace
}  // namespace localemix
