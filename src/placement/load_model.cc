#include "placement/load_model.h"

#include <cmath>

#include "placement/bisection.h"
#include "placement/mixer_cost.h"

namespace localemix {
namespace {

constexpr uint32_t kListenersPerThread = 200;
// The thread of the state machine limits a large mixer. This is what an average listener of a
// single site costs it in each second.
constexpr MixerCost kAverageListenerCost{.serial = 220e-6, .tasks = 500e-6};
// From this number on, the capacity says how fast the threads are, not how many there are.
constexpr size_t kMaxInferredThreadCount = 16;

// Packets or frames in each second, in each direction.
constexpr double kFrameRate = 1s / kFrameDuration;
constexpr double kKeepaliveRate = 25;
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

// The expected activity of one region.
struct Activity {
  float listener_count = 0;
  float speaker_count = 0;
  float pair_count = 0;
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
          .pair_frames = kFrameRate * activity.pair_count / activity.listener_count};
}

MixerWork PredictAttachmentWork(const Activity& activity) {
  const double talk_share = activity.speaker_count / activity.listener_count;
  const double copy_rate = kFrameRate * kCopiesPerFrame * activity.stream_count /
                           (kUplinksPerSpeaker * activity.listener_count);
  return {.received_client_packets = std::lerp(kIdleAttachmentRate, kFrameRate, talk_share),
          .sent_packets = std::lerp(kIdleAttachmentRate, kKeepaliveRate, talk_share) +
                          copy_rate / kFramesPerPeerPacket,
          .published_frames = kFrameRate * talk_share,
          .sent_frames = copy_rate};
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

// Each term counts on whichever it fills more: the state machine's thread or all threads. Their sum
// is therefore an upper bound on both.
RegionLoad::Terms EstimateTerms(const Activity& activity, size_t thread_count) {
  const auto get_load = [&](const MixerWork& work) {
    return static_cast<float>(EstimateMixerCost(work).GetBusyTime(thread_count) /
                              kUtilizationAtCapacity * GetDefaultCapacity(thread_count));
  };
  return {get_load(PredictListenerWork(activity)), get_load(PredictAttachmentWork(activity)),
          get_load(PredictDecodeWork(activity)), get_load(PredictRelayWork(activity)),
          get_load(PredictReceiveWork(activity))};
}

// The thread count whose default capacity is nearest to the mean capacity of the mixers.
size_t InferThreadCount(const LiveCluster& cluster) {
  float capacity = 0;
  size_t mixer_count = 0;
  for (const LiveSite& site : cluster.sites) {
    capacity += site.capacity;
    mixer_count += site.mixers.size();
  }
  const float thread_count = capacity / static_cast<float>(mixer_count * kListenersPerThread);
  return std::clamp<size_t>(std::lround(thread_count), 1, kMaxInferredThreadCount);
}

RegionLoad EstimateRegionLoad(const Region& region, std::span<const float> neighbor_counts,
                              size_t site_count, size_t thread_count) {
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
  return {EstimateTerms(usual, thread_count), EstimateTerms(cheering, thread_count),
          usual.pair_count / (kUsualTalkShare * population * population)};
}

}  // namespace

uint32_t GetDefaultCapacity(size_t thread_count) {
  return std::min<uint32_t>(kListenersPerThread * thread_count,
                            static_cast<uint32_t>(kUtilizationAtCapacity /
                                                  kAverageListenerCost.GetBusyTime(thread_count)));
}

float LoadCurve::GetDecodeLoad(float listener_count) const {
  const float coverage = audible_share * listener_count;
  return std::max(-decode_load * std::expm1(-coverage),
                  -receive_load * std::expm1(-kSubscribedAreaRatio * coverage));
}

float LoadCurve::GetLoad(float listener_count) const {
  return std::max(min_listener_load * listener_count,
                  listener_load * listener_count + GetDecodeLoad(listener_count));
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
          GetTerm(&Terms::receive_load, headroom)};
}

std::vector<RegionLoad> EstimateRegionLoads(const LiveCluster& cluster,
                                            std::span<const Region> regions,
                                            const NeighborGrid& neighbors, WorkerPool& workers) {
  const std::vector<float> neighbor_counts = neighbors.CountNeighbors(workers);
  const size_t thread_count = InferThreadCount(cluster);
  std::vector<RegionLoad> loads(regions.size());
  workers.RunTasks(regions.size(), [&](size_t index, size_t) {
    loads[index] =
        EstimateRegionLoad(regions[index], neighbor_counts, cluster.sites.size(), thread_count);
  });
  return loads;
}

}  // namespace localemix
