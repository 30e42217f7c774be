#include "placement/neighbor_grid.h"

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "placement/parallel_loop.h"

namespace localemix {
namespace {

constexpr size_t kMaxSampleSize = 64;  // Per cell.
constexpr size_t kMaxCandidateCount = 9 * kMaxSampleSize;
// A cell key is (instance: 32 bits, row: 16, column: 16). This cell size keeps both in range.
constexpr float kMinCellSize = 32;
constexpr uint64_t kRowStride = 1 << 16;

uint64_t GetCellKey(InstanceId instance, Vector3 position, float cell_size) {
  const auto get_index = [&](float value) {
    return static_cast<uint32_t>(static_cast<double>(value) / cell_size + 0.5 * kRowStride);
  };
  return uint64_t{ToInteger(instance)} << 32 |
         (get_index(position.y) * kRowStride + get_index(position.x));
}

}  // namespace

void NeighborGrid::IndexListeners(std::span<const ProblemListener> listeners, Duration lookahead,
                                  float radius) {
  radius_ = radius;
  entries_.resize(listeners.size());
  for (uint32_t index = 0; index < listeners.size(); ++index) {
    const ListenerKey& key = listeners[index].key;
    const Vector3 position = PredictPosition(key.position, listeners[index].velocity, lookahead);
    entries_[index] = {GetCellKey(key.instance, position, std::max(radius, kMinCellSize)),
                       static_cast<uint32_t>(HashInteger(ToInteger(key.player_id)) >> 16), index,
                       position};
  }
  boost::sort::pdqsort_branchless(
      entries_.begin(), entries_.end(),
      [](const Entry& a, const Entry& b) { return a.cell_key < b.cell_key; });
  cells_.clear();
  for (auto first = entries_.begin(), last = first; first != entries_.end(); first = last) {
    while (last != entries_.end() && last->cell_key == first->cell_key) ++last;
    cells_.push_back({first->cell_key, {first, last}});
    if (cells_.back().entries.size() <= kMaxSampleSize) continue;
    std::nth_element(first, first + kMaxSampleSize, last,
                     [](const Entry& a, const Entry& b) { return a.sample_rank < b.sample_rank; });
  }
}

void NeighborGrid::VisitNeighbors(WorkerPool& workers, const Visitor& visitor) const {
  ForEachRange(workers, entries_.size(), [&](size_t begin, size_t end) {
    VisitEntries(entries_.data() + begin, entries_.data() + end, visitor);
  });
}

std::vector<float> NeighborGrid::CountNeighbors(WorkerPool& workers) const {
  std::vector<float> counts(entries_.size());
  VisitNeighbors(workers, [&](uint32_t listener_index, std::span<const Neighbor> neighbors) {
    for (const Neighbor& neighbor : neighbors) counts[listener_index] += neighbor.weight;
  });
  return counts;
}

void NeighborGrid::AppendSample(const Cell& cell, std::vector<Candidate>& candidates) {
  const size_t sample_size = std::min(cell.entries.size(), kMaxSampleSize);
  const float weight = static_cast<float>(cell.entries.size()) / static_cast<float>(sample_size);
  for (const Entry& entry : cell.entries.first(sample_size)) {
    candidates.push_back({entry.position, {entry.listener_index, weight}});
  }
}

// The range may start or end inside a cell, so that workers share a crowd.
void NeighborGrid::VisitEntries(const Entry* begin, const Entry* end,
                                const Visitor& visitor) const {
  const auto find_cell = [&](uint64_t key) {
    return std::partition_point(cells_.begin(), cells_.end(),
                                [&](const Cell& cell) { return cell.key < key; });
  };
  // One cursor for each of the three rows around a cell. They only move forwards.
  std::array<std::vector<Cell>::const_iterator, 3> cursors;
  cursors.fill(find_cell(begin->cell_key - kRowStride - 1));
  std::vector<Candidate> candidates;
  std::array<Neighbor, kMaxCandidateCount> neighbors;
  for (const Cell& cell : std::span(find_cell(begin->cell_key), find_cell(end[-1].cell_key + 1))) {
    candidates.clear();
    uint64_t first_key = cell.key - kRowStride - 1;
    for (auto& cursor : cursors) {
      while (cursor != cells_.end() && cursor->key < first_key) ++cursor;
      for (auto other = cursor; other != cells_.end() && other->key <= first_key + 2; ++other) {
        AppendSample(*other, candidates);
      }
      first_key += kRowStride;
    }
    const Entry* cell_begin = cell.entries.data();
    for (const Entry& entry :
         std::span(std::max(begin, cell_begin), std::min(end, cell_begin + cell.entries.size()))) {
      size_t count = 0;
      for (const Candidate& candidate : candidates) {
        const auto [x, y, z] = candidate.position - entry.position;
        const float squared_distance = x * x + y * y + z * z;
        neighbors[count] = candidate.neighbor;  // Branchless: the outcome is unpredictable.
        neighbors[count].squared_distance = squared_distance;
        count += static_cast<size_t>(squared_distance <= radius_ * radius_) &
                 static_cast<size_t>(candidate.neighbor.index != entry.listener_index);
      }
      visitor(entry.listener_index, std::span(neighbors).first(count));
    }
  }
}

void PredictNeighbors(const PlacementProblem& problem, std::span<const Lookahead> lookaheads,
                      WorkerPool& workers, std::vector<NeighborGrid>& grids) {
  const float hearing_range = problem.map.GetWorldSettings().hearing_range;
  grids.resize(lookaheads.size());
  workers.RunTasks(grids.size(), [&](size_t index, size_t) {
    grids[index].IndexListeners(problem.listeners, lookaheads[index].time,
                                hearing_range + lookaheads[index].range_margin);
  });
}

}  // namespace localemix
