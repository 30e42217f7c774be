#include <deque>
#include <mutex>

#include "client/client.h"
#include "tests/planted_faults/programs/planted_fault.h"

namespace localemix {
namespace {

// Passes on the output of a client that bots use.
class FaultyObserver : public ClientObserver {
 public:
  explicit FaultyObserver(ClientObserver& observer) : observer_(observer) {}

  void PlayMix(const ScheduledMix& mix) override {
    ScheduledMix played = mix;
    if (IsPlanted("plays_old_audio")) played.play_time += 700ms;
    observer_.PlayMix(played);
    if (mix.mix_sequence % 50 != 0) return;
    if (IsPlanted("plays_mix_twice")) {
      played.play_time += played.duration / 2;
      observer_.PlayMix(played);
    }
    if (IsPlanted("reports_false_loss"))
      observer_.OnNotice({NoticeReason::kIncomplete, mix.play_time - 500ms, mix.play_time});
  }

  void OnStateChange(ConnectionState state, DisconnectReason reason) override {
    observer_.OnStateChange(state, reason);
  }

  void OnNotice(const Notice& notice) override {
    const bool is_over_budget = notice.reason == NoticeReason::kOverBudget;
    if (!IsPlanted(is_over_budget ? "hides_delay" : "hides_loss")) observer_.OnNotice(notice);
  }

  void PlayChannelFrame(const ScheduledChannelFrame& frame) override {
    if (IsPlanted("hides_channel_loss") && frame.sequence % 50 == 0) return;
    observer_.PlayChannelFrame(frame);
  }

  void OnChannelNotice(const ChannelNotice& notice) override {
    if (!IsPlanted("hides_channel_loss")) observer_.OnChannelNotice(notice);
  }

 private:
  ClientObserver& observer_;
};

}  // namespace

LOCALEMIX_WRAP_AS(ConstructClient, Client::Client,
                  void(Client&, TimePoint, const ClientConfig&, DatagramSink&, ClientObserver&));
static_assert(std::is_constructible_v<Client, TimePoint, const ClientConfig&, DatagramSink&,
                                      ClientObserver&>);

void FaultyConstructClient(Client& client, TimePoint now, const ClientConfig& config,
                           DatagramSink& sink, ClientObserver& observer) {
  static std::mutex mutex;
  static std::deque<FaultyObserver> observers;
  const std::lock_guard lock(mutex);
  RealConstructClient(client, now, config, sink, observers.emplace_back(observer));
}

LOCALEMIX_WRAP(SendVoiceFrame, Client::SendVoiceFrame);

int FaultySendVoiceFrame(Client& client, TimePoint now, TimePoint capture_time, uint32_t sequence,
                         ByteView payload, float range) {
  if (IsPlanted("ignores_whispers")) range = kMaxVoiceRange;
  return RealSendVoiceFrame(client, now, capture_time, sequence, payload, range);
}

LOCALEMIX_WRAP(SetVoiceTargets, Client::SetVoiceTargets);

Result<> FaultySetVoiceTargets(Client& client, bool is_proximity,
                               std::span<const ChannelId> channel_ids) {
  return RealSetVoiceTargets(client, is_proximity || IsPlanted("mixes_channel_frames"),
                             channel_ids);
}

}  // namespace localemix
