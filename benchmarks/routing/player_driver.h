#pragma once

#include <vector>

#include "tests/routing/routing_cluster.h"
#include "workload/geography.h"
#include "workload/trace.h"

namespace localemix {

// Plays a trace on the routers of a cluster. A player listens and speaks in its nearest
// site. The mixers of a site divide the world among them in square regions or, as placement
// does, in one territory each.
class PlayerDriver {
 public:
  // A mixer wakes about this often. Players are spread evenly over the steps of a frame.
  static constexpr Duration kStep = 1ms;

  // `site_cities` holds an index into `matrix` for each site. `region_size` is in metres, or 0
  // for territories.
  PlayerDriver(RoutingCluster& cluster, const Trace& trace, const LatencyMatrix& matrix,
               std::span<const size_t> site_cities, float region_size);

  // Looks up the players whose packets arrive in the step that starts at `time`. Calls no router.
  void PrepareStep(Duration time);
  // Passes the prepared poses and voice frames to the routers.
  void PlayStep();
  // Until this call, nobody talks.
  void EnableVoice() { is_voice_enabled_ = true; }

 private:
  struct Attachment {
    size_t mixer = 0;
    PlayerIndex index = 0;
  };
  struct Player {
    const TracePlayer* trace = nullptr;
    float max_speed = 0;
    size_t site = 0;
    std::optional<Attachment> attachment;
  };
  struct Update {
    PlayerIndex index = 0;
    std::optional<VerifiedPose> pose;  // Absent: the attachment ends.
    bool is_talking = false;
    PlayerId player_id{};
  };

  void PreparePlayer(Duration time, Player& player);
  size_t SelectMixer(size_t site, Vector3 position) const;

  RoutingCluster& cluster_;
  size_t site_count_;
  float region_size_;
  std::vector<float> sorted_xs_;  // Of the first positions of all players.
  bool is_voice_enabled_ = false;
  std::vector<Player> players_;
  std::vector<PlayerIndex> next_indices_;     // By mixer.
  std::vector<std::vector<Update>> updates_;  // By mixer.
};

}  // namespace localemix
