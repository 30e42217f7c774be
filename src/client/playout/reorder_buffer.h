#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "protocol/clock_sync.h"
#include "protocol/completeness.h"
#include "protocol/media.h"

namespace localemix {

// A mix or keepalive as the client received it.
struct ReceivedEmission {
  NodeId mixer_id{};
  uint32_t fencing_token = 0;
  uint32_t mix_sequence = 0;
  TimePoint mixer_start{};  // The mix's start time on the mixer's clock.
  TimePoint local_start{};  // The same on the client's clock.
  std::optional<Mix> mix;
  TimeInterval send_time;  // Contains the packet's stamp, on the client's clock.
  CompletenessReport completeness;
  TimePoint play_deadline = kDistantFuture;  // When a frame of the mix has waited kMaxFrameWait.
};

// Puts emissions into (fencing token, mix sequence) order. One that follows a gap waits for the
// missing ones until its deadline.
class ReorderBuffer {
 public:
  using Output = std::function<void(TimePoint now, const ReceivedEmission& emission)>;

  explicit ReorderBuffer(Output output) : output_(std::move(output)) {}

  // Returns false if a later emission has been output already.
  bool InsertEmission(TimePoint now, const ReceivedEmission& emission, TimePoint deadline);
  // No emission under `token` has a sequence of `end_sequence` or more.
  void EndToken(uint32_t token, uint32_t end_sequence);
  // Stops waiting for emissions under the tokens below `token`.
  void SkipToToken(TimePoint now, uint32_t token);
  // Outputs what is due, and returns the next deadline.
  TimePoint Poll(TimePoint now);

  // The token of the next emission in order.
  uint32_t GetToken() const { return next_.token; }
  // Whether an emission may be missing before the one that was output last.
  bool HasSkippedEmissions() const { return has_skipped_emissions_; }
  // A stall can hold an emission that its successors have just overtaken. So a gap outlasts their
  // deadlines, by at most JitterConfig::max_depth, until their start times cover `span`.
  void SetReorderSpan(Duration span) { reorder_span_ = span; }

 private:
  struct Position {
    uint32_t token = 0;
    uint32_t sequence = 0;

    bool operator==(const Position&) const = default;
    bool operator<(const Position& other) const {
      return token != other.token ? token < other.token
                                  : SubtractSequences(sequence, other.sequence) < 0;
    }
  };
  struct HeldEmission {
    Position position;
    TimePoint deadline{};
    ReceivedEmission emission;
    Bytes payload;
  };

  bool IsNext(const Position& position) const;
  void OutputEmission(TimePoint now, const ReceivedEmission& emission);
  void OutputFirstHeld(TimePoint now);

  Output output_;
  Position next_;
  Position token_end_;
  Position output_end_;  // Follows the last output. Unlike `next_`, it never skips.
  Duration reorder_span_{};
  bool has_skipped_emissions_ = false;
  std::vector<HeldEmission> held_;  // In order.
};

}  // namespace localemix
