// Drives both sides of the lease protocol with an arbitrary policy over an adversarial network.

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/random.h"
#include "lease/lease_grantor.h"
#include "lease/lease_holder.h"

namespace localemix {
namespace {

class RandomLeaseRun {
 public:
  explicit RandomLeaseRun(uint64_t seed) : random_(seed) {
    for (size_t index = 0; index < mixers_.size(); ++index) {
      mixers_[index].grantee = {.attachment = AttachmentId{index}, .clock_id = ClockId{index}};
      mixers_[index].clock_rate = 0.991 + 0.018 * random_.DrawFraction();
    }
  }

  void RunStep() {
    MixerSide& mixer = mixers_[random_() % mixers_.size()];
    switch (random_() % 8) {
      case 0:
        now_ += Duration{random_() % 60'000};
        return ExpirePredecessors();
      case 1:
        return SendStamp(mixer);
      case 2:
        return SendGrant(mixer);
      case 3:
        return IssueToken(mixer);
      default:
        return DeliverMessage();
    }
  }

  int CountEmitters() const {
    int count = 0;
    for (const MixerSide& mixer : mixers_) count += mixer.holder.CanEmit(ReadClock(mixer)) ? 1 : 0;
    return count;
  }
  int GetReleaseCount() const { return release_count_; }
  int GetDeferredCount() const { return deferred_count_; }

 private:
  struct MixerSide {
    Grantee grantee;
    double clock_rate = 1;
    LeaseHolder holder;
    std::map<ClockId, std::optional<ReceivedStamp>> peer_stamps;
    ReceivedStamp stamp;  // At the client.
    uint32_t token = 0;   // At the client.
  };

  TimePoint ReadClock(const MixerSide& mixer) const {
    return TimePoint{FromMilliseconds(ToMilliseconds(now_.time_since_epoch()) * mixer.clock_rate)};
  }

  void ExpirePredecessors() {
    for (MixerSide& mixer : mixers_) {
      const bool was_active = mixer.holder.IsActive();
      mixer.holder.ExpirePredecessors(
          now_, [&](const LeaseExpiry& expiry) { return mixer.peer_stamps[expiry.clock_id]; });
      if (!was_active && mixer.holder.IsActive()) ++deferred_count_;
    }
  }

  void SendStamp(MixerSide& mixer) {
    // A stamp without delay gives a peer the least margin.
    mixers_[random_() % mixers_.size()].peer_stamps[mixer.grantee.clock_id] = {ReadClock(mixer),
                                                                               now_};
    messages_.emplace_back([this, &mixer, stamp = ReadClock(mixer)] {
      mixer.stamp = {stamp, now_};
    });
  }

  void SendGrant(MixerSide& mixer) {
    const auto grant =
        grantor_.RenewToken(now_, mixer.token, mixer.stamp, Duration{random_() % 1'000'000});
    if (grant) messages_.emplace_back([&mixer, grant] { mixer.holder.ApplyGrant(*grant); });
  }

  void IssueToken(MixerSide& successor) {
    if (random_() % 4 != 0) return;
    if (now_ >= (random_() % 8 == 0 ? grantor_.GetEarliestDeferredGrantTime(successor.grantee)
                                    : grantor_.GetEarliestGrantTime(successor.grantee))) {
      successor.token = unconditional_token_ =
          grantor_.IssueUnconditionalToken(now_, successor.grantee);
      return;
    }
    MixerSide& owner = mixers_[random_() % mixers_.size()];
    if (random_() % 2 == 0) {
      for (MixerSide& mixer : mixers_) mixer.token = &mixer == &owner ? mixer.token : 0;
      return;
    }
    const uint32_t released = owner.token;
    if (released < unconditional_token_) return;
    successor.token = grantor_.IssueConditionalToken(successor.grantee);
    messages_.emplace_back([this, &owner, &successor, released, token = successor.token] {
      if (!owner.holder.IsActive() || owner.holder.GetToken() != released) return;
      owner.holder.ReleaseToken();
      ++release_count_;
      messages_.emplace_back([&successor, token] { successor.holder.ApplyRelease(token); });
      messages_.emplace_back([this, released] { grantor_.MarkReleased(released); });
    });
  }

  // Loses, duplicates and reorders.
  void DeliverMessage() {
    if (messages_.empty()) return;
    std::swap(messages_[random_() % messages_.size()], messages_.back());
    const std::function<void()> message = messages_.back();
    if (random_() % 5 != 0) messages_.pop_back();
    if (random_() % 5 != 0) message();
  }

  Random random_;
  TimePoint now_{};
  LeaseGrantor grantor_{now_};
  std::array<MixerSide, 3> mixers_;
  std::vector<std::function<void()>> messages_;
  uint32_t unconditional_token_ = 0;
  int release_count_ = 0;
  int deferred_count_ = 0;
};

TEST(LeaseExclusivityTest, NoPolicyGivesTwoMixersTheRightToEmit) {
  int emitting_step_count = 0;
  int release_count = 0;
  int deferred_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RandomLeaseRun run(seed);
    for (int step = 0; step < 10'000; ++step) {
      run.RunStep();
      ASSERT_LE(run.CountEmitters(), 1) << "seed " << seed << ", step " << step;
      emitting_step_count += run.CountEmitters();
    }
    release_count += run.GetReleaseCount();
    deferred_count += run.GetDeferredCount();
  }
  EXPECT_GT(emitting_step_count, 100'000);
  EXPECT_GT(release_count, 1000);
  EXPECT_GT(deferred_count, 1000);
}

}  // namespace
}  // namespace localemix
