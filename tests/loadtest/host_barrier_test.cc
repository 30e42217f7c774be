#include "loadtest/host_barrier.h"

#include <gmock/gmock.h>

#include <future>

#include "tests/support/free_address.h"

namespace localemix {
namespace {

// Adds the host's index plus 1 to the others', and returns the sum that the host receives.
Result<size_t> SumHostNumbers(const HostConfig& config) {
  Result<HostBarrier> barrier = HostBarrier::Connect(config);
  if (!barrier) return MakeError(barrier.error());
  size_t value = config.index + 1;
  LOCALEMIX_RETURN_IF_ERROR(
      barrier->GatherValue(value, [](size_t& sum, size_t other) { sum += other; }));
  return barrier->BroadcastValue(value).map([&] { return value; });
}

TEST(HostBarrierTest, RefusesAnotherSecretOrRunAndStillAdmitsTheRightHost) {
  const Address free_address = ReserveFreeAddress();
  HostConfig config{
      .addresses = {free_address, free_address}, .secret = {1}, .run_description = "a"};
  auto first_host = std::async(std::launch::async, SumHostNumbers, config);
  config.index = 1;

  HostConfig other_secret = config;
  other_secret.secret = {2};
  HostConfig other_run = config;
  other_run.run_description = "another run";
  for (const HostConfig& refused : {other_secret, other_run}) {
    const Result<size_t> result = SumHostNumbers(refused);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error(), testing::HasSubstr("host 0 refused --host-index 1"));
  }
  EXPECT_EQ(SumHostNumbers(config).value(), 3U);
  EXPECT_EQ(first_host.get().value(), 3U);
}

}  // namespace
}  // namespace localemix
