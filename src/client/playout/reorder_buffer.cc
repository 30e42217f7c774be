#include "client/playout/reorder_buffer.h"

#include <algorithm>

#include "jitter/jitter_config.h"

namespace localemix {
namespace {

constexpr size_t kMaxHeldEmissions = 128;

}  // namespace

bool ReorderBuffer::InsertEmission(TimePoint now, const ReceivedEmission& emission,
                                   TimePoint deadline) {
  const Position position{emission.fencing_token, emission.mix_sequence};
  if (position < next_) return false;
  const auto successor = std::find_if(held_.begin(), held_.end(), [&](const HeldEmission& held) {
    return !(held.position < position);
  });
  if (successor != held_.end() && successor->position == position) return true;
  if (held_.empty() && IsNext(position)) {
    OutputEmission(now, emission);
    return true;
  }
  const ByteView payload = emission.mix ? emission.mix->payload : ByteView{};
  held_.insert(successor, {position, deadline, emission, Bytes(payload.begin(), payload.end())});
  Poll(now);
  return true;
}

void ReorderBuffer::EndToken(uint32_t token, uint32_t end_sequence) {
  token_end_ = {token, end_sequence};
}

void ReorderBuffer::SkipToToken(TimePoint now, uint32_t token) {
  while (!held_.empty() && held_.front().position.token < token) OutputFirstHeld(now);
  if (next_.token < token) next_ = {token, 0};
}

TimePoint ReorderBuffer::Poll(TimePoint now) {
  while (!held_.empty()) {
    TimePoint deadline = kDistantFuture;
    for (const HeldEmission& held : held_) deadline = std::min(deadline, held.deadline);
    if (held_.back().position.token == next_.token &&
        std::chrono::abs(held_.back().emission.mixer_start - held_.front().emission.mixer_start) <
            reorder_span_)
      deadline += kJitterConfig.max_depth;
    if (!IsNext(held_.front().position) && now < deadline && held_.size() < kMaxHeldEmissions)
      return deadline;
    OutputFirstHeld(now);
  }
  return kDistantFuture;
}

bool ReorderBuffer::IsNext(const Position& position) const {
  return position == next_ || (next_ == token_end_ && position.sequence == 0);
}

void ReorderBuffer::OutputEmission(TimePoint now, const ReceivedEmission& emission) {
  const Position position{emission.fencing_token, emission.mix_sequence};
  has_skipped_emissions_ =
      position != output_end_ && (output_end_ != token_end_ || position.sequence != 0);
  next_ = output_end_ = {position.token, position.sequence + 1};
  output_(now, emission);
}

void ReorderBuffer::OutputFirstHeld(TimePoint now) {
  HeldEmission& held = held_.front();
  if (held.emission.mix) held.emission.mix->payload = held.payload;
  OutputEmission(now, held.emission);
  held_.erase(held_.begin());
}

}  // namespace localemix
