#include "playground/wandering_bot.h"

#include "base/random.h"
#include "net/clock.h"
#include "protocol/media.h"

namespace localemix {
namespace {

constexpr float kGoldenAngle = 2.39996F;
constexpr float kSpiralScale = 7;      // Metres.
constexpr float kWalkingSpeed = 0.8F;  // Metres per second.
constexpr Duration kPause = 5s;
constexpr float kSpeechGain = 3;  // Raises the clips to about -20 dBFS.
constexpr size_t kBotsPerRadio = 5;

// The circles' centres lie on a sunflower spiral, which spreads any number of them evenly.
Pose ComputePose(size_t index, Duration elapsed) {
  const auto number = static_cast<float>(index);
  const auto make_direction = [](float angle) { return Vector3{std::cos(angle), std::sin(angle)}; };
  const float distance = kSpiralScale * std::sqrt(1 + 4 * number);
  const float radius = distance / 4;
  const float angle = number + ToSeconds(elapsed) * kWalkingSpeed / radius;
  const Vector3 outward = make_direction(angle);
  return {.position = make_direction(number * kGoldenAngle) * distance + outward * radius,
          .velocity = Vector3{-outward.y, outward.x} * kWalkingSpeed,
          .yaw = std::atan2(outward.y, outward.x)};
}

void RunBot(const std::stop_token& stop_token, const std::shared_ptr<Avatar>& avatar, size_t index,
            std::vector<float> clip) {
  const size_t frame_count = clip.size() / kFrameSamples + kPause / kFrameDuration;
  for (float& sample : clip) sample *= kSpeechGain;
  clip.resize(frame_count * kFrameSamples);
  size_t frame_index = HashInteger(index) % frame_count;
  const TimePoint start = ReadClock();
  for (Duration elapsed{}; !stop_token.stop_requested(); elapsed += kFrameDuration) {
    elapsed = std::max<Duration>(elapsed, ReadClock() - start - 1s);  // Skips a suspension.
    SleepUntil(start + elapsed);
    avatar->SetPose(ComputePose(index, elapsed));
    localemix_push_microphone(avatar->GetClient(), &clip[frame_index * kFrameSamples],
                              kFrameSamples);
    frame_index = (frame_index + 1) % frame_count;
  }
}

}  // namespace

Result<std::jthread> StartWanderingBot(AvatarRegistry& registry, size_t index, SiteId site,
                                       std::vector<float> clip) {
  return registry.ConnectAvatar(kPlaygroundBotNames.at(index), site, ComputePose(index, 0us))
      .and_then([&](const std::shared_ptr<Avatar>& avatar) {
        const AvatarRole role{.has_radio = index % kBotsPerRadio == kBotsPerRadio - 1};
        return registry.SignRole(*avatar, role).map([&](const std::string& update) {
          localemix_apply_update(avatar->GetClient(), update.c_str());
          localemix_set_voice_targets(avatar->GetClient(), true, &kRadioChannelId, 1);
          return std::jthread(RunBot, avatar, index, std::move(clip));
        });
      });
}

}  // namespace localemix
