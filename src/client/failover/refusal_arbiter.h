#pragma once

#include <optional>
#include <set>
#include <span>

#include "protocol/handshake.h"

namespace localemix {

// Decides whether a refusal ends the login. One mixer may have an old map, a wrong clock or a
// missing key, so the others get time to contradict it.
class RefusalArbiter {
 public:
  // A mixer at `epoch` has found the ticket valid and the player not sanctioned.
  void RecordValidTicket(Epoch epoch);
  // A mixer has verified the signed state.
  void RecordValidState() { state_deadline_ = kDistantFuture; }
  // `reason` is final and not kEvicted. It takes effect at `deadline` unless it is contradicted.
  void RecordRefusal(DisconnectReason reason, Epoch epoch, TimePoint deadline);
  // Ends the wait once all of `known_mixers` have refused.
  void RecordRefusingMixer(TimePoint now, const Address& mixer,
                           std::span<const Address> known_mixers);

  // While a ban or kick is pending, a mixer with an older map must not serve the client.
  bool HasPendingSanction() const { return sanction_.has_value(); }
  bool HasValidTicket() const { return valid_epoch_ != Epoch{}; }  // According to any mixer.
  // kDistantFuture if no refusal is pending.
  TimePoint GetDeadline() const;
  // kNone until an uncontradicted refusal has reached its deadline.
  DisconnectReason GetFinalReason(TimePoint now) const;

 private:
  struct PendingSanction {
    DisconnectReason reason{};
    Epoch epoch{};
    TimePoint deadline{};
  };

  Epoch valid_epoch_{};  // The highest of RecordValidTicket.
  std::optional<PendingSanction> sanction_;
  std::set<Address> refusing_mixers_;  // Since the last RecordValidTicket.
  TimePoint expiry_deadline_ = kDistantFuture;
  TimePoint state_deadline_ = kDistantFuture;
};

}  // namespace localemix
