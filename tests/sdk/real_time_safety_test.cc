#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>
#include <mutex>

#include "sdk/capture.h"
#include "sdk/channel_playout.h"
#include "sdk/microphone_processor.h"
#include "sdk/playout.h"
#include "tests/sdk/test_signals.h"

namespace {

bool is_restricted = false;

}  // namespace

// The linker's --wrap routes the library's calls of `operator new` and of a mutex through these.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
void* __real__Znwm(size_t size);
void* __wrap__Znwm(size_t size) {
  if (is_restricted) __builtin_trap();
  return __real__Znwm(size);
}

int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  if (is_restricted) __builtin_trap();
  return __real_pthread_mutex_lock(mutex);
}
}
// NOLINTEND(readability-identifier-naming)

namespace localemix {
namespace {

// Exits with status 0, unless `function` locks, allocates or makes a system call.
void RunRestricted(const std::function<void()>& function) {
  std::array<sock_filter, 4> filter = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  LOCALEMIX_CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  LOCALEMIX_CHECK(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0);
  is_restricted = true;
  function();
  syscall(SYS_exit_group, 0);
}

TEST(RealTimeSafetyDeathTest, RestrictionDetectsLockAllocationAndSystemCall) {
  std::mutex mutex;
  EXPECT_DEATH(RunRestricted([&] { mutex.lock(); }), "");
  EXPECT_DEATH(RunRestricted([] { Playout{kSampleRate}; }), "");
  EXPECT_DEATH(RunRestricted([] { sched_yield(); }), "");
}

TEST(RealTimeSafetyDeathTest, PushAndPullNeitherLockNorAllocateNorEnterKernel) {
  MicrophoneQueue queue;
  Capture capture(44100, queue);
  Playout playout(44100);
  ChannelPlayout channels(44100);
  MicrophoneProcessor processor(44100);
  processor.SetStages(LOCALEMIX_PROCESS_ALL);
  AudioEncoder encoder({.channel_count = 2});
  std::array<uint8_t, kMaxMixPayloadSize> payload;
  for (uint32_t index = 0; index < 100; ++index) {
    if (index % 7 == 0) continue;
    playout.EnqueueMix({.play_time = TimePoint{index * 20ms - index / 10 * 3ms},
                        .fencing_token = 1 + index / 30,
                        .duration = 20ms,
                        .payload = encoder.Encode(MakeTone(200, kSampleRate, 0, 1920), payload)});
    channels.EnqueueFrame(
        {.play_time = TimePoint{index * 20ms},
         .channel_id = ChannelId{1},
         .speaker_id = PlayerId{index / 30},
         .payload = encoder.Encode(MakeTone(200, kSampleRate, 0, 1920), payload)});
  }
  const auto run_devices = [&] {
    std::array<float, 2 * 441> block;
    std::array<float, 441> channel_block;
    for (TimePoint now{}; now < TimePoint{1900ms}; now += 10ms) {
      playout.PullSamples(now, block);
      channels.PullSamples(now, ChannelId{1}, channel_block);
      processor.PushMix(now, block);
      if (now > TimePoint{1s}) processor.PushGameOutput(now, block);
      capture.PushSamples(now, std::span(block).first(441));
    }
    LOCALEMIX_CHECK(MeasureRms(block) > 0.1 && MeasureRms(channel_block) > 0.1 &&
                    queue.PeekFront() != nullptr);
  };
  EXPECT_EXIT(RunRestricted(run_devices), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace localemix
