#pragma once

#include "tests/system/cluster_fixture.h"

namespace localemix {

// A conversation whose listener's notices are compared with the frames that it lacks.
class NoticeTest : public ConversationTest {
 protected:
  NoticeTest() { listener_.notices.clear(); }

  // Of the frames that `speaker` has spoken and the listener has not heard, those that no notice
  // covers.
  std::vector<uint32_t> ListUnreportedFrames(const TestPlayer& speaker) {
    std::map<uint32_t, Duration> missed = speaker.capture_times;
    for (const HeardFrame& frame : listener_.heard[speaker.GetId()]) missed.erase(frame.sequence);
    std::vector<uint32_t> sequences;
    for (const auto& [sequence, elapsed_time] : missed) {
      const TimePoint time = listener_.GetTime() - network_.GetElapsedTime() + elapsed_time;
      const auto covers_frame = [&](const Notice& notice) {
        return notice.reason == NoticeReason::kIncomplete && notice.start <= time &&
               time <= notice.end;
      };
      if (std::ranges::none_of(listener_.notices, covers_frame)) sequences.push_back(sequence);
    }
    return sequences;
  }
  std::vector<uint32_t> ListUnreportedFrames() { return ListUnreportedFrames(speaker_); }

  void DropPackets(Address source, Address destination) {
    link_override_ = [=](const Address& from, const Address& to, LinkConditions& link) {
      if (from == source && to == destination) link.loss_probability = 1;
    };
  }

  void CutOffPlayer(const TestPlayer& player) {
    link_override_ = [&](const Address& from, const Address& to, LinkConditions& link) {
      if (from == player.GetAddress() || to == player.GetAddress()) link.loss_probability = 1;
    };
  }
};

}  // namespace localemix
