#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "checker/evidence.h"
#include "workload/geography.h"
#include "workload/speech_clips.h"
#include "workload/trace.h"

namespace localemix {

// The ground truth of a run, known before it starts and equal on every load host. Shards share it.
struct RunSetup {
  const Trace* trace = nullptr;
  const LatencyMatrix* matrix = nullptr;  // Has the city of every player and site.
  std::vector<std::string> site_cities;   // Indexed by SiteId.
  std::map<NodeId, SiteId> mixer_sites;
  Duration end_time{};
  std::vector<PlayerId> checked_listeners;  // Ordered. See SelectCheckedListeners.
  std::optional<Codec> codec;               // Absent if the evidence has no payloads.
  const SpeechClips* speech = nullptr;      // For Codec::kOpus.
  WorldSettings world;
  std::map<PlayerId, InstanceId> instances;  // A player without an entry is in 0.
  // By (listener, speaker), each ordered by time. A pair is audible until its first change.
  std::map<std::pair<PlayerId, PlayerId>, std::vector<AudibilityChange>> audibility_changes;
  uint32_t mixer_capacity = UINT32_MAX;  // The configured listener limit of each mixer.
  bool uses_faster_relays = false;       // Otherwise a relay only replaces a link that is cut.

  // Call in time order for each pair.
  void AddAudibilityChange(const AudibilityChange& change) {
    audibility_changes[{change.listener_id, change.speaker_id}].push_back(change);
  }

  std::span<const AudibilityChange> GetAudibilityChanges(PlayerId listener_id,
                                                         PlayerId speaker_id) const {
    const auto found = audibility_changes.find({listener_id, speaker_id});
    if (found == audibility_changes.end()) return {};
    return found->second;
  }

  // Whether the listener may hear the speaker at any distance and time.
  bool CanHear(PlayerId listener_id, PlayerId speaker_id) const {
    return listener_id != speaker_id && GetInstance(listener_id) == GetInstance(speaker_id);
  }

  InstanceId GetInstance(PlayerId id) const {
    const auto found = instances.find(id);
    return found == instances.end() ? InstanceId{} : found->second;
  }

  bool IsChecked(PlayerId id) const {
    return std::binary_search(checked_listeners.begin(), checked_listeners.end(), id);
  }
};

}  // namespace localemix
