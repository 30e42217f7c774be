#include "mixing/filter_renderer.h"

#include <algorithm>
#include <bitset>
#include <cmath>

namespace localemix {

// A crowd's frames are not in the cache, so a Bloom filter of the tags precedes their IDs.
void InsertFilteredColumns(const Scene& scene, MixListener& listener, ColumnSet& columns) {
  const std::span entries = listener.filters.GetEntries();
  std::bitset<2048> tags;
  for (const auto& entry : entries) tags[GetSpeakerTag(entry.speaker_id) % tags.size()] = true;
  for (size_t column = 0; column < scene.segments.size(); ++column) {
    if (tags[scene.ranges.tags[column] % tags.size()] &&
        std::ranges::count(entries, scene.segments[column].frame->speaker_id,
                           &SpeakerFilters::Entry::speaker_id) > 0)
      columns.InsertColumn(column);
  }
}

void FilterRenderer::ComputeFilteredTaps(const Scene& scene, std::span<const ColumnGains> gains,
                                         std::span<const uint32_t> near_columns,
                                         const Perspective& current, const Perspective& previous,
                                         MixListener& listener, MixTaps& taps) {
  const auto compute_taps = [&](std::span<const ColumnGains> selected_gains) {
    near_columns_.clear();
    for (const uint32_t column : near_columns) {
      if (std::ranges::binary_search(selected_gains, column, {}, &ColumnGains::column))
        near_columns_.push_back(column);
    }
    ComputeTaps(scene, selected_gains, near_columns_, layout_, current, previous, taps);
  };
  const size_t part_size = layout_.CountSamples(kPartDuration);
  const int part_count = scene.window.length / kSlotsPerPart;
  const Slot overlap = listener.timeline_end - scene.window.slot;
  const StereoView output{samples_.data(), &samples_[kFrameSamples]};
  bool has_output = false;
  gains_.assign(gains.begin(), gains.end());
  for (auto& [speaker_id, pole, filters] : listener.filters.GetEntries()) {
    const auto is_own_column = [&, id = speaker_id](const ColumnGains& entry) {
      return scene.ranges.tags[entry.column] == GetSpeakerTag(id) &&
             scene.segments[entry.column].frame->speaker_id == id;
    };
    own_gains_.clear();
    std::ranges::copy_if(gains_, std::back_inserter(own_gains_), is_own_column);
    LowPassFilter filter(pole);
    if (overlap >= 0 && overlap < kSlotsPerFrame) filter = filters[overlap / kSlotsPerPart];
    if (own_gains_.empty() && !filter.IsRinging()) {
      filters.fill(LowPassFilter(pole));
      continue;
    }
    if (!std::exchange(has_output, true)) std::ranges::fill(samples_, 0.0F);
    compute_taps(own_gains_);
    const StereoView input = renderer_.RenderMix(scene, taps);
    for (int part = 0; part < part_count; ++part) {
      const size_t offset = part * part_size;
      filter.AddFilteredSamples(
          {input.left + offset, input.right + offset}, part_size,
          std::lerp(filter.GetPole(), pole, 1 / static_cast<float>(part_count - part)),
          {output.left + offset, output.right + offset});
      filters[part_count - 1 - part] = filter;
    }
    std::erase_if(gains_, is_own_column);
  }
  listener.filters.EraseRemovedEntries();
  compute_taps(gains_);
  if (has_output) taps.steady.push_back({{output.left, output.right}, {1, 1}});
}

}  // namespace localemix
