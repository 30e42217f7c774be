#pragma once

#include <map>

#include "checker/player_history.h"
#include "checker/run_setup.h"

namespace localemix {

// Runs the online checks on the channel frames of one listener, checked or not, and collects the
// history of each of its speakers.
class ChannelCheck {
 public:
  // The references outlive this object.
  ChannelCheck(const RunSetup& setup, const TracePlayer& listener, ViolationLog& log)
      : setup_(setup), listener_(listener), log_(log) {}

  void AddFrame(const SentChannelFrame& frame);
  void AddFrame(const PlayedChannelFrame& frame);
  // Moves the pairs to `history`.
  void FinishChecks(PlayerHistory& history);

 private:
  // Returns null if the listener may get the frame.
  const char* FindLeakClause(const SentChannelFrame& frame) const;
  void CheckVoiceCount();

  const RunSetup& setup_;
  const TracePlayer& listener_;
  ViolationLog& log_;
  std::map<PlayerId, PairHistory> pairs_;
};

}  // namespace localemix
