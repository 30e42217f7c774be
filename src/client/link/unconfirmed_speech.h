#pragma once

#include "client/outages/outage_log.h"

namespace localemix {

// Finds the speech of an outage that is too short for a reconnection, and that the lease holder
// cannot report: it knows only one signed state, and the last talk spurt.
class UnconfirmedSpeech {
 public:
  // `entry` describes the capture of a frame that is sent at `now`.
  void AddFrame(TimePoint now, OutageLog::Entry entry, bool starts_spurt);
  void ObserveUpdate(TimePoint now) { update_time_ = now; }
  // The lease holder has received the packet that was sent at `echo`. Returns what is to be
  // reported. The echoes also pause at a handover, which loses nothing.
  std::vector<OutageLog::Entry> ObserveEcho(TimePoint echo, bool follows_handover);

 private:
  struct Frame {
    TimePoint send_time{};
    OutageLog::Entry entry;
    bool starts_spurt = false;
  };

  std::vector<Frame> frames_;  // Sent after `echo_`, oldest first.
  TimePoint echo_ = kDistantPast;
  TimePoint update_time_ = kDistantPast;
};

}  // namespace localemix
