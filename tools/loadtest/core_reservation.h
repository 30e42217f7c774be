#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

namespace localemix {

// Restricts the calling thread, and the threads and processes that it starts later, to `cores`.
void SetThreadCores(std::span<const int> cores);

// Gives emulator threads cores of their own, so that they never preempt a server or evict its
// cache. While it exists, the thread that created it, and so each server, uses the other cores.
class CoreReservation {
 public:
  // Reserves nothing if `count` is over half of the calling thread's cores.
  explicit CoreReservation(size_t count);
  ~CoreReservation() { SetThreadCores(cores_); }
  CoreReservation(const CoreReservation&) = delete;
  CoreReservation& operator=(const CoreReservation&) = delete;

  // Absent once every reserved core is taken.
  std::optional<int> TakeCore();
  std::span<const int> GetAllCores() const { return cores_; }

 private:
  std::vector<int> cores_;
  std::span<const int> free_cores_;  // The reserved ones that are not taken.
};

}  // namespace localemix
