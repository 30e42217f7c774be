#include "completeness/outage_index.h"

namespace localemix {
namespace {

// Calls `visit(key)` for each block in which `box` has cells.
template <typename Function>
void VisitBlockKeys(const CellBox& box, const Function& visit) {
  VisitTiles(box, [&](const TileKey& tile) {
    VisitBlocks(box, tile, [&](BlockIndex block, CellMask) { visit(std::pair(tile, block)); });
  });
}

bool MayHearSpeaker(PlayerId listener_id, const PlayerLocation& location, const Outage& outage) {
  return outage.speaker_id != listener_id && (outage.speak_mask & location.hear_mask) != 0 &&
         !(location.silenced && location.silenced->ContainsPlayer(outage.speaker_id)) &&
         !std::ranges::binary_search(outage.blocked, listener_id);
}

}  // namespace

void OutageIndex::AddOutage(Outage outage) {
  for (const PathSegment& segment : outage.path) {
    captures_ = captures_.value_or(segment.times).Unite(segment.times);
    const CellAddress cell = LocateCell(outage.instance, segment.positions.min);
    VisitBlockKeys(MakeCellBoxAround(outage.instance, segment.positions, 0), [&](const auto& key) {
      std::vector<Group>& groups = groups_[key];
      auto group = std::ranges::find(groups, cell, &Group::cell);
      if (group == groups.end()) group = groups.insert(group, {cell, segment});
      group->bounds = group->bounds.Unite(segment);
      group->entries.push_back({segment, outages_.size()});
    });
  }
  outages_.push_back(std::move(outage));
}

bool OutageIndex::HasOutageNear(const PlayerLocation& location) const {
  bool has_outage = false;
  VisitBlockKeys(
      MakeCellBoxAround(location.instance, location.segment.positions, location.GetReach()),
      [&](const auto& key) { has_outage = has_outage || groups_.contains(key); });
  return has_outage;
}

void OutageIndex::MatchLocation(PlayerId listener_id, const PlayerLocation& location,
                                TimeInterval times, IntervalSet& matches) const {
  const BoundingBox& positions = location.segment.positions;
  const auto find_new_times = [&](const PathSegment& segment, float range = kMaxVoiceRange) {
    const std::optional<TimeInterval> common = IntersectIntervals(segment.times, times);
    return common && !matches.ContainsInterval(*common) &&
                   segment.positions.GetDistance(positions) <= location.GetReach(range)
               ? common
               : std::nullopt;
  };
  const auto match_group = [&](const Group& group) {
    if (!find_new_times(group.bounds)) return;
    for (const Entry& entry : group.entries) {
      const Outage& outage = outages_[entry.outage_index];
      const std::optional<TimeInterval> common = find_new_times(entry.segment, outage.range);
      if (!common || !MayHearSpeaker(listener_id, location, outage)) continue;
      matches.AddInterval(*common);
      if (!find_new_times(group.bounds)) return;
    }
  };
  VisitBlockKeys(MakeCellBoxAround(location.instance, positions, location.GetReach()),
                 [&](const auto& key) {
                   if (const auto found = groups_.find(key); found != groups_.end())
                     std::ranges::for_each(found->second, match_group);
                 });
}

}  // namespace localemix
