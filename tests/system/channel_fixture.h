#pragma once

#include "tests/system/cluster_fixture.h"

namespace localemix {

// A speaker and a listener of one channel, 5 km apart, who are mixed in the two outer sites.
class SquadTest : public ClusterTest {
 protected:
  static constexpr ChannelId kSquadId{7};
  static constexpr ChannelId kStageId{8};
  static constexpr ChannelMembership kSquad{kSquadId, /*may_speak=*/true};

  SquadTest() { WaitUntilSettled(); }

  // Out of everybody's range.
  TestPlayer& AddMember(int site, const ChannelMemberships& channels = {kSquad}) {
    TestPlayer& player =
        AddPlayer({.site = site,
                   .position = {5000.0F * static_cast<float>(++member_count_), 0, 0},
                   .channels = channels});
    std::vector<ChannelId> channel_ids;
    for (const ChannelMembership& membership : channels)
      channel_ids.push_back(membership.channel_id);
    AddressChannels(player, channel_ids);
    return player;
  }

  static void AddressChannels(TestPlayer& player, const std::vector<ChannelId>& channel_ids,
                              bool is_proximity = false) {
    EXPECT_TRUE(player.GetClient().SetVoiceTargets(is_proximity, channel_ids));
  }

  static size_t CountPlayedFrames(TestPlayer& listener, const TestPlayer& speaker) {
    return listener.channel_frames[speaker.GetId()].size();
  }
  static size_t CountAbsentFrames(TestPlayer& listener, const TestPlayer& speaker) {
    return speaker.capture_times.size() - CountPlayedFrames(listener, speaker);
  }
  // Those of the absent frames that no notice with `reason` covers, or with none, no notice at all.
  size_t CountUnreportedFrames(TestPlayer& listener, const TestPlayer& speaker,
                               std::optional<ChannelNoticeReason> reason = {}) const {
    const std::vector<HeardChannelFrame>& played = listener.channel_frames[speaker.GetId()];
    return std::ranges::count_if(speaker.capture_times, [&](const auto& entry) {
      const TimePoint time = listener.GetTime() - (network_.GetElapsedTime() - entry.second);
      return std::ranges::count(played, entry.first, &HeardChannelFrame::sequence) == 0 &&
             std::ranges::none_of(listener.channel_notices, [&](const ChannelNotice& notice) {
               return notice.start <= time && time <= notice.end &&
                      notice.reason == reason.value_or(notice.reason);
             });
    });
  }
  void WaitForNotices() { RunFor(kEvidenceTimeout); }

  int member_count_ = 0;
  TestPlayer& speaker_ = AddMember(0);
  TestPlayer& listener_ = AddMember(2);
};

}  // namespace localemix
