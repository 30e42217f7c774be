#include "mixer/crowd_update_gate.h"

#include <gmock/gmock.h>

#include "protocol/control_messages.h"

namespace localemix {
namespace {

std::vector<PlayerId> TakeNamedSpeakers(ControlChannel& channel) {
  ControlBuffer buffer;
  std::vector<PlayerId> speaker_ids;
  Reader reader(channel.MakeSegment({}, 1s, buffer).messages);
  for (MixerMessage message; reader.Read(message);) {
    for (const SpeakerSummary& change : std::get<CrowdUpdate>(message).changes)
      speaker_ids.push_back(change.speaker_id);
  }
  return speaker_ids;
}

TEST(CrowdUpdateGateTest, NamesOnlyTheSpeakersOfMixesThatHaveLeft) {
  CrowdUpdateGate gate;
  ControlChannel channel;
  gate.AddUpdate({.changes = {{PlayerId{1}}}}, channel);
  gate.ReleaseUpdates(/*is_mix_withheld=*/true, channel);
  gate.AddUpdate({.changes = {{PlayerId{2}}}}, channel);
  EXPECT_THAT(TakeNamedSpeakers(channel), testing::IsEmpty());
  gate.ReleaseUpdates(/*is_mix_withheld=*/false, channel);
  EXPECT_THAT(TakeNamedSpeakers(channel), testing::ElementsAre(PlayerId{2}));
}

}  // namespace
}  // namespace localemix
