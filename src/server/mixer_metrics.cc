#include "server/mixer_metrics.h"

#include "net/clock.h"
#include "overload/frame_shedder.h"
#include "server/process/metrics.h"

namespace localemix {
namespace {

void AddStateMetrics(MetricsWriter& writer, const MixerSnapshot& snapshot) {
  const MixerStatus& status = snapshot.status;
  writer.AddReadiness(GetMixerReadiness(snapshot));
  writer.AddGauge("keys_remaining_seconds", "Time until the last token key or peer key expires.",
                  (snapshot.key_expiry - ReadWallClock()) / 1s);
  writer.AddGauge("mixer_serving", "1 if the mixer accepts clients.", status.is_serving);
  writer.AddGauge("mixer_draining", "1 if the mixer hands over all listeners.", status.is_draining);
  writer.AddGauge("mixer_isolated", "1 if most other sites are unreachable.", status.is_isolated);
  writer.AddGauge("mixer_overloaded", "1 if the mixer is saturated, or worse.",
                  status.IsOverloaded());
  writer.AddGauge(
      "mixer_overload_level",
      "0 normal, 1 busy, 2 throttled, 3 saturated, 4 backlogged, 5 degraded, 6 failing.",
      ToInteger(status.overload_level));
  writer.AddGauge("mixer_shed_ratio", "Share of the voice frames that are dropped for load.",
                  static_cast<double>(status.shed_frame_count) / kSheddingPeriod);
  writer.AddGauge("mixer_utilization_ratio", "Busy share of all cores in the last 100 ms.",
                  status.utilization);
  writer.AddGauge("mixer_max_core_utilization_ratio", "The same for the busiest core.",
                  snapshot.max_core_utilization);
  writer.AddGauge("mixer_late_ratio", "Share of the recent time with work over 10 ms overdue.",
                  status.late_share);
  writer.AddGauge("mixer_active_cores", "Cores with attachments.", status.active_core_count);
  writer.AddGauge("mixer_backlog_seconds", "Wait of packets in a standing queue. Normally 0.",
                  ToSeconds(status.receive_queue_delay));
  writer.AddGauge("mixer_epoch", "Epoch of the mixer's locale map.", ToInteger(status.epoch));
  writer.AddGauge("mixer_stored_epoch", "Highest epoch on disk.", ToInteger(snapshot.stored_epoch));
  writer.AddGauge("mixer_attachments", "Connections from clients.", status.attachment_count);
  writer.AddGauge("mixer_listeners", "Leases held.", status.listener_count);
  writer.AddGauge("mixer_standby_listeners", "Standby attachments.", status.standby_count);
  writer.AddGauge("mixer_capacity_listeners", "Capacity in the locale map.", snapshot.capacity);
  writer.AddGauge("mixer_measured_capacity_listeners", "Listeners that fit at the measured cost.",
                  status.measured_capacity);
  writer.AddGauge("mixer_crowd_capacity_listeners", "Listeners that fit in one crowd.",
                  status.crowd_capacity);
}

void AddClientMetrics(MetricsWriter& writer, const MixerStatus& status) {
  writer.AddCounter("mixer_joins_total", "Logins admitted.", status.joins);
  writer.AddCounter("mixer_refused_attachments_total", "Attachments refused.",
                    status.refused_attachments);
  writer.AddCounter("mixer_handovers_total", "Leases received by handover.", status.handovers);
  writer.AddCounter("mixer_failovers_total", "Leases received by failover.", status.failovers);
  writer.AddHistogram(
      "failover_gap_seconds", "Time without mixes in a failover, as clients measure it.",
      FailoverGapHistogram::kBounds, status.failover_gaps.counts, status.failover_gaps.sum);
  writer.AddCounter("mixer_migrations_total", "Attachments moved between cores.",
                    status.migrations);
  writer.AddCounter("mixer_evictions_total", "Logins evicted.", status.evictions);
  writer.AddCounter("mixer_clamped_positions_total", "Positions beyond a player's speed limit.",
                    status.clamped_positions);
  writer.AddCounter("client_packets_received_total", "Packets received from clients.",
                    status.received_client_packets);
  writer.AddCounter("client_packets_sent_total", "Packets sent to clients.",
                    status.sent_client_packets);
  writer.AddCounter("client_sent_bytes_total", "UDP payload sent to attached clients.",
                    status.sent_client_bytes);
  writer.AddCounter("client_packets_rate_limited_total",
                    "Packets over a client's rate limit, and Hellos that a busy mixer has dropped.",
                    status.rate_limited_packets);
  writer.AddPacketErrors("client_packets_dropped_total", "Invalid packets from clients.",
                         status.dropped_client_packets);
}

void AddMediaMetrics(MetricsWriter& writer, const MixEngineCounters& engine,
                     const RouterCounters& router) {
  writer.AddCounter("frames_decoded_total", "Voice frames decoded.", engine.decoded_frames);
  writer.AddCounter("frames_late_total", "Voice frames that missed their mix.", engine.late_frames);
  writer.AddCounter("frames_duplicate_total", "Voice frames received again.",
                    engine.duplicate_frames);
  writer.AddCounter("frames_invalid_total", "Voice frames that were invalid.",
                    engine.invalid_frames);
  writer.AddCounter("frames_sent_total", "Voice frames sent to other mixers.", router.sent_frames);
  writer.AddCounter("frames_received_total", "Voice frames from other mixers.",
                    router.received_frames);
  writer.AddCounter("subscription_sent_bytes_total", "Bytes of subscriptions sent.",
                    router.subscription_bytes);
  writer.AddCounter("mixes_encoded_total", "Mixes encoded.", engine.encoded_mixes);
  writer.AddCounter("mix_slots_encoded_total", "Audio encoded, in slots of 2.5 ms.",
                    engine.encoded_slots);
  writer.AddCounter("mix_slots_narrowband_total",
                    "Audio whose far voices were mixed at half the sample rate.",
                    engine.half_rate_slots);
  writer.AddCounter("pair_slots_mixed_total", "Slots of a voice mixed for a listener.",
                    engine.mixed_pair_slots);
  writer.AddCounter("pair_slots_refused_total", "Slots of a voice refused for load.",
                    engine.refused_pair_slots);
}

void AddChannelMetrics(MetricsWriter& writer, const ChannelCounters& channels) {
  writer.AddCounter("channel_frames_sent_total", "Frames of channels sent to other mixers.",
                    channels.sent_frames);
  writer.AddCounter("channel_records_sent_total",
                    "Registrations, rosters and evidence of channels sent to mixers.",
                    channels.sent_records);
  writer.AddCounter("channel_messages_malformed_total",
                    "Invalid messages of other mixers about channels.",
                    channels.malformed_messages);
}

void AddSocketMetrics(MetricsWriter& writer, const UdpSinkCounters& sinks, uint64_t receive_drops) {
  writer.AddCounter("datagrams_sent_total", "Datagrams passed to the kernel.",
                    sinks.sent_datagrams);
  const auto add_drops = [&](std::string_view cause, uint64_t count) {
    writer.AddCounter("datagrams_dropped_total", "Datagrams lost at the mixer's socket.", count,
                      {{"cause", cause}});
  };
  add_drops("lease_expired", sinks.expired_datagrams);
  add_drops("send_failed", sinks.failed_datagrams);
  add_drops("receive_buffer_full", receive_drops);
}

}  // namespace

ServerReadiness GetMixerReadiness(const MixerSnapshot& snapshot) {
  const MixerStatus& status = snapshot.status;
  if (status.is_outside_map) return ServerReadiness::kNotMember;
  if (!status.is_serving) return ServerReadiness::kStarting;
  if (ReadWallClock() >= snapshot.key_expiry) return ServerReadiness::kKeysExpired;
  if (status.is_draining) return ServerReadiness::kDraining;
  if (status.is_isolated) return ServerReadiness::kIsolated;
  return status.is_full || status.IsOverloaded() ? ServerReadiness::kFull : ServerReadiness::kReady;
}

std::string FormatMixerMetrics(const MixerSnapshot& snapshot, uint64_t receive_drops,
                               const TlsGatewayStatus& gateway) {
  MetricsWriter writer;
  AddStateMetrics(writer, snapshot);
  AddClientMetrics(writer, snapshot.status);
  AddMediaMetrics(writer, snapshot.status.engine, snapshot.status.router);
  AddChannelMetrics(writer, snapshot.status.channels);
  AddSocketMetrics(writer, snapshot.sinks, receive_drops);
  writer.AddGauge("tls_connections", "Connections of clients without UDP.",
                  gateway.connection_count);
  writer.AddCounter("tls_connections_refused_total", "Such connections closed because of a limit.",
                    gateway.refused_connections);
  writer.AddCounter("loop_iterations_total", "Iterations of the active cores' event loops.",
                    snapshot.status.polls);
  writer.AddPeerCounters(snapshot.status.peers);
  writer.AddProcessMetrics();
  return writer.GetText();
}

}  // namespace localemix
