#pragma once

#include <algorithm>
#include <utility>

#include "mixing/slot_budget.h"
#include "protocol/attachment_packets.h"

namespace localemix {

// How far a core has read its socket. A teleport may wait among the unread datagrams, so this
// decides how long the positions that the mixer knows stay valid.
class ReadProgress {
 public:
  void RecordArrival(TimePoint arrival) {
    read_time_ = std::max(read_time_, arrival);
    last_arrival_ = arrival;
  }

  // Call in each poll, after its datagrams have been read.
  void FinishReading(TimePoint now) {
    const TimePoint previous_poll_time = std::exchange(poll_time_, now);
    if (last_arrival_) return AddWait(now, now - *std::exchange(last_arrival_, std::nullopt));
    if (now >= wait_time_ + kMaxPositionAge) AddWait(now, 0us);
    // Sockets without a datagram were empty at some time after the previous poll.
    if (behind_since_ == kDistantFuture) read_time_ = std::max(read_time_, previous_poll_time);
  }

  // The wait of datagrams in a standing queue. It is 0 normally, and after a stall.
  Duration GetQueueDelay() const { return std::max(queue_delay_, peer_queue_delay_); }
  Duration GetOwnQueueDelay() const { return queue_delay_; }
  // While the mixer is behind, datagrams from this time on may be unread.
  TimePoint GetUnreadTime() const {
    return behind_since_ == kDistantFuture ? poll_time_ : read_time_;
  }

  // Every datagram that arrived earlier has been read. kDistantPast while there is a standing
  // queue.
  TimePoint GetValidReadTime() const { return queue_delay_ > 0us ? kDistantPast : read_time_; }
  // The packets of other mixers pass through the first core's socket and the control, which have
  // made no progress for `stall`. A long one makes the listeners of this core fail over too.
  void SetPeerProgress(TimePoint read_time, Duration queue_delay, Duration stall) {
    peer_read_time_ = read_time;
    peer_stall_ = stall;
    peer_queue_delay_ = IsControlStalled() ? stall : queue_delay;
  }
  bool IsControlStalled() const { return peer_stall_ > kMaxPositionAge; }
  // A join's eviction delay covers a shorter stall, with the time that it leaves for
  // retransmission.
  bool MayHaveUnreadEviction() const { return peer_stall_ > kMaxPositionAge * 3 / 2; }

  // The time by which a mix must leave, if its oldest position is from `position_time`. A position
  // from far away is old when it arrives. It stays valid only while no newer one can be unread.
  TimePoint GetMixDeadline(TimePoint position_time) const {
    return std::max(position_time + kMaxPositionAge, std::min(GetValidReadTime(), peer_read_time_) +
                                                         kFrameDuration + kMaxLosslessStall);
  }

 private:
  // A queue stands once no poll has emptied it for longer than a stall may last.
  void AddWait(TimePoint now, Duration wait) {
    behind_since_ = wait > kMinStandingQueueDelay ? std::min(behind_since_, now) : kDistantFuture;
    queue_delay_ = now - behind_since_ >= kMaxLosslessStall ? wait : 0us;
    wait_time_ = now;
  }

  TimePoint read_time_ = kDistantPast;  // Every datagram that arrived earlier has been read.
  TimePoint peer_read_time_ = kDistantFuture;
  TimePoint poll_time_ = kDistantPast;
  std::optional<TimePoint> last_arrival_;  // Of the datagrams read since `poll_time_`.
  TimePoint wait_time_ = kDistantPast;     // Of the last AddWait.
  TimePoint behind_since_ = kDistantFuture;
  Duration queue_delay_{};
  Duration peer_queue_delay_{};
  Duration peer_stall_{};
};

}  // namespace localemix
