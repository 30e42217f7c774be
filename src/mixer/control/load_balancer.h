#pragma once

#include <absl/container/flat_hash_map.h>

#include "mixer/control/core_policy.h"

namespace localemix {

// Loads are shares of one core.
struct LoadBalancerConfig {
  // One more core is used above this mean load. Short mixes end at a utilization of 0.85.
  double max_load = 0.75;
  // One fewer is used if the mean would stay below this for `consolidation_delay`.
  double min_load = 0.5;
  Duration consolidation_delay = 10s;
  double tolerance = 0.05;  // A smaller excess is not worth a migration, or the split of a region.
  // A migration and the measurement of its effect fit in this time.
  Duration round_interval = 1s;
  Duration urgent_interval = 200ms;  // It applies while one core is saturated and another unused.
  // A player of another mixer counts as a neighbour for at least this long after a talk spurt.
  Duration speaker_timeout = 30s;
  // What silent players may cost at any moment: a listener's mix, and a neighbour's voice in it.
  double listener_load = 6e-4;
  double pair_load = 1e-6;
  double standby_load = 5e-5;
  // Reserved for each standby, because a failover is far faster than migrations.
  double failover_load = 8e-4;
  // Reserved on the first core for each attachment, because that core receives the peers' packets.
  // Standbys and remote speakers show that there are any.
  double control_load = 8e-5;
  // For each remote player of a crowd who has spoken, and who stands for several in a cheer: the
  // decoding that the crowd's cores share, and the control's work.
  double voice_load = 6e-3;
  double control_voice_load = 6e-4;
  // Among this many neighbours, a migration is expensive and changes the delay of some voice.
  uint32_t crowd_size = 256;
  // Once a crowd holds this share of the mixer's players, all others are expected to join it. They
  // move before they arrive.
  double gathering_share = 0.125;
  // All regions are assigned again if this share of the listeners is not on its region's core.
  double max_scattered_share = 0.3;
  double max_region_load = 0.1;  // A region with a higher load is exempt from that.
};

// Uses as few cores as the load needs, because batches and wake-ups cost the same however little
// they hold. Keeps neighbours on one core, so that few cores buffer each speaker, and spreads a
// crowd by what it would cost if everybody spoke.
class LoadBalancer : public CorePolicy {
 public:
  explicit LoadBalancer(size_t core_count, const LoadBalancerConfig& config = {})
      : config_(config), cores_(core_count) {}

  CoreIndex SelectCore(const AttachmentRecord& record) override;
  void ObserveRemoteSpeaker(PlayerId speaker_id, const CoreRegion& region) override;
  std::vector<Migration> PlanMigrations(TimePoint now, std::span<AttachmentRecord* const> records,
                                        std::span<const double> utilizations) override;

 private:
  struct Core {
    std::array<double, 3> utilizations{};  // The last samples.
    double load = 0;
    double base_load = 0;  // The sum of GetBaseLoad over its attachments.
    double scale = 1;  // Its measured load for each unit of `base_load`, or 1 if that is higher.

    double GetUtilization() const;
  };
  struct RegionState {
    uint32_t player_count = 0;
    uint32_t listener_count = 0;
    uint32_t neighbor_count = 0;  // The players in it and in the 8 adjacent regions.
    CoreIndex core = 0;           // That of most listeners, if one has a majority.
    uint32_t vote_margin = 0;     // Of `core`, in the Boyer-Moore majority vote.
  };

  struct RemoteSpeaker {
    CoreRegion region;
    bool is_recent = true;  // It has spoken since the last ExpireRemoteSpeakers.
  };

  double GetBaseLoad(bool is_listener) const {
    return is_listener ? config_.listener_load : config_.standby_load;
  }
  double EstimateLoad(const AttachmentRecord& record) const;
  double GetMeanLoad() const { return total_load_ / static_cast<double>(used_count_); }
  double GetLoadLimit() const {
    return std::max(config_.max_load,
                    GetMeanLoad() + config_.tolerance * std::max(2 * GetMeanLoad() - 1, 1.0));
  }
  CoreIndex FindLeastLoadedCore() const;
  void ExpireRemoteSpeakers();
  // Returns the part of `state.neighbor_count` that is attached to this mixer.
  uint32_t CountNeighbors(const CoreRegion& region, RegionState& state) const;
  void CountLoads(std::span<AttachmentRecord* const> records);
  void AddNeededCores();
  void MoveAttachment(const AttachmentRecord& record, const MigrationOrder& order,
                      std::vector<Migration>& migrations);
  void ShedLoad(TimePoint now, CoreIndex source, std::span<AttachmentRecord* const> records,
                std::vector<Migration>& migrations);
  bool IsInSmallRegion(const AttachmentRecord& record) const;
  bool AreRegionsScattered(std::span<AttachmentRecord* const> records) const;
  void PartitionRegions(TimePoint now, std::span<AttachmentRecord* const> records,
                        std::vector<Migration>& migrations);
  void RegroupNeighbors(TimePoint now, std::span<AttachmentRecord* const> records,
                        std::vector<Migration>& migrations);

  LoadBalancerConfig config_;
  std::vector<Core> cores_;
  size_t used_count_ = 1;  // Attachments go to this prefix of `cores_`.
  double total_load_ = 0;
  double mean_scale_ = 1;            // Core::scale for the whole mixer.
  uint32_t min_neighbor_count_ = 0;  // Assumed for every listener. See `gathering_share`.
  absl::flat_hash_map<CoreRegion, RegionState> regions_;
  absl::flat_hash_map<PlayerId, RemoteSpeaker> remote_speakers_;
  absl::flat_hash_map<CoreRegion, uint32_t> remote_counts_;
  TimePoint speaker_expiry_time_ = kDistantPast;
  double crowd_listener_load_ = 0;  // A crowd listener's share of the `voice_load`.
  size_t sample_count_ = 0;
  size_t record_count_ = 0;              // In the last round.
  TimePoint round_time_ = kDistantPast;  // Of the last round.
  bool is_settled_ = true;  // The last round found no excess, so a new one may be handled at once.
  TimePoint busy_time_ = kDistantPast;  // When fewer cores last did not suffice.
};

}  // namespace localemix
