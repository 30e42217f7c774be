#include "client/player/signed_parts.h"

#include <algorithm>
#include <iterator>

namespace localemix {
namespace {

PlayerState MergePartsExcept(const std::vector<SignedPart>& parts, size_t excluded_index) {
  PlayerState state;
  for (size_t index = 0; index < parts.size(); ++index) {
    if (index != excluded_index) MergeState(state, parts[index].state);
  }
  return state;
}

Bytes ConcatenateParts(const std::vector<SignedPart>& parts) {
  Bytes bytes;
  for (const SignedPart& part : parts)
    bytes.insert(bytes.end(), part.bytes.begin(), part.bytes.end());
  return bytes;
}

}  // namespace

void SignedParts::AddUpdate(ByteView signed_state) {
  const auto update = SplitSignedState(signed_state);
  if (!update) return;
  std::vector<SignedPart> parts = ListParts();
  std::ranges::copy(*update, std::back_inserter(parts));
  SetParts(std::move(parts));
}

void SignedParts::AddCheckpoint(ByteView signed_state) {
  auto parts = SplitSignedState(signed_state);
  if (!parts) return;
  const PlayerState checkpoint = MergePartsExcept(*parts, parts->size());
  std::ranges::copy_if(ListParts(), std::back_inserter(*parts), [&](const SignedPart& part) {
    PlayerState state = checkpoint;
    return static_cast<bool>(MergeState(state, part.state));
  });
  SetParts(std::move(*parts));
}

std::vector<SignedPart> SignedParts::ListParts() const {
  std::vector<SignedPart> parts;
  for (const Bytes& bytes : signed_states_) {
    if (auto split = SplitSignedState(bytes)) std::ranges::move(*split, std::back_inserter(parts));
  }
  return parts;
}

void SignedParts::SetParts(std::vector<SignedPart> parts) {
  const auto remove_part = [&](size_t index) {
    parts.erase(parts.begin() + static_cast<ptrdiff_t>(index));
  };
  PlayerState state = MergePartsExcept(parts, parts.size());
  // A replaced role stays only while its speed limit explains the player's distance.
  for (size_t index = parts.size(); index-- > 0;) {
    if (MergePartsExcept(parts, index) == state) remove_part(index);
  }
  std::vector<Bytes> signed_states{ConcatenateParts(parts)};
  for (size_t index = parts.size(); index-- > 0 && signed_states[0].size() > kMaxSignedStateSize;) {
    if (!MergePartsExcept(parts, index).IsComplete()) continue;
    signed_states.emplace(signed_states.begin() + 1, parts[index].bytes.begin(),
                          parts[index].bytes.end());
    remove_part(index);
    signed_states[0] = ConcatenateParts(parts);
  }
  // Only integers with redundant bytes make a teleport and a role that long.
  if (signed_states[0].size() > kMaxSignedStateSize) return;
  state_ = std::move(state);
  signed_states_ = std::move(signed_states);
}

}  // namespace localemix
