#pragma once

#include <gtest/gtest.h>

#include <map>

#include "placement/placer.h"

namespace localemix {

// Three sites on a line, at 0, 50 and 130 ms, with four mixers of 100 listeners each. Listeners
// follow the map at once.
class PlacerFixture : public testing::Test {
 protected:
  static constexpr SiteId kWest{0};
  static constexpr SiteId kMiddle{1};
  static constexpr SiteId kEast{2};
  static constexpr std::array<Duration, 3> kSiteOffsets = {0ms, 50ms, 130ms};

  PlacerFixture() {
    MapChange change;
    for (uint32_t index = 0; index < 12; ++index) {
      const auto site = static_cast<SiteId>(index / 4);
      change.members.upserted.push_back({.id = NodeId{index + 1}, .site = site, .capacity = 100});
      input_.mixers.push_back({NodeId{index + 1}});
      input_.site_matrix[index / 4] = MakeDelays(site, {});
    }
    CommitChange(change);
  }

  static SiteDelays MakeDelays(SiteId home, Duration access_delay) {
    SiteDelays delays;
    for (const Duration offset : kSiteOffsets) {
      delays.delays.push_back(
          ToCompactDelay(access_delay + abs(offset - kSiteOffsets[ToInteger(home)])));
    }
    return delays;
  }

  void AddListeners(size_t count, SiteId home, Vector3 position = {}, Vector3 velocity = {}) {
    for (size_t index = 0; index < count; ++index) {
      const ListenerReport report{PlayerId{++player_count_}, {}, position, velocity, home,
                                  MakeDelays(home, 5ms)};
      input_.listeners.push_back({report, NodeId{4U * ToInteger(home) + 1}});
    }
  }

  // One listener every 300 m, in rows of 20.
  void AddScatteredListeners(int count, SiteId home) {
    for (int index = 0; index < count; ++index) {
      const auto [row, column] = std::pair(index / 20, index % 20);
      AddListeners(1, home, Vector3{static_cast<float>(column), static_cast<float>(row), 0} * 300);
    }
  }

  void CommitChange(const MapChange& change) {
    ASSERT_TRUE(map_.ApplyDelta(map_.MakeDelta(change)));
  }

  // Returns the last change.
  PlacementChange RunSolves(int solve_count = 1) {
    PlacementChange change;
    for (int index = 0; index < solve_count; ++index) {
      input_.now += kSolveInterval;
      for (ReportedListener& listener : input_.listeners) listener.report_time = input_.now;
      change = placer_->Solve(map_, input_);
      CommitChange({.placement = change});
      for (ReportedListener& listener : input_.listeners)
        listener.mixer = map_.FindAssignment(MakeKey(listener.report)).owner;
    }
    return change;
  }

  static ListenerKey MakeKey(const ListenerReport& report) {
    return {report.player_id, report.instance, report.position, report.cohort};
  }

  SiteId GetSite(size_t listener_index) const {
    return static_cast<SiteId>((ToInteger(input_.listeners[listener_index].mixer) - 1) / 4);
  }

  SiteId GetStandbySite(size_t listener_index) const {
    const ListenerReport& report = input_.listeners[listener_index].report;
    return map_.FindStandbySite(report.player_id, report.site_delays, GetSite(listener_index))
        .value();
  }

  int CountListeners(SiteId site) const {
    int count = 0;
    for (size_t index = 0; index < input_.listeners.size(); ++index)
      count += GetSite(index) == site ? 1 : 0;
    return count;
  }

  NodeId FindDefaultMixer(const ListenerReport& report) const {
    return map_.GetSiteMixers().FindMixer(GetLocaleId(report.instance, report.position, kTileLevel),
                                          report.cohort, [](NodeId) { return true; });
  }

  int64_t CountListenersOnDefaultMixers() const {
    return std::ranges::count_if(input_.listeners, [&](const ReportedListener& listener) {
      return listener.mixer == FindDefaultMixer(listener.report);
    });
  }

  std::map<NodeId, int> GetMixerLoads() const {
    std::map<NodeId, int> loads;
    for (const ReportedListener& listener : input_.listeners) ++loads[listener.mixer];
    return loads;
  }

  WorkerPool workers_;
  std::optional<Placer> placer_{std::in_place, workers_};
  LocaleMap map_;
  PlacementInput input_;
  uint64_t player_count_ = 0;
};

}  // namespace localemix
