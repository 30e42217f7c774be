#include "speakers/stream_arbiter.h"

#include "speakers/speaker.h"

namespace localemix {
namespace {

// Exceeds the difference between two routes, so the mixers of a handover switch streams alike.
constexpr Duration kMinStreamGap = 400ms;

}  // namespace

void StreamArbiter::RequestAdmission(Speaker& speaker, TimePoint capture_time) {
  Speaker*& admitted = admitted_speakers_[speaker.id];
  if (admitted != nullptr) {
    if (admitted->next_due_slot != kDistantFutureSlot ||
        capture_time < GetSlotTime(admitted->buffer.GetLastRelease().due_slot) + kMinStreamGap)
      return;
    admitted->is_admitted = false;
  }
  admitted = &speaker;
  speaker.is_admitted = true;
}

Speaker* StreamArbiter::FindAdmittedSpeaker(PlayerId player_id) const {
  const auto entry = admitted_speakers_.find(player_id);
  return entry == admitted_speakers_.end() ? nullptr : entry->second;
}

void StreamArbiter::RemoveSpeakers(absl::FunctionRef<bool(const Speaker&)> is_expired) {
  absl::erase_if(admitted_speakers_, [&](const auto& entry) { return is_expired(*entry.second); });
}

}  // namespace localemix
