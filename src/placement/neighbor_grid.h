#pragma once

#include <functional>
#include <span>

#include "placement/deadline_config.h"
#include "placement/problem.h"

namespace localemix {

struct Neighbor {
  uint32_t index = 0;  // Into the listeners.
  float weight = 1;    // The number of players that it stands for.
  float squared_distance = 0;
};

// Finds who is near whom at one instant. A crowd is represented by a sample that depends only on
// player IDs, so the work is linear in the listeners and the result is stable over time.
class NeighborGrid {
 public:
  using Visitor = std::function<void(uint32_t listener_index, std::span<const Neighbor> neighbors)>;

  // Indexes the positions predicted for `lookahead` from now. `radius` is in metres.
  void IndexListeners(std::span<const ProblemListener> listeners, Duration lookahead, float radius);

  // Calls `visitor` once for each listener, in parallel. A listener is not its own neighbour.
  void VisitNeighbors(WorkerPool& workers, const Visitor& visitor) const;
  // Returns the estimated number of each listener's neighbours.
  std::vector<float> CountNeighbors(WorkerPool& workers) const;

 private:
  struct Entry {
    uint64_t cell_key = 0;
    uint32_t sample_rank = 0;
    uint32_t listener_index = 0;
    Vector3 position;
  };
  struct Cell {
    uint64_t key = 0;
    std::span<const Entry> entries;  // The sample comes first.
  };
  struct Candidate {
    Vector3 position;
    Neighbor neighbor;
  };

  void VisitEntries(const Entry* begin, const Entry* end, const Visitor& visitor) const;
  static void AppendSample(const Cell& cell, std::vector<Candidate>& candidates);

  float radius_ = 0;
  std::vector<Entry> entries_;
  std::vector<Cell> cells_;  // Ordered by key.
};

// Fills one element of `grids` for each of `lookaheads`, reusing its memory.
void PredictNeighbors(const PlacementProblem& problem, std::span<const Lookahead> lookaheads,
                      WorkerPool& workers, std::vector<NeighborGrid>& grids);

}  // namespace localemix
