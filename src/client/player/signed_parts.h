#pragma once

#include <vector>

#include "protocol/signed_state.h"

namespace localemix {

// Keeps those signed parts of a player's token, updates and checkpoints that make up its state.
class SignedParts {
 public:
  explicit SignedParts(ByteView signed_state) { AddUpdate(signed_state); }

  // Both ignore a malformed argument.
  void AddUpdate(ByteView signed_state);
  // Its position and signatures replace those of equally new parts.
  void AddCheckpoint(ByteView signed_state);

  const PlayerState& GetState() const { return state_; }
  // The parts, in signed states of at most kMaxSignedStateSize. The first is complete, and is the
  // only one unless two long block lists are needed.
  const std::vector<Bytes>& ListSignedStates() const { return signed_states_; }

 private:
  std::vector<SignedPart> ListParts() const;
  void SetParts(std::vector<SignedPart> parts);

  PlayerState state_;
  std::vector<Bytes> signed_states_{1};
};

}  // namespace localemix
