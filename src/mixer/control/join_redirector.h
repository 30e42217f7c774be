#pragma once

#include <span>
#include <vector>

#include "mixer/mixer_view.h"

namespace localemix {

// The address of a random one of `members` that is another, active and reachable mixer.
std::optional<Address> PickServingMixer(NodeId own_id, std::span<const Member> members,
                                        const PeerNetwork& network, Random& random);

// Lets a client join although its token names only mixers that wait for the map, as restarted ones
// do without a control quorum. Serving mixers tell such a mixer their addresses and its own, and it
// refers clients to them.
class JoinRedirector {
 public:
  JoinRedirector(const MixerClock& clock, const MixerView& view, PeerNetwork& network,
                 uint64_t seed);

  // Call on a serving mixer when a session with `peer` starts.
  void AdvertiseTo(NodeId peer);
  // Call for each datagram from a client, until the mixer serves.
  void AnswerHello(const ReceivedDatagram& datagram, DatagramSink& sink);

 private:
  const MixerClock& clock_;
  const MixerView& view_;
  PeerNetwork& network_;
  Random random_;
  Member self_;  // As a serving mixer has listed this one.
  std::vector<Member> serving_mixers_;
};

}  // namespace localemix
