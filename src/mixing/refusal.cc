#include "mixing/refusal.h"

namespace localemix {

// The notice starts after the listener's teleport, because its distance holds only at the
// destination, where no earlier frame is owed. A pose is sent at least every two frames.
Refusal::Refusal(const MixContext& context, const MixListener& listener, TimePoint start,
                 TimePoint end)
    : context_(context),
      listener_(listener),

      notice_{NoticeReason::kRefusedForLoad,
              std::max(start, listener.departure_pose.time + 2 * kFrameDuration), end} {}

bool Refusal::ChooseDistance() {
  if (context_.limits.range_share == 1 || notice_.start > notice_.end) return false;
  size_t bucket = 0;
  for (size_t count = 0; count < kProtectedVoiceCount; count += voice_counts_[bucket++]) {
    if (bucket == kBucketCount) return false;
  }
  notice_.beyond_distance = std::max(static_cast<float>(bucket) / buckets_per_metre_,
                                     context_.world.hearing_range * context_.limits.range_share);
  // The notice is about distances at capture, and the listener has moved since.
  const VerifiedPose& pose = listener_.pose;
  kept_distance_ = notice_.beyond_distance + GetMaxTravel(pose, kFrameDuration) +
                   std::max(listener_.odometer.BoundTravel(pose, notice_.start),
                            GetMaxTravel(pose, notice_.end - pose.time));
  return true;
}

void Refusal::EmitNotice() const { context_.output.EmitNotice(listener_.index, notice_); }

}  // namespace localemix
