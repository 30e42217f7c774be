#pragma once

#include <fmt/core.h>

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

namespace localemix {

enum class Violation : uint8_t {
  kDuplicateEmitter,
  kGapOver2s,
  kOutOfRange,
  kUnexplainedOmission,
  kPairGap,
  kExcessLoss,
  kDisclosedSpeaker,
  kWrongSamples,
  kOutOfOrder,
  kUnreportedPair,
  kUnjustifiedNotice,
  kEpochRegression,
  kLostChange,
  kChannelLeak,
  kChannelOmission,
  kMaxValue = kChannelOmission,
};

// The report's keys, indexed by Violation.
inline constexpr std::array kViolationNames = {
    "duplicate_emitter", "gap_over_2s",     "out_of_range",       "unexplained_omission",
    "pair_gap",          "excess_loss",     "disclosed_speaker",  "wrong_samples",
    "out_of_order",      "unreported_pair", "unjustified_notice", "epoch_regression",
    "lost_change",       "channel_leak",    "channel_omission"};

// The occurrences of one clause of one violation.
struct ViolationEntry {
  Violation violation{};
  std::string clause;
  uint64_t count = 0;
  std::vector<std::string> examples;
  LOCALEMIX_FIELDS(violation, clause, count, examples)
};

class ViolationLog {
 public:
  struct Occurrence {
    Violation violation{};
    std::string_view clause;
    uint64_t count = 1;
  };

  // Formats an example only for the first few calls of each clause. IDs are printed as integers,
  // and times as milliseconds.
  template <typename... Arguments>
  void AddViolation(const Occurrence& occurrence, std::string_view format,
                    const Arguments&... arguments) {
    ViolationEntry& entry = CountOccurrence(occurrence);
    if (entry.examples.size() == kMaxExamples) return;
    entry.examples.push_back(fmt::format(fmt::runtime(format), ToPrintable(arguments)...));
  }

  void MergeFrom(const ViolationLog& other);
  const std::vector<ViolationEntry>& GetEntries() const { return entries_; }

  LOCALEMIX_FIELDS(entries_)

 private:
  static constexpr size_t kMaxExamples = 8;

  template <typename T>
  static auto ToPrintable(const T& value) {
    if constexpr (std::is_enum_v<T>) {
      return ToInteger(value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      return fmt::format("{:.3f} ms", ToMilliseconds(value));
    } else {
      return value;
    }
  }

  ViolationEntry& CountOccurrence(const Occurrence& occurrence);

  std::vector<ViolationEntry> entries_;
};

}  // namespace localemix
