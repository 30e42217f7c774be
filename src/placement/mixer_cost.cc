#include "placement/mixer_cost.h"

#include <algorithm>
#include <utility>

namespace localemix {
namespace {

// Microseconds, from scripts/fit_cost_model.py and from profiles. journal/load-model.md has each
// source.
constexpr std::pair<double MixerWork::*, MixerCost> kEventCosts[] = {
    {&MixerWork::polls, {.jobs = 69.2}},  // Mostly workers that wake each other.
    {&MixerWork::received_client_packets, {.serial = 0.8, .tasks = 3.3}},
    {&MixerWork::received_peer_packets, {.serial = 1.1, .tasks = 2.4}},
    {&MixerWork::sent_packets, {.serial = 1.1, .jobs = 8.4}},
    {&MixerWork::published_frames, {.serial = 1.8, .tasks = 1.5}},
    {&MixerWork::received_frames, {.serial = 1.2, .tasks = 1.5}},
    {&MixerWork::sent_frames, {.serial = 0.15}},
    {&MixerWork::decoded_frames, {.jobs = 38.5}},
    {&MixerWork::mixes, {.tasks = 13.8}},
    {&MixerWork::encoded_frames, {.jobs = 49.1}},
    {&MixerWork::pair_frames, {.tasks = 0.048}},
};
// From profiles: the share of a fork-join section for which each further thread works.
constexpr double kSectionEfficiency = 0.5;

}  // namespace

MixerCost EstimateMixerCost(const MixerWork& work) {
  MixerCost sum;
  for (const auto& [event, cost] : kEventCosts) {
    const double scale = work.*event * 1e-6;
    sum.serial += scale * cost.serial;
    sum.tasks += scale * cost.tasks;
    sum.jobs += scale * cost.jobs;
  }
  return sum;
}

double MixerCost::GetBusyTime(size_t thread_count) const {
  const auto threads = static_cast<double>(thread_count);
  return std::max(serial + tasks / (1 + kSectionEfficiency * (threads - 1)), GetTotal() / threads);
}

}  // namespace localemix
