#include "placement/load_model.h"

#include <cmath>

#include "placement/bisection.h"
#include "placement/mixer_cost.h"

namespace localemix {
namespace {

// A thread with this many average listeners has kUtilizationAtCapacity.
constexpr uint32_t kListenersPerThread = 750;
// The control runs on one core at a time, and the peer traffic of this many listeners fills one.
constexpr uint32_t kMaxModeledCapacity = 12000;
// Times the speed of a slow host. It is lower than the default, so that a cheer fits too.
constexpr double kSlowHostListenersPerThread = 500;
// The threads of test hosts carried 750. The rest is for surges of joins and of speech.
constexpr uint32_t kDefaultListenersPerThread = 600;
// No measurement shows that the first core carries the peer traffic of more.
constexpr uint32_t kMaxDefaultCapacity = 6400;
// The measured share of a core that each player of a cheer takes at the lowest voice limit: on its
// own core as a listener, and on every core as a speaker. journal/crowd-blocks.md has the source.
// The second alone keeps the crowd capacity from growing with the threads.
constexpr double kCrowdListenerShare = 1.6e-3;
constexpr double kCrowdSpeakerShare = 1.25e-4;
constexpr double kMaxCrowdUtilization = 0.75;
// The control seals a packet, and any core makes the system call.
constexpr double kControlSendShare = 0.25;

// Packets or frames in each second, in each direction.
constexpr double kFrameRate = 1s / kFrameDuration;
constexpr double kKeepaliveRate = 19;  // Half of the links are quiet.
constexpr double kIdleAttachmentRate = 4;
// The rest is from simulations of 12 sites. Second uplinks make a mixer get some frames twice.
constexpr double kCopiesPerFrame = 1.5;
constexpr double kUplinksPerSpeaker = 2;
constexpr double kFramesPerPeerPacket = 3;
// The area that a listener subscribes to, divided by the area in which it has neighbours.
constexpr float kSubscribedAreaRatio = 1.4F;

constexpr float kUsualTalkShare = 0.1F;
constexpr float kCheerTalkShare = 0.7F;
// The share of players who join a cheer rises between these numbers of neighbours.
constexpr float kMinCrowdNeighborCount = 32;
constexpr float kFullCrowdNeighborCount = 128;
// Idle listeners added to each region, so that one voice does not double the load of a small one.
constexpr float kActivityDamping = 30;

// Where the decoding of a cheer nearly fills a mixer, its crowd would need all mixers of a site.
// One with a small share of the listeners gets a few instead, which may have to refuse far voices.
constexpr float kMaxMinorityShare = 0.1F;
constexpr float kMaxMinorityDecodeFill = 0.7F;

// The expected activity of one region.
struct Activity {
  float listener_count = 0;
  float speaker_count = 0;
  float pair_count = 0;
  float far_pair_count = 0;       // Those beyond each listener's kNearVoiceCount.
  float mix_count = 0;            // Listeners who hear a voice.
  float stream_count = 0;         // Pairs of a speaker and another site that needs its voice.
  float crowd_speaker_count = 0;  // Speakers whom several mixers of a site may need.

