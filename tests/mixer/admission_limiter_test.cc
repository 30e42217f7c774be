#include "mixer/control/admission_limiter.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

class AdmissionLimiterTest : public testing::Test {
 protected:
  static constexpr uint32_t kCapacity = 3000;

  AdmissionLimiterTest() {
    clock_.now = TimePoint{};
    view_.self.capacity = kCapacity;
    ledger_.SetLimits({.capacity = kCapacity, .join_capacity = kCapacity});
  }

  // Offers 10,000 requests in one second.
  int CountAdmitted(const AttachRequest& request, size_t attachment_count = 0) {
    int admitted_count = 0;
    for (int index = 0; index < 10'000; ++index, clock_.now += 100us)
      admitted_count += limiter_.CheckLoad({.attach = request}, attachment_count) ? 0 : 1;
    return admitted_count;
  }

  MixerClock clock_;
  MixerView view_;
  ReservationLedger ledger_;
  AdmissionLimiter limiter_{clock_, view_, ledger_};
};

TEST_F(AdmissionLimiterTest, LimitsOnlyTheHellosThatHaveWaited) {
  const auto count_opened = [&](Duration wait) {  // Of 50,000 in one second.
    int opened_count = 0;
    for (int index = 0; index < 50'000; ++index, clock_.now += 20us)
      opened_count += limiter_.AdmitHello(clock_.now - wait, HelloKind::kAttach) ? 1 : 0;
    return opened_count;
  };
  EXPECT_EQ(count_opened(10ms), 50'000);
  EXPECT_NEAR(count_opened(11ms), 4400, 1);
  EXPECT_NEAR(count_opened(11ms), 4000, 1);
}

TEST_F(AdmissionLimiterTest, BusyMixerAdmitsJoinsAtAnyRate) {
  view_.state.overload_level = OverloadLevel::kBusy;
  EXPECT_EQ(CountAdmitted({.is_joining = true}), 10'000);
}

TEST_F(AdmissionLimiterTest, SaturatedMixerLimitsTheRateOfAllButFailovers) {
  view_.state.overload_level = OverloadLevel::kSaturated;
  EXPECT_NEAR(CountAdmitted({.is_joining = true}), 1200, 1);
  EXPECT_NEAR(CountAdmitted({}), 1000, 1);
  EXPECT_EQ(CountAdmitted({.is_failing_over = true}), 10'000);
}

TEST_F(AdmissionLimiterTest, FullMixerRefusesOnlyJoins) {
  while (ledger_.ReserveForJoin()) continue;
  EXPECT_EQ(limiter_.CheckLoad({.attach = AttachRequest{.is_joining = true}}, 0), 2s);
  EXPECT_EQ(limiter_.CheckLoad({}, 0), std::nullopt);
  EXPECT_EQ(CountAdmitted({}), 10'000);
}

TEST_F(AdmissionLimiterTest, BackloggedMixerAdmitsOnlyStrandedClients) {
  view_.state.overload_level = OverloadLevel::kBacklogged;
  Hello hello{.attach = AttachRequest{.is_failing_over = true}};
  EXPECT_EQ(limiter_.CheckLoad(hello, 0), 500ms);
  hello.is_stranded = true;
  EXPECT_EQ(limiter_.CheckLoad(hello, 0), std::nullopt);
}

TEST_F(AdmissionLimiterTest, StandbysLeaveAttachmentsToJoinsAndFailovers) {
  const size_t limit = AdmissionLimiter::kMaxAttachmentsPerCapacity * kCapacity;
  EXPECT_EQ(CountAdmitted({}, limit - 1), 10'000);
  EXPECT_EQ(CountAdmitted({}, limit), 0);
  EXPECT_EQ(CountAdmitted({.is_joining = true}, limit), 10'000);
  EXPECT_EQ(CountAdmitted({.is_joining = true}, limit * 3 / 2), 0);
  EXPECT_EQ(CountAdmitted({.is_failing_over = true}, 2 * limit - 1), 10'000);
  EXPECT_EQ(CountAdmitted({.is_failing_over = true}, 2 * limit), 0);
}

}  // namespace
}  // namespace localemix
