#pragma once

#include <map>

#include "map/locale_map.h"
#include "map/reports.h"

namespace localemix {

struct MixerHealth {
  NodeId id{};
  bool is_reporting = false;
  bool is_available = false;  // Placement may assign listeners to it.
  MixerReport report;         // The latest.
};

// Decides from their reports which mixers may own listeners.
class MixerMonitor {
 public:
  static constexpr Duration kSilenceTimeout = 600ms;
  // A new mixer first reports for this long. So does one that had served for less before it fell
  // silent, so that a mixer in a crash loop gets no listeners.
  static constexpr Duration kProbationTime = 800ms;

  void RecordReport(TimePoint arrival, NodeId sender, const MixerReport& report);
  // Returns an element for each mixer of `map`, ordered by ID.
  std::vector<MixerHealth> ListMixers(TimePoint now, const LocaleMap& map) const;
  // Whether most mixers are falling silent or resuming, as in a shared pause. Their reports stop
  // and start at different times, so those that are available now are an arbitrary few.
  bool IsMajorityInTransition(TimePoint now, const LocaleMap& map) const;

 private:
  struct Entry {
    MixerReport report;
    TimePoint resume_time = kDistantPast;
    TimePoint probation_end = kDistantPast;
    TimePoint last_arrival = kDistantPast;
  };

  std::map<NodeId, Entry> entries_;
};

}  // namespace localemix
