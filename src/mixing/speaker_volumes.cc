#include "mixing/speaker_volumes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace localemix {
namespace {

// Returns the speaker's first entry, or null.
template <typename Entry>
const Entry* FindEntry(const std::vector<Entry>& entries, PlayerId speaker_id) {
  const auto entry = std::ranges::lower_bound(entries, speaker_id, {}, &Entry::speaker_id);
  return entry != entries.end() && entry->speaker_id == speaker_id ? &*entry : nullptr;
}

float GetTarget(const std::vector<SpeakerVolume>& targets, PlayerId speaker_id) {
  const SpeakerVolume* entry = FindEntry(targets, speaker_id);
  return entry ? entry->volume : 1;
}

}  // namespace

void SpeakerVolumes::RecordMutes(const std::vector<SpeakerVolume>& targets) {
  has_undated_mutes_ = true;
  for (Mute& mute : mutes_) {
    if (!mute.end && GetTarget(targets, mute.speaker_id) > 0)
      mute.end = last_unmute_time_ = kDistantFuture;
  }
  // These have started and ended between two poses.
  std::erase_if(mutes_, [](const Mute& mute) { return mute.start == mute.end; });
  for (const SpeakerVolume& entry : targets) {
    if (entry.volume == 0 && GetTarget(targets_, entry.speaker_id) > 0)
      mutes_.push_back({entry.speaker_id, has_pose_ ? kDistantFuture : kDistantPast, std::nullopt});
  }
  std::ranges::sort(mutes_, {}, &Mute::speaker_id);
}

void SpeakerVolumes::DateMutes(TimePoint time) {
  has_pose_ = true;
  if (!std::exchange(has_undated_mutes_, false)) return;
  last_unmute_time_ = std::min(last_unmute_time_, time);
  for (Mute& mute : mutes_) {
    mute.start = std::min(mute.start, time);
    if (mute.end) mute.end = std::min(*mute.end, time);
  }
  // The volume does not reach 0 during a mute that is shorter than its ramp.
  std::erase_if(mutes_, [&](const Mute& mute) {
    return mute.end &&
           *mute.end < std::max(time - kMaxPlayableAge, mute.start + kRampSlots * kSlotDuration);
  });
}

std::vector<PastMute> SpeakerVolumes::ListPastMutes(TimePoint time) const {
  const auto compute_age = [&](TimePoint event) {
    return time - std::clamp(event, time - kMaxPlayableAge, time);
  };
  std::vector<PastMute> mutes;
  for (const Mute& mute : mutes_) {
    if (mute.end && *mute.end > time - kMaxPlayableAge)
      mutes.push_back({mute.speaker_id, compute_age(mute.start), compute_age(*mute.end)});
  }
  return mutes;
}

void SpeakerVolumes::AddPastMutes(TimePoint time, const std::vector<PastMute>& mutes) {
  for (const auto& [speaker_id, start_age, end_age] : mutes) {
    mutes_.push_back({speaker_id, time - start_age, time - end_age});
    last_unmute_time_ = std::max(last_unmute_time_, time - end_age);
  }
  std::ranges::sort(mutes_, {}, &Mute::speaker_id);
}

bool SpeakerVolumes::WasMuted(PlayerId speaker_id, TimePoint time) const {
  return std::any_of(
      std::ranges::lower_bound(mutes_, speaker_id, {}, &Mute::speaker_id),
      std::ranges::upper_bound(mutes_, speaker_id, {}, &Mute::speaker_id),
      [&](const Mute& mute) { return mute.end && mute.start <= time && time < *mute.end; });
}

void SpeakerVolumes::StartFadeIn(PlayerId speaker_id, Slot slot) {
  std::erase_if(ramps_, [&](const Ramp& ramp) { return ramp.speaker_id == speaker_id; });
  ramps_.insert(std::ranges::lower_bound(ramps_, speaker_id, {}, &Ramp::speaker_id),
                {speaker_id, 0, slot});
  ramp_end_ = std::max(ramp_end_, slot + kRampSlots);
}

void SpeakerVolumes::SetTargets(std::vector<SpeakerVolume> targets, Slot slot) {
  std::erase_if(targets, [](const SpeakerVolume& entry) {
    return !(entry.volume >= 0 && entry.volume <= kMaxSpeakerVolume);
  });
  std::ranges::sort(targets, {}, [](const SpeakerVolume& entry) { return entry.TieFields(); });
  RecordMutes(targets);

  std::vector<Ramp> ramps;
  for (const auto* entries : {&targets, &targets_}) {
    for (const SpeakerVolume& entry : *entries) {
      if (GetTarget(targets, entry.speaker_id) == GetTarget(targets_, entry.speaker_id)) continue;
      ramps.push_back({entry.speaker_id, GetVolume(entry.speaker_id, slot), slot});
      ramp_end_ = slot + kRampSlots;
    }
  }
  // A new ramp precedes, and so replaces, an unfinished one of the same speaker.
  std::ranges::copy_if(ramps_, std::back_inserter(ramps),
                       [&](const Ramp& ramp) { return slot < ramp.start_slot + kRampSlots; });
  std::ranges::stable_sort(ramps, {}, &Ramp::speaker_id);
  const auto has_same_speaker = [](const Ramp& left, const Ramp& right) {
    return left.speaker_id == right.speaker_id;
  };
  ramps.erase(std::unique(ramps.begin(), ramps.end(), has_same_speaker), ramps.end());
  ramps_ = std::move(ramps);
  targets_ = std::move(targets);
  filter_ = MembershipFilter(targets_.size());
  for (const SpeakerVolume& entry : targets_) filter_.InsertKey(ToInteger(entry.speaker_id));
}

void SpeakerVolumes::FinishRamps() {
  std::erase_if(ramps_, [&](const Ramp& ramp) { return ramp.start_volume > 0; });
  has_skipped_ramps_ = !ramps_.empty();
  ramp_end_ = kDistantPastSlot;
}

void SpeakerVolumes::RestartSkippedRamps(Slot slot) {
  if (!has_skipped_ramps_) return;
  has_skipped_ramps_ = false;
  std::erase_if(ramps_, [&](const Ramp& ramp) { return slot >= ramp.start_slot + kRampSlots; });
  for (Ramp& ramp : ramps_) ramp.start_slot = slot;
  ramp_end_ = slot + kRampSlots;
}

float SpeakerVolumes::GetVolume(PlayerId speaker_id, Slot slot) const {
  const float target = GetTarget(targets_, speaker_id);
  const Ramp* ramp = IsRamping(slot) ? FindEntry(ramps_, speaker_id) : nullptr;
  if (!ramp) return target;
  const auto elapsed_slots = std::clamp<Slot>(slot - ramp->start_slot, 0, kRampSlots);
  return std::lerp(ramp->start_volume, target, static_cast<float>(elapsed_slots) / kRampSlots);
}

}  // namespace localemix
