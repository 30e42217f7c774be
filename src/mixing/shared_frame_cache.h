#pragma once

namespace localemix {

// Decoded frames that the engines of one mixer share. Thread-safe.
class SharedFrameCache {
 public:
  SharedFrameCache() = default;
  SharedFrameCache(const SharedFrameCache&) = delete;
  SharedFrameCache& operator=(const SharedFrameCache&) = delete;
};

}  // namespace localemix
