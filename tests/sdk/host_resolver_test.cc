#include "sdk/host_resolver.h"

#include <gmock/gmock.h>

#include <set>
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

// Returns the addresses that an unreachable client is given in `round_count` probe intervals.
std::set<Address> CollectAddresses(HostResolver& resolver, size_t expected_count, int round_count) {
  std::set<Address> collected;
  for (int round = 0; round < round_count && collected.size() < expected_count; ++round) {
    if (const auto addresses = resolver.Poll(TimePoint{round * 3s}, true)) {
      EXPECT_LE(addresses->size(), 32U);
      collected.insert(addresses->begin(), addresses->end());
    }
    std::this_thread::sleep_for(1ms);
  }
  return collected;
}

std::vector<Address> ListAddresses(uint32_t count, const HostName& host) {
  std::vector<Address> addresses;
  for (uint32_t ip = 1; ip <= count; ++ip) addresses.push_back(MakeIpv4Address(ip, host.port));
  return addresses;
}

TEST(HostResolverTest, AddressThatNamesShareCountsOnce) {
  HostResolver resolver(std::vector<HostName>(20, {"name", 1}), std::bind_front(ListAddresses, 3));
  EXPECT_EQ(WaitForAddresses(resolver, {}, true).size(), 3U);
}

TEST(HostResolverTest, AddressesBeyondTheLimitAreTriedInRotation) {
  HostResolver resolver({{"first", 1}, {"second", 2}}, std::bind_front(ListAddresses, 50));
  EXPECT_EQ(CollectAddresses(resolver, 100, 5000).size(), 100U);
}

}  // namespace
}  // namespace localemix