  // `crowd_talk_share` applies as far as the listener is in a crowd.
  void AddListener(float neighbor_count, float crowd_talk_share, float other_site_count) {
    const float density = std::clamp((neighbor_count - kMinCrowdNeighborCount) /
                                         (kFullCrowdNeighborCount - kMinCrowdNeighborCount),
                                     0.0F, 1.0F);
    const float talk_share = kUsualTalkShare + density * (crowd_talk_share - kUsualTalkShare);
    ++listener_count;
    speaker_count += talk_share;
    pair_count += talk_share * neighbor_count;
    far_pair_count += std::max(talk_share * neighbor_count - kNearVoiceCount, 0.0F);
    mix_count += 1 - std::exp(-talk_share * neighbor_count);
    stream_count += talk_share * std::min(neighbor_count, other_site_count);
    crowd_speaker_count += talk_share * density;
  }
};

// Mixes are 20 ms long here. A mixer shortens them only while it has time to spare.
MixerWork PredictListenerWork(const Activity& activity) {
  const double mix_share = activity.mix_count / activity.listener_count;
  return {.received_client_packets =
              kKeepaliveRate * (1 - activity.speaker_count / activity.listener_count),
          .sent_packets = std::lerp(kKeepaliveRate, kFrameRate, mix_share),
          .mixes = kFrameRate * mix_share,
          .encoded_frames = kFrameRate * mix_share,
          .near_pair_frames = kFrameRate * (activity.pair_count - activity.far_pair_count) /
                              activity.listener_count,
          .far_pair_frames = kFrameRate * activity.far_pair_count / activity.listener_count};
}

// The control's part of an attachment's work.
MixerWork PredictForwardWork(const Activity& activity) {
  const double copy_rate = kFrameRate * kCopiesPerFrame * activity.stream_count /
                           (kUplinksPerSpeaker * activity.listener_count);
  return {.sent_packets = copy_rate / kFramesPerPeerPacket,
          .published_frames = kFrameRate * activity.speaker_count / activity.listener_count,
          .sent_frames = copy_rate};
}

MixerWork PredictAttachmentWork(const Activity& activity) {
  const double talk_share = activity.speaker_count / activity.listener_count;
  MixerWork work = PredictForwardWork(activity);
  work.received_client_packets = std::lerp(kIdleAttachmentRate, kFrameRate, talk_share);
  work.sent_packets += std::lerp(kIdleAttachmentRate, kKeepaliveRate, talk_share);
  return work;
}

// As a gateway of its site, a mixer passes on about one copy of each frame of a crowd.
MixerWork PredictReceiveWork(const Activity& activity) {
  const double received_rate = kFrameRate * kCopiesPerFrame * activity.speaker_count;
  const double sent_rate = kFrameRate * activity.crowd_speaker_count;
  return {.received_peer_packets = received_rate / kFramesPerPeerPacket,
          .sent_packets = sent_rate / kFramesPerPeerPacket,
          .received_frames = received_rate,
          .sent_frames = sent_rate};
}

MixerWork PredictDecodeWork(const Activity& activity) {
  MixerWork work = PredictReceiveWork(activity);
  work.decoded_frames = kFrameRate * activity.speaker_count;
  return work;
}

MixerWork PredictRelayWork(const Activity& activity) {
  const double packet_rate =
      kFrameRate * kCopiesPerFrame * activity.stream_count / kFramesPerPeerPacket;
  return {.received_peer_packets = packet_rate, .sent_packets = packet_rate};
}

RegionLoad::Terms EstimateTerms(const Activity& activity, float mixer_capacity) {
  const auto get_load = [](const MixerWork& work) {
    return static_cast<float>(EstimateMixerCost(work) / kUtilizationAtCapacity *
                              kListenersPerThread);
  };
  const auto get_control_load = [&](MixerWork work) {
    work.sent_packets *= kControlSendShare;
    return get_load(work) * mixer_capacity / kListenersPerThread;
  };
  return {
      get_load(PredictListenerWork(activity)),       get_load(PredictAttachmentWork(activity)),
      get_load(PredictDecodeWork(activity)),         get_load(PredictRelayWork(activity)),
      get_load(PredictReceiveWork(activity)),        get_control_load(PredictForwardWork(activity)),
      get_control_load(PredictReceiveWork(activity))};
}

// The capacities of an average mixer.
LiveMixer ComputeMeanMixer(const LiveCluster& cluster) {
  LiveMixer sum{.crowd_capacity = 0};
  float mixer_count = 0;
  for (const LiveSite& site : cluster.sites) {
    for (const LiveMixer& mixer : site.mixers) {
      sum.capacity += mixer.capacity;
      sum.crowd_capacity += mixer.crowd_capacity;
      ++mixer_count;
    }
  }
  return {.capacity = sum.capacity / mixer_count,
          .crowd_capacity = sum.crowd_capacity / mixer_count};
}

RegionLoad EstimateRegionLoad(const Region& region, std::span<const float> neighbor_counts,
                              size_t site_count, const LiveMixer& mixer) {
  if (region.population == 0) return {};
  const auto other_site_count = static_cast<float>(site_count - 1);
  Activity usual;
  Activity cheering;
  float hearing_count = 0;
  region.VisitListeners([&](size_t index, const ProblemListener& listener) {
    usual.AddListener(neighbor_counts[index], kUsualTalkShare, other_site_count);
    cheering.AddListener(neighbor_counts[index], kCheerTalkShare, other_site_count);
    hearing_count += listener.is_hearing_voice ? 1.0F : 0.0F;
  });
  const auto population = static_cast<float>(region.population);
  for (Activity* activity : {&usual, &cheering}) {
    activity->mix_count =
        std::max(activity->mix_count, hearing_count * population / (population + kActivityDamping));
  }
  // A higher capacity says that the cores are faster, not that there are more.
  const float mixer_capacity = std::min<float>(mixer.capacity, kMaxModeledCapacity);
  RegionLoad load{EstimateTerms(usual, mixer_capacity), EstimateTerms(cheering, mixer_capacity),
                  usual.pair_count / (kUsualTalkShare * population * population)};
  // The share of a crowd capacity that each listener of this region takes.
  const float crowd_fill =
      cheering.crowd_speaker_count / (kCheerTalkShare * population) / mixer.crowd_capacity;
  load.cheering.crowd_load = kMaxFill * mixer.capacity * crowd_fill * crowd_fill;
  return load;
}

void LimitCheerDecoding(float max_load, RegionLoad& load) {
  for (const auto term : {&RegionLoad::Terms::decode_load, &RegionLoad::Terms::receive_load})
    load.cheering.*term = std::max(std::min(load.cheering.*term, max_load), load.usual.*term);
}

}  // namespace

uint32_t GetModeledCapacity(size_t thread_count) {
  return std::min<uint32_t>(kListenersPerThread * thread_count, kMaxModeledCapacity);
}

uint32_t GetDefaultCapacity(size_t thread_count) {
  return std::min<uint32_t>(kDefaultListenersPerThread * thread_count, kMaxDefaultCapacity);
}

CapacityLimits ComputeCapacityLimits(uint32_t configured_capacity, size_t thread_count,
                                     double host_speed) {
  const auto threads = static_cast<double>(thread_count);
  double capacity = configured_capacity;
  double core_speed = std::max(capacity / GetDefaultCapacity(thread_count), 1.0);
  if (host_speed < 1) {
    capacity =
        std::min(capacity, std::max(kSlowHostListenersPerThread * threads * host_speed, 1.0));
    core_speed = host_speed;
  }
  const double crowd_capacity =
      core_speed * kMaxCrowdUtilization / (kCrowdListenerShare / threads + kCrowdSpeakerShare);
  return {static_cast<uint32_t>(capacity),
          static_cast<uint32_t>(std::min(std::max(crowd_capacity, 1.0), capacity))};
}

float LoadCurve::GetDecodeLoad(float listener_count) const {
  const float coverage = audible_share * listener_count;
  return std::max(-decode_load * std::expm1(-coverage),
                  -receive_load * std::expm1(-kSubscribedAreaRatio * coverage));
}

float LoadCurve::GetLoad(float listener_count) const {
  const float received_share = -std::expm1(-kSubscribedAreaRatio * audible_share * listener_count);
  return std::max({min_listener_load * listener_count,
                   listener_load * listener_count + GetDecodeLoad(listener_count),
                   control_listener_load * listener_count + control_receive_load * received_share,
                   crowd_load * listener_count * listener_count});
}

float LoadCurve::GetListenerCount(float load) const {
  return FindLargestValue(std::max(load, 0.0F) / std::max(listener_load, min_listener_load),
                          [&](float count) { return GetLoad(count) <= load; });
}

float RegionLoad::GetTerm(float Terms::*term, Headroom headroom) const {
  return std::lerp(usual.*term, cheering.*term, headroom.cheer_level);
}

LoadCurve RegionLoad::GetCurve(Headroom headroom, float attachments_per_listener) const {
  constexpr float kMinListenerLoad = 0.1F;
  return {GetTerm(&Terms::listener_load, headroom) +
              attachments_per_listener * GetTerm(&Terms::attachment_load, headroom),
          GetTerm(&Terms::decode_load, headroom), audible_share,
          std::lerp(kMinListenerLoad, 1.0F, headroom.join_level),
          GetTerm(&Terms::receive_load, headroom),
          attachments_per_listener * GetTerm(&Terms::control_attachment_load, headroom),
          // Every mixer of a crowd receives the whole cheer, however the crowd is split.
          usual.control_receive_load, GetTerm(&Terms::crowd_load, headroom)};
}

std::vector<RegionLoad> EstimateRegionLoads(const LiveCluster& cluster,
                                            std::span<const Region> regions,
                                            const NeighborGrid& neighbors, WorkerPool& workers) {
  const std::vector<float> neighbor_counts = neighbors.CountNeighbors(workers);
  const LiveMixer mixer = ComputeMeanMixer(cluster);
  std::vector<RegionLoad> loads(regions.size());
  workers.RunTasks(regions.size(), [&](size_t index, size_t) {
    loads[index] = EstimateRegionLoad(regions[index], neighbor_counts, cluster.sites.size(), mixer);
    if (static_cast<float>(regions[index].population) <
        kMaxMinorityShare * static_cast<float>(neighbor_counts.size()))
      LimitCheerDecoding(kMaxMinorityDecodeFill * mixer.capacity, loads[index]);
  });
  return loads;
}

}  // namespace localemix
