#include "channels/channel_router.h"

#include <algorithm>

namespace localemix {
namespace {

constexpr Duration kChannelStatusInterval = 250ms;
constexpr uint64_t kStatusesPerWatermark = 2;
// Merges the changes of a burst of joins.
constexpr Duration kMinRosterInterval = 20ms;

}  // namespace

ChannelRouter::ChannelRouter(NodeId node_id, PeerNetwork& network, Router& router)
    : network_(network),
      router_(router),
      peers_(node_id, network, *this),
      directory_(peers_, *this),
      inbox_(std::bind_front(&Router::FindBlockList, &router)) {
  network.SetHandler(
      PeerChannel::kChannelVoice,
      [this](TimePoint arrival, NodeId, ByteView message) { ReceiveVoice(arrival, message); });
}

ChannelRouter::~ChannelRouter() { network_.SetHandler(PeerChannel::kChannelVoice, nullptr); }

void ChannelRouter::SetMembers(std::span<const Member> members) {
  peers_.SetMembers(members);
  status_time_ = kDistantPast;
}

void ChannelRouter::HandleRequest(TimePoint now, const ChannelRequest& request) {
  now_ = now;
  std::visit([&](const auto& body) { this->ApplyRequest(now, body); }, request);
}

TimePoint ChannelRouter::Poll(TimePoint now) {
  now_ = now;
  const bool is_status_due = now >= status_time_;
  if (is_status_due) {
    status_time_ = now + kChannelStatusInterval;
    // It comes first, so that a stall of this mixer is reported before any source is dropped.
    directory_.CheckEvidence(now, inbox_.GetGaps());
    if (peers_.UpdateStatus(now)) {
      directory_.SelectAllHomes(now);
      home_.ReviewAllChannels();
    }
    inbox_.FinishInterval(now);
    while (!recent_runs_.empty() && recent_runs_.front().first < now - kChannelHistoryDuration)
      recent_runs_.pop_front();
  }
  peers_.SendRecords(now);
  if (home_.HasChanges() && (now >= roster_time_ || is_status_due)) {
    roster_time_ = now + kMinRosterInterval;
    home_.QueueChangedRosters();
  }
  if (is_status_due && ++status_count_ % kStatusesPerWatermark == 0) {
    home_.RequestWatermarks();
    directory_.RequestWatermarks();
    peers_.SendWatermarks(now);
  }
  peers_.SendRecords(now);
  // The mixer's own status updates poll often enough for the rest.
  return home_.HasChanges() ? roster_time_ : kDistantFuture;
}

ChannelCounters ChannelRouter::GetCounters() const {
  return {counters_.sent_frames, peers_.GetSentRecordCount(),
          counters_.malformed_messages + peers_.GetMalformedCount()};
}

void ChannelRouter::ApplyRequest(TimePoint now, const PublishedVoice& published) {
  const auto& [voice, destinations] = published;
  const auto is_destination = [&](NodeId mixer) {
    return (peers_.GetSiteMask(mixer) & published.destinations) != 0;
  };
  std::array<uint8_t, kMaxPeerMessageSize> buffer;
  const ByteView message = SerializeTo(voice, buffer).value();
  for (const NodeId mixer : FindSubscribers(voice.channel_ids)) {
    if (destinations != kAllSites && !is_destination(mixer)) continue;
    if (voice.speaker.blocked)
      router_.SendBlockList(now, voice.speaker.player_id, voice.speaker.blocked, mixer);
    network_.SendMessage(mixer, PeerChannel::kChannelVoice, message);
    ++counters_.sent_frames;
  }
  if (IsSubscribed(voice.channel_ids)) inbox_.AddVoice(now, voice);
}

void ChannelRouter::ApplyRequest(TimePoint now, const ChannelRun& run) {
  for (const NodeId mixer : FindSubscribers(run.channel_ids)) SendRun(mixer, run);
  recent_runs_.emplace_back(now, run);
  // Also for a listener who is about to be handed over to this mixer.
  inbox_.AddRun(now, run);
}

void ChannelRouter::ReceiveVoice(TimePoint arrival, ByteView message) {
  ChannelVoice voice;
  if (!Deserialize(message, voice)) {
    ++counters_.malformed_messages;
    return;
  }
  if (!IsSubscribed(voice.channel_ids)) return;
  const PeerPacketInfo& packet = network_.GetCurrentPacket();
  const TimePoint capture_time = voice.GetCaptureTime() - packet.clock_offset;
  voice.unqueued_arrival =
      std::min(arrival, voice.unqueued_arrival - packet.clock_offset + packet.route_delay);
  voice.age = voice.unqueued_arrival - capture_time;
  inbox_.AddVoice(arrival, std::move(voice));
}

void ChannelRouter::ReceiveRecord(TimePoint now, NodeId sender, Duration clock_offset,
                                  ChannelRecord& record) {
  now_ = std::max(now_, now);
  if (const auto* registration = std::get_if<ChannelRegistration>(&record)) {
    home_.ApplyRegistration(sender, *registration);
  } else if (auto* roster = std::get_if<ChannelRoster>(&record)) {
    directory_.ApplyRoster(now, sender, std::move(*roster));
  } else if (auto* run = std::get_if<ChannelRun>(&record)) {
    run->frames.captures.start -= clock_offset;
    run->frames.captures.end -= clock_offset;
    inbox_.AddRun(now, std::move(*run));
  }
}

void ChannelRouter::ResetPeer(TimePoint now, NodeId peer) {
  home_.EraseMixer(peer);
  directory_.ResetHome(now, peer);
}

bool ChannelRouter::IsSubscribed(const ChannelIds& channel_ids) const {
  return std::ranges::any_of(channel_ids,
                             [&](ChannelId id) { return directory_.IsSubscribed(id); });
}

std::span<const NodeId> ChannelRouter::FindSubscribers(const ChannelIds& channel_ids) {
  subscribers_.clear();
  for (const ChannelId channel_id : channel_ids)
    directory_.AppendSubscribers(channel_id, subscribers_);
  std::erase(subscribers_, peers_.GetLocalId());
  return subscribers_;
}

void ChannelRouter::SendRun(NodeId subscriber, const ChannelRun& run) {
  if (run.speaker.blocked)
    router_.SendBlockList(now_, run.speaker.player_id, run.speaker.blocked, subscriber);
  peers_.QueueRecord(subscriber, run);
}

void ChannelRouter::HandleNewSubscriber(ChannelId channel_id, NodeId subscriber) {
  if (subscriber == peers_.GetLocalId()) return;
  for (const auto& [time, run] : recent_runs_) {
    if (std::ranges::count(run.channel_ids, channel_id) > 0) SendRun(subscriber, run);
  }
}

}  // namespace localemix
