#include "controller/pair_sampler.h"

#include <absl/container/node_hash_map.h>

#include <bit>

#include "map/locale.h"

namespace localemix {
namespace {

constexpr size_t kMaxSpeakersPerListener = 4;
constexpr size_t kMaxCandidatesPerListener = 256;

using Cell = std::vector<const ReportedListener*>;

struct Neighborhood {
  const ReportedListener* listener = nullptr;
  BoundedVector<const Cell*, 9> cells;
};

void AppendPairs(const Neighborhood& neighborhood, float range, std::vector<SampledPair>& pairs) {
  const ReportedListener* listener = neighborhood.listener;
  size_t candidate_count = 0;
  for (const Cell* cell : neighborhood.cells) candidate_count += cell->size();
  const size_t stride = 1 + candidate_count / kMaxCandidatesPerListener;

  Random random(ToInteger(listener->report.player_id));
  std::vector<const ReportedListener*> speakers;
  for (const Cell* cell : neighborhood.cells) {
    for (size_t index = random() % stride; index < cell->size(); index += stride) {
      const ReportedListener* speaker = (*cell)[index];
      const float distance = GetLength(speaker->report.position - listener->report.position);
      if (speaker != listener && distance <= range) speakers.push_back(speaker);
    }
  }
  std::shuffle(speakers.begin(), speakers.end(), random);
  speakers.resize(std::min(speakers.size(), kMaxSpeakersPerListener));
  for (const ReportedListener* speaker : speakers) {
    pairs.push_back({speaker, listener, 1.0 / speakers.size()});
  }
}

}  // namespace

std::vector<SampledPair> SamplePairs(std::span<const ReportedListener> listeners, float range) {
  const auto level = static_cast<uint8_t>(std::bit_width(static_cast<uint32_t>(range)));
  const auto get_cell_id = [level](const ReportedListener& listener) {
    return GetLocaleId(listener.report.instance, listener.report.position, level);
  };
  const size_t sampling_interval = 1 + listeners.size() / kSampledListenerCount;

  absl::node_hash_map<LocaleId, Cell> cells;  // Only those around a sampled listener.
  std::vector<Neighborhood> neighborhoods;
  for (const ReportedListener& listener : listeners) {
    if (HashInteger(ToInteger(listener.report.player_id)) % sampling_interval != 0) continue;
    Neighborhood& neighborhood = neighborhoods.emplace_back(Neighborhood{&listener});
    const LocaleId center = get_cell_id(listener);
    for (int index = 0; index < 9; ++index) {
      neighborhood.cells.push_back(
          &cells[{center.instance, level, center.x + index % 3 - 1, center.y + index / 3 - 1}]);
    }
  }
  for (const ReportedListener& listener : listeners) {
    const auto cell = cells.find(get_cell_id(listener));
    if (cell != cells.end()) cell->second.push_back(&listener);
  }

  std::vector<SampledPair> pairs;
  for (const Neighborhood& neighborhood : neighborhoods) AppendPairs(neighborhood, range, pairs);
  return pairs;
}

}  // namespace localemix
