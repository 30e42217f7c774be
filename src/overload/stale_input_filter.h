#pragma once

#include "protocol/media.h"

namespace localemix {

// Empties a socket's queue of client packets, unread, once they are too old to be of use. A mixer
// at 80% load would otherwise need four times the length of a stall to work them off. Their clients
// have sent newer ones, and repeat whatever is reliable. Not thread-safe.
class StaleInputFilter {
 public:
  // Call in the order of arrival. `wait` is the packet's time in the socket.
  [[nodiscard]] bool DropsPacket(Duration wait) {
    return is_dropping_ = wait > (is_dropping_ ? kMaxPositionAge / 2 : kMaxFrameWait);
  }

 private:
  bool is_dropping_ = false;
};

}  // namespace localemix
