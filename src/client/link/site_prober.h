#pragma once

#include <array>
#include <functional>
#include <vector>

#include "client/client_session.h"
#include "client/link/reserve_list.h"
#include "client/link/search_pass.h"

namespace localemix {

// The mixers that a client knows, and its measured delay to each.
class SiteProber {
 public:
  struct Target {
    MixerEndpoint mixer;  // A bootstrap address has no ID or site until it answers.
    bool is_bootstrap = false;
    bool is_listed = true;      // In the latest directory. Only these are probed while connected.
    bool is_alternate = false;  // Among the latest directory's alternates.
    bool is_owner = false;      // By a referral: its site's mixer for the player's position.
    std::array<Duration, 3> round_trips{};  // The latest samples.
    Duration round_trip{};                  // The estimate, without jitter.
    Duration lowest_round_trip = Duration::max();
    TimePoint link_time = kDistantPast;  // When a link to its site was last compared with it.
    size_t sample_count = 0;
    int unanswered_count = 0;
    TimePoint probe_time{};  // When the next probe is due.
    TimePoint newest_echo = kDistantPast;
    std::optional<TimePoint> single_reply_stamp;  // While `newest_echo` has had only one reply.
    TimePoint retry_time = kDistantPast;          // No attachment is tried before it.
    SiteMask partition_sites = 0;                 // As in the newest reply.

    bool IsReachable() const;
    void AddSample(Duration sample, Duration jitter_bound);
  };

  SiteProber(TimePoint now, ClientSession& session);

  ConnectionId GetConnectionId() const { return connection_id_; }
  // Replaces the addresses of the token's host names.
  void SetResolvedAddresses(TimePoint now, std::span<const Address> addresses);
  std::vector<Address> ListBootstrapAddresses() const;
  void SetDirectory(TimePoint now, const Directory& directory);
  void AddReserves(const ReserveMixers& mixers) { reserves_.AddAddresses(mixers.addresses); }
  // Replaces an IPv4 address that has never answered by an IPv6 bootstrap address at which the same
  // mixer has. With DNS64, only the client knows those.
  MixerEndpoint SelectAddress(const MixerEndpoint& mixer) const;
  // Makes the mixer that `reply` refers to a candidate until the next directory.
  void AddReferral(const HelloReply& reply);
  void ReceiveReply(TimePoint arrival, const Address& source, const HelloReply& reply);
  // Adds a measurement from an attachment to a mixer of `site`.
  void CompareRoundTrip(TimePoint now, SiteId site, Duration round_trip);
  // Brings each probe that awaits the slow interval forward to the usual one.
  void ShortenProbeIntervals();
  // Call repeatedly while the client needs another mixer. Probes every known one in turn, the
  // nearest first. The reserves follow if none has answered.
  void ContinueSearch(TimePoint now);
  TimePoint Poll(TimePoint now);

  // Returns the nearest reachable mixer that `is_eligible`, or null. One that has just reported its
  // isolation comes after those that reach more sites. In its site, an owner comes first.
  const Target* FindNearestTarget(TimePoint now,
                                  const std::function<bool(const Target&)>& is_eligible) const;
  // The lowest round trip that any mixer has had of late. Absent until one has answered.
  std::optional<Duration> GetNearestRoundTrip() const;
  // For a mixer whose site has not answered, this is the longest plausible one.
  Duration EstimateRoundTrip(const MixerEndpoint& mixer) const;
  // One-way delays. `jitter` is the access link's jitter bound.
  SiteDelays GetSiteDelays(Duration jitter) const;
  // The sites that the directory lists, but that have stopped answering this client.
  SiteMask GetSilentSites() const;

 private:
  HelloKind ClassifyProbe(const Address& address);
  // Returns false if the PacketScheduler does not admit it.
  bool SendProbe(TimePoint now, const Address& address);
  std::vector<Address> ListSearchAddresses(TimePoint now) const;
  TimePoint PollSearch(TimePoint now);
  Target* FindTarget(const Address& address);
  Target& FindOrAddTarget(const MixerEndpoint& mixer);
  bool IsDifferentRoute(const Target& target, Duration round_trip) const;
  // For a target whose estimate is settled.
  Duration GetProbeInterval(TimePoint now, const Target& target) const;
  Duration GetProbeTimeout(const Target& target) const;
  // Call after a reply whose round trip `target` has just taken as a sample.
  void ScheduleNextProbe(TimePoint arrival, Target& target, Duration round_trip);
  void ScheduleProbe(Target& target, TimePoint time);

  ClientSession& session_;
  ConnectionId connection_id_;
  std::vector<Target> targets_;
  ReserveList reserves_;
  TimePoint poll_time_;
  SearchPass search_;
};

}  // namespace localemix
