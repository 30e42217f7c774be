#include "checker/map_check.h"

#include <algorithm>
#include <set>

#include "checker/thresholds.h"

namespace localemix {
namespace {

// `increases` are the events that raised the highest epoch of the sample's mixer.
void CheckServedEpoch(const RunFacts& facts, const ServedEpoch& sample,
                      std::span<const EpochEvent> increases, ViolationLog& log) {
  using thresholds::kMaxMapLag;
  const auto newer = std::ranges::upper_bound(increases, sample.epoch, {}, &EpochEvent::epoch);
  const Interval recent{sample.time - 2 * kMaxMapLag, sample.time};
  if (newer == increases.end() || sample.time - newer->time <= kMaxMapLag ||
      facts.HasFaultDuring(recent)) {
    return;
  }
  log.AddViolation({Violation::kEpochRegression, "served_old_map"},
                   "mixer {} served the map of epoch {} at {}, but had seen epoch {} at {}",
                   sample.mixer_id, sample.epoch, sample.time, newer->epoch, newer->time);
}

// An epoch with two digests was committed twice, so its first contents are lost.
void CheckDigests(std::span<const EpochEvent> events, ViolationLog& log) {
  std::map<Epoch, const EpochEvent*> first_events;
  for (const EpochEvent& event : events) {
    if (!event.HasDigest()) continue;
    const EpochEvent& first = *first_events.try_emplace(event.epoch, &event).first->second;
    if (first.digest == event.digest) continue;
    log.AddViolation({Violation::kLostChange, "conflicting_digest"},
                     "epoch {} has digest {:x} on node {} at {}, and {:x} on node {} at {}",
                     event.epoch, first.digest, first.node_id, first.time, event.digest,
                     event.node_id, event.time);
  }
}

void CheckAcknowledgedEpochs(std::span<const EpochEvent> events, ViolationLog& log) {
  const auto final_read = std::ranges::find(events, EpochEvidenceKind::kFinal, &EpochEvent::kind);
  const Epoch final_epoch = final_read == events.end() ? Epoch{} : final_read->epoch;
  for (const EpochEvent& event : std::span(events.begin(), final_read)) {
    if (event.kind != EpochEvidenceKind::kAcknowledged || event.epoch <= final_epoch) continue;
    log.AddViolation({Violation::kLostChange, "missing_epoch"},
                     "epoch {} was acknowledged at {}, but the final read has epoch {}",
                     event.epoch, event.time, final_epoch);
  }
}

// A key ends with the value of its last acknowledged write, or of a later unacknowledged one.
void CheckFinalValues(const RunEvidence& evidence, ViolationLog& log) {
  std::set<std::string_view> judged_keys;
  for (auto change = evidence.map_changes.rbegin(); change != evidence.map_changes.rend();
       ++change) {
    const auto entry = evidence.final_values.find(change->key);
    const std::string final_value = entry == evidence.final_values.end() ? "" : entry->second;
    const bool is_present = final_value == change->value;
    if (!is_present && !change->is_acknowledged) continue;
    if (judged_keys.insert(change->key).second && !is_present) {
      log.AddViolation({Violation::kLostChange, "missing_value"},
                       "{} = \"{}\" was acknowledged at {}, but the final read has \"{}\"",
                       change->key, change->value, change->time, final_value);
    }
  }
}

}  // namespace

uint64_t CheckEpochOrder(const RunFacts& facts, std::span<const EpochEvent> events,
                         std::span<const ServedEpoch> served_epochs, ViolationLog& log) {
  uint64_t indeterminate_count = 0;
  std::map<NodeId, std::vector<EpochEvent>> increases_by_node;
  for (const EpochEvent& event : events) {
    std::vector<EpochEvent>& increases = increases_by_node[event.node_id];
    if (increases.empty() || event.epoch > increases.back().epoch) increases.push_back(event);
    const auto newer = std::ranges::upper_bound(increases, event.epoch, {}, &EpochEvent::epoch);
    if (event.kind != EpochEvidenceKind::kActed || newer == increases.end()) continue;
    if (event.time - newer->time < facts.GetEvidence().clock_error) {
      ++indeterminate_count;
      continue;
    }
    log.AddViolation({Violation::kEpochRegression, "acted_on_old_epoch"},
                     "node {} acted on epoch {} at {}, but had seen epoch {} at {}", event.node_id,
                     event.epoch, event.time, newer->epoch, newer->time);
  }
  for (const ServedEpoch& sample : served_epochs)
    CheckServedEpoch(facts, sample, increases_by_node[sample.mixer_id], log);
  return indeterminate_count;
}

void CheckDurability(const RunEvidence& evidence, std::span<const EpochEvent> events,
                     ViolationLog& log) {
  CheckDigests(events, log);
  CheckAcknowledgedEpochs(events, log);
  CheckFinalValues(evidence, log);
}

}  // namespace localemix
