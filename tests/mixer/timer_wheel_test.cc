#include "mixer/core/timer_wheel.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace localemix {
namespace {

TEST(TimerWheelTest, AgreesWithAListOfDueSlots) {
  Random random(1);
  TimerWheel wheel;
  std::vector<Slot> due_slots(50, kDistantFutureSlot);
  for (Slot slot = -3000; slot < 30'000;
       slot += static_cast<Slot>(random() % 50 == 0 ? random() % 200 : random() % 3)) {
    std::vector<uint32_t> expected;
    for (uint32_t index = 0; index < due_slots.size(); ++index) {
      if (due_slots[index] > slot) continue;
      expected.push_back(index);
      due_slots[index] = kDistantFutureSlot;
    }
    const std::span due = wheel.TakeDueTimers(slot);
    ASSERT_THAT(std::vector(due.begin(), due.end()), testing::UnorderedElementsAreArray(expected));

    const uint32_t index = random() % due_slots.size();
    if (random() % 4 == 0) {
      wheel.CancelTimer(index);
      due_slots[index] = kDistantFutureSlot;
    }
    const Slot due_slot = slot - 5 + static_cast<Slot>(random() % (random() % 2 == 0 ? 20 : 400));
    if (random() % 2 == 0) {
      wheel.SetTimer(index, due_slot);
      due_slots[index] = due_slot;
    } else {
      wheel.ScheduleTimer(index, due_slot);
      due_slots[index] = std::min(due_slots[index], due_slot);
    }
    ASSERT_LE(wheel.FindNextSlot(), std::max(std::ranges::min(due_slots), slot));
  }
}

}  // namespace
}  // namespace localemix
