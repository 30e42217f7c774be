#pragma once

#include <memory>

#include "base/worker_pool.h"
#include "map/locale_map.h"
#include "placement/deadline_config.h"
#include "placement/placement_input.h"

namespace localemix {

// How often the controller should call Placer::Solve.
inline constexpr Duration kSolveInterval = 500ms;

// Decides which mixer owns which listeners, under the map's policy. It is deterministic for any
// number of workers, and does no I/O. Not thread-safe.
class Placer {
 public:
  explicit Placer(WorkerPool& workers, const DeadlineConfig& config = {});
  ~Placer();

  // Returns the changes to the locales and overrides of `map`, which may be none. Each call works
  // from `map` as given, so the caller may drop a change that it fails to commit.
  PlacementChange Solve(const LocaleMap& map, const PlacementInput& input);

  // The hints of the latest solve that differ from those in the listeners' reports.
  const MixerHints& GetStandbyHints() const;
  // The share of inhabited locales whose listeners all have one owner, as of the latest solve.
  double GetSingleOwnerLocalePercent() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace localemix
