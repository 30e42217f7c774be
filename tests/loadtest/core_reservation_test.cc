#include "loadtest/core_reservation.h"

#include <gtest/gtest.h>

namespace localemix {
namespace {

std::vector<int> ListThreadCores() {
  const CoreReservation reservation(0);
  return {reservation.GetAllCores().begin(), reservation.GetAllCores().end()};
}

TEST(CoreReservationTest, ExcludesReservedCoresUntilItsDestruction) {
  const std::vector<int> all_cores = ListThreadCores();
  {
    CoreReservation reservation(all_cores.size() / 2);
    std::vector<int> cores = ListThreadCores();
    EXPECT_EQ(cores.size(), all_cores.size() - all_cores.size() / 2);
    while (const std::optional<int> core = reservation.TakeCore()) cores.push_back(*core);
    EXPECT_EQ(cores, all_cores);
  }
  EXPECT_EQ(ListThreadCores(), all_cores);
}

TEST(CoreReservationTest, ReservesNothingBeyondHalfOfTheCores) {
  const std::vector<int> all_cores = ListThreadCores();
  CoreReservation reservation(all_cores.size() / 2 + 1);
  EXPECT_EQ(reservation.TakeCore(), std::nullopt);
  EXPECT_EQ(ListThreadCores(), all_cores);
}

}  // namespace
}  // namespace localemix
