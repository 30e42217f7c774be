#pragma once

#include "client/failover/spurt_routes.h"

namespace localemix {

// The links that the lease gives a role. Each may be null.
struct LinkRoles {
  MixerLink* holder = nullptr;
  MixerLink* standby = nullptr;
  MixerLink* predecessor = nullptr;
  MixerLink* successor = nullptr;  // Once the holder may release to it.
  uint32_t holder_token = 0;
  bool is_holder_suspect = false;
  bool is_searching = false;
};

// Chooses the links that carry each voice frame.
class VoiceRouter {
 public:
  VoiceRouter(const ClientSession& session, LinkPool& links) : session_(session), links_(links) {}

  VoiceTargets SelectTargets(TimePoint now, uint8_t spurt_index, const LinkRoles& roles,
                             const AttachmentPlan& plan);
  // Call before each LinkPool::ApplyRoles.
  void RequestRoles(TimePoint now) { spurt_routes_.RequestRoles(now); }
  // Of the last frame.
  TimePoint GetVoiceTime() const { return voice_time_; }

 private:
  const ClientSession& session_;
  LinkPool& links_;
  SpurtRoutes spurt_routes_{links_};
  TimePoint voice_time_ = kDistantPast;
};

}  // namespace localemix
