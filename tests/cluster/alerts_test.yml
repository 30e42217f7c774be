# For `promtool test rules`: each alert fires on faulty series, and none on healthy ones.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 15s
    input_series:
      - { series: 'up{job="localemix"}', values: 0+0x40 }
      - { series: localemix_mixer_serving, values: 0+0x40 }
      - { series: localemix_mixer_isolated, values: 1+0x40 }
      - { series: localemix_mixer_utilization_ratio, values: 0.8+0x40 }
      - { series: localemix_pair_slots_refused_total, values: 0+1x40 }
      - { series: localemix_frames_late_total, values: 0+20x40 }
      - { series: localemix_frames_decoded_total, values: 0+1000x40 }
      - { series: 'localemix_datagrams_dropped_total{cause="send_failed"}', values: 0+30x40 }
      - { series: 'localemix_peer_packets_dropped_total{cause="forged"}', values: 0+30x40 }
      - { series: localemix_mixer_epoch, values: 0+30x40 }
      - { series: localemix_mixer_stored_epoch, values: 0+0x40 }
      - { series: localemix_controller_leader, values: 0+0x40 }
      - { series: 'localemix_state{state="no-quorum"}', values: 1+0x40 }
      - { series: 'localemix_state{state="etcd-read-only"}', values: 1+0x40 }
      - { series: 'localemix_state{state="etcd-lost-data"}', values: 1+0x40 }
      - { series: 'localemix_etcd_member_up{member="a"}', values: 0+0x40 }
      - { series: 'localemix_pairs_over_budget_ratio{cause="placement"}', values: 0.06+0x40 }
      - { series: localemix_city_listeners, values: 100+0x40 }
      - { series: localemix_city_over_budget_listeners, values: 60+0x40 }
      - { series: localemix_keys_remaining_seconds, values: 90000+0x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="0.6"}', values: 0+190x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="1"}', values: 0+200x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="+Inf"}', values: 0+200x40 }
      - { series: localemix_failover_gap_seconds_count, values: 0+200x40 }
      - { series: 'localemix_site_mixers{site="A"}', values: 1+0x40 }
      - { series: 'localemix_site_reporting_mixers{site="A"}', values: 0+0x40 }
      - { series: 'localemix_site_listeners{site="B"}', values: 100+0x40 }
      - { series: 'localemix_site_capacity_listeners{site="B"}', values: 400+0x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ value: 20 }]
  - interval: 15s
    input_series:
      - { series: 'up{job="localemix"}', values: 1+0x40 }
      - { series: localemix_mixer_serving, values: 0+0x40 }
      - { series: localemix_mixer_draining, values: 1+0x40 }
      - { series: localemix_mixer_utilization_ratio, values: 0.7+0x40 }
      - { series: localemix_pair_slots_refused_total, values: 5+0x40 }
      - { series: localemix_frames_late_total, values: 0+5x40 }
      - { series: localemix_frames_decoded_total, values: 0+1000x40 }
      - { series: localemix_mixer_epoch, values: 1+30x40 }
      - { series: localemix_mixer_stored_epoch, values: 0+30x40 }
      - { series: localemix_controller_leader, values: 1+0x40 }
      - { series: 'localemix_state{state="no-quorum"}', values: 0+0x40 }
      - { series: 'localemix_state{state="ready"}', values: 1+0x40 }
      - { series: 'localemix_etcd_member_up{member="a", instance="1"}', values: 0+0x40 }
      - { series: 'localemix_etcd_member_up{member="a", instance="2"}', values: 1+0x40 }
      - { series: 'localemix_pairs_over_budget_ratio{cause="physics"}', values: 0.2+0x40 }
      - { series: 'localemix_pairs_over_budget_ratio{cause="placement"}', values: 0.02+0x40 }
      - { series: localemix_city_listeners, values: 100+0x40 }
      - { series: localemix_city_over_budget_listeners, values: 40+0x40 }
      - { series: localemix_keys_remaining_seconds, values: 900000+0x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="0.6"}', values: 0+199x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="1"}', values: 0+200x40 }
      - { series: 'localemix_failover_gap_seconds_bucket{le="+Inf"}', values: 0+200x40 }
      - { series: localemix_failover_gap_seconds_count, values: 0+200x40 }
      - { series: 'localemix_site_listeners{site="B"}', values: 100+0x40 }
      - { series: 'localemix_site_capacity_listeners{site="A"}', values: 400+0x40 }
      - { series: 'localemix_site_capacity_listeners{site="B"}', values: 400+0x40 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 10m, exp_samples: [] }
  - interval: 15s
    input_series:
      - { series: localemix_mixer_serving, values: 1+0x40 }
      - { series: localemix_mixer_draining, values: 1+0x40 }
      - { series: 'localemix_state{state="not-member"}', values: 1+0x40 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LocalemixMixerNotServing", alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'localemix_site_refused_players{site="A"}', values: 0+0x9 30+0x70 }
      - { series: 'localemix_site_refused_players{site="B"}', values: 0+0x9 12+0x70 }
      - { series: 'localemix_pair_miss_ratio{cause="overhead"}', values: 0.01+0x9 0.04+0x70 }
      - { series: 'localemix_pair_miss_ratio{cause="conflict"}', values: 0.02+0x80 }
      - { series: localemix_measured_listeners, values: 900+0x80 }
      - { series: 'localemix_site_recommended_mixers{site="A"}', values: 2+0x9 3+0x70 }
      - { series: 'localemix_site_available_mixers{site="A"}', values: 2+0x80 }
      - { series: 'localemix_build_info{instance="1", version="2"}', values: 1+0x80 }
      - { series: 'localemix_build_info{instance="2", version="2"}', values: 1+0x80 }
      - { series: 'localemix_build_info{instance="3", version="1"}', values: _x10 1+0x70 }
      - { series: 'localemix_peer_packets_dropped_total{cause="wrong_version"}', values: 5+0x9 9+9x70 }
      - { series: 'localemix_client_packets_dropped_total{cause="wrong_version"}', values: 0+9x9 200+200x70 }
      - { series: localemix_controller_leader, values: 1+0x80 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 9m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - { labels: '{alertname="LocalemixPlayersRefused"}', value: 1 }
          - { labels: '{alertname="LocalemixPairsMissBudget"}', value: 1 }
          - { labels: '{alertname="LocalemixSiteNeedsMixers"}', value: 1 }
          - { labels: '{alertname="LocalemixVersionsDiffer"}', value: 1 }
          - { labels: '{alertname="LocalemixServerProtocolMismatch"}', value: 1 }
          - { labels: '{alertname="LocalemixClientProtocolMismatch"}', value: 1 }
    alert_rule_test:
      - alertname: LocalemixPlayersRefused
        eval_time: 11m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: "42 players are being refused for load."
              action: "Add the mixers that `localemix admin capacity` recommends."
  # A few players say little about the cluster, conflicts have no remedy, and a dead site has its own alert.
  - interval: 1m
    input_series:
      - { series: 'localemix_pair_miss_ratio{cause="overhead"}', values: 0.5+0x30 }
      - { series: localemix_measured_listeners, values: 2+0x30 }
      - { series: 'localemix_pair_miss_ratio{instance="2", cause="overhead"}', values: 0.01+0x30 }
      - { series: 'localemix_pair_miss_ratio{instance="2", cause="conflict"}', values: 0.06+0x30 }
      - { series: 'localemix_measured_listeners{instance="2"}', values: 900+0x30 }
      - { series: 'localemix_site_recommended_mixers{site="A"}', values: 2+0x30 }
      - { series: 'localemix_site_available_mixers{site="A"}', values: 0+0x30 }
      - { series: localemix_controller_leader, values: 1+0x30 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 30m, exp_samples: [] }
