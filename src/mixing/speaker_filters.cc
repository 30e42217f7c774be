#include "mixing/speaker_filters.h"

#include <algorithm>

namespace localemix {

void SpeakerFilters::SetTargets(std::span<const SpeakerVolume> volumes, int sample_rate) {
  for (Entry& entry : entries_) entry.pole = 0;
  for (const SpeakerVolume& volume : volumes) {
    if (!volume.HasFilter()) continue;
    const auto found = std::ranges::find(entries_, volume.speaker_id, &Entry::speaker_id);
    Entry& entry = found != entries_.end() ? *found : entries_.emplace_back();
    entry.speaker_id = volume.speaker_id;
    entry.pole = LowPassFilter::ComputePole(volume.cutoff_frequency, sample_rate);
  }
  // A filter that has changed a voice opens gradually, in the next mix.
  std::erase_if(entries_, [](const Entry& entry) {
    return entry.pole == 0 && entry.filters[0].GetPole() == 0;
  });
}

void SpeakerFilters::EraseRemovedEntries() {
  std::erase_if(entries_, [](const Entry& entry) { return entry.pole == 0; });
}

}  // namespace localemix
