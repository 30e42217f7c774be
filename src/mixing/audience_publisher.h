#pragma once

#include "mixing/listener.h"
#include "mixing/mix_context.h"
#include "speakers/shard_runner.h"

namespace localemix {

// Keeps the shards' snapshot of one core's listeners up to date.
class AudiencePublisher {
 public:
  AudiencePublisher(const MixContext& context, ShardRunner& shards)
      : context_(context), shards_(shards) {}

  // Call after a change other than an ordinary movement.
  void Invalidate() { is_outdated_ = true; }
  // `is_selective` is as in Audience.
  void PublishIfDue(std::span<const std::unique_ptr<MixListener>> listeners, bool is_selective);

 private:
  const MixContext& context_;
  ShardRunner& shards_;
  TimePoint publish_time_ = kDistantPast;
  size_t member_count_ = 0;
  ShardMask active_cores_ = 0;
  bool is_selective_ = false;
  bool is_outdated_ = false;
};

}  // namespace localemix
