#pragma once

// Who the generated players are: their cities, access links and speech.

#include <array>
#include <span>

#include "base/random.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

// Relative numbers of players, indexed by Continent.
using ContinentShares = std::array<double, kContinentCount>;

class Population {
 public:
  // Uses those of `cities` that `matrix` has. A continent without any has no players.
  Population(std::span<const City> cities, const LatencyMatrix& matrix,
             const ContinentShares& shares);

  bool HasCities() const { return cumulative_shares_.back() > 0; }
  Continent DrawContinent(Random& random) const;
  const std::string& DrawCity(Random& random, Continent continent) const;

 private:
  std::array<std::vector<std::string>, kContinentCount> cities_;
  ContinentShares cumulative_shares_{};
};

// Sets the access delay, jitter and loss of `player` to those of a random fixed broadband line.
void DrawAccessLink(Random& random, TracePlayer& player);

// Makes the link of `player` stall for 10 to 80 ms, once in 0.4 to 2 s.
void DrawWifiStalls(Random& random, TracePlayer& player);

// One of the block sizes that audio devices commonly have.
Duration DrawCaptureBlock(Random& random);

// Speech for 10% of the time from `start` to `end`, in spurts of 2 s on average.
std::vector<TalkSpurt> DrawTalkSpurts(Random& random, Duration start, Duration end);

}  // namespace localemix
