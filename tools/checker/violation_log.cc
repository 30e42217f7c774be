#include "checker/violation_log.h"

#include <algorithm>

namespace localemix {

void ViolationLog::MergeFrom(const ViolationLog& other) {
  for (const ViolationEntry& source : other.entries_) {
    ViolationEntry& entry = CountOccurrence({source.violation, source.clause, source.count});
    for (const std::string& example : source.examples) {
      if (entry.examples.size() < kMaxExamples) entry.examples.push_back(example);
    }
  }
}

ViolationEntry& ViolationLog::CountOccurrence(const Occurrence& occurrence) {
  auto entry = std::ranges::find_if(entries_, [&](const ViolationEntry& candidate) {
    return candidate.violation == occurrence.violation && candidate.clause == occurrence.clause;
  });
  if (entry == entries_.end()) {
    entry = entries_.insert(entry, {occurrence.violation, std::string(occurrence.clause)});
  }
  entry->count += occurrence.count;
  return *entry;
}

}  // namespace localemix
