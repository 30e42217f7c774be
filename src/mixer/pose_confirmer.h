#pragma once

#include <map>

#include "mixer/mixer_context.h"

namespace localemix {

// Tells distant mixers, during and after a talk spurt, that a speaker has not teleported. They mix
// a stale pose only while these confirmations arrive, so a stall on the route fails closed.
class PoseConfirmer {
 public:
  explicit PoseConfirmer(MixerContext& context) : context_(context) {}

  // Call for each published frame, which counts as a confirmation. Returns its `confirmed_sites`.
  SiteMask AddFrame(TimePoint arrival, const Attachment& attachment, SiteMask destinations);
  void RemoveSpeaker(const Attachment& attachment) { speakers_.erase(attachment.index); }
  // Publishes the due confirmations.
  void SendConfirmations();
  TimePoint GetNextSendTime() const { return next_send_time_; }

 private:
  struct ConfirmedSpeaker {
    const Attachment* attachment = nullptr;
    SiteMask sites = 0;
    TimePoint send_time{};
    TimePoint expiry_time{};
  };

  MixerContext& context_;
  std::map<uint32_t, ConfirmedSpeaker> speakers_;  // By Attachment::index.
  TimePoint next_send_time_ = kDistantFuture;
};

}  // namespace localemix
