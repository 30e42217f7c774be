#include "workload/squad_voices.h"

#include "workload/distributions.h"
#include "workload/population.h"

namespace localemix {
namespace {

constexpr uint64_t kStageChannelId = 1;
constexpr uint64_t kPerformerCount = 5;  // One more than a listener can get at once.
constexpr uint64_t kAudienceStride = 50;
constexpr uint64_t kMinAudienceSize = 4;

constexpr uint32_t kLivingBit = 1;
constexpr uint32_t kDeadBit = 2;
constexpr double kSpectatorProbability = 0.05;
constexpr Duration kMeanRoleDuration = 5min;

void ToggleDeath(TraceRole& role) {
  const bool is_dead = role.speak_mask == kDeadBit;
  role.speak_mask = is_dead ? kLivingBit : kDeadBit;
  role.hear_mask = is_dead ? kLivingBit : kLivingBit | kDeadBit;
}

// The player dies or returns, leaves or joins the squad's channel, or loses or regains the right to
// speak there.
void DrawRoleChange(Random& random, uint64_t channel_id, TraceRole& role) {
  const auto member = std::ranges::find(role.channels, channel_id, &TraceMembership::channel_id);
  const uint64_t kind = random() % 3;
  if (kind == 0) {
    ToggleDeath(role);
  } else if (member == role.channels.end()) {
    role.channels.push_back({.channel_id = channel_id, .may_speak = true});
  } else if (kind == 1) {
    role.channels.erase(member);
  } else {
    member->may_speak = !member->may_speak;
  }
}

// A third of the spurts for the channel address the neighbours too.
TraceTargets DrawTargets(Random& random, Duration time, uint64_t channel_id) {
  const double fraction = random.DrawFraction();
  if (fraction < 0.2) return {time, 0, {channel_id}};
  if (fraction < 0.3) return {.time = time, .channel_ids = {channel_id}};
  if (fraction < 0.4) return {time, std::round(static_cast<float>(DrawUniform(random, 2, 15)))};
  return {time};
}

}  // namespace

void DrawSquadVoice(Random& random, size_t squad_index, Duration end_time, TracePlayer& player) {
  const uint64_t channel_id = kStageChannelId + 1 + squad_index;
  const uint64_t id = ToInteger(player.id);
  const bool is_performer = id <= kPerformerCount;
  TraceRole role{.channels = {{.channel_id = channel_id, .may_speak = true}}};
  if (id <= kPerformerCount + kMinAudienceSize || id % kAudienceStride == 0)
    role.channels.push_back({kStageChannelId, is_performer, true});
  if (is_performer) role.reference_distance = 10;
  if (random.DrawFraction() < kSpectatorProbability) ToggleDeath(role);
  const Duration join_time = player.waypoints.front().time;
  while (role.time < end_time) {
    player.roles.push_back(role);
    role.time = std::max(role.time, join_time) + DrawExponentialDuration(random, kMeanRoleDuration);
    DrawRoleChange(random, channel_id, role);
  }

  if (is_performer) {
    for (int count = 0; count < 3; ++count) {  // Each talks for about a third of the time.
      std::ranges::copy(DrawTalkSpurts(random, join_time, end_time),
                        std::back_inserter(player.talk_spurts));
    }
    MergeTalkSpurts(player.talk_spurts);
    player.targets = {{.channel_ids = {kStageChannelId}}};
    return;
  }
  for (const TalkSpurt& spurt : player.talk_spurts) {
    player.targets.push_back(DrawTargets(random, spurt.start, channel_id));
    if (random() % 10 == 0) {  // The player presses another key in the middle of a word.
      const Duration time = DrawUniformDuration(random, spurt.start, spurt.end);
      if (time > spurt.start) player.targets.push_back(DrawTargets(random, time, channel_id));
    }
  }
}

}  // namespace localemix
