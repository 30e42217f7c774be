# Prometheus alert rules. They expect every mixer and controller in one job named "localemix".
groups:
  - name: localemix
    rules:
      - alert: LocalemixServerDown
        expr: up{job="localemix"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The server does not answer."
          action: "Read the server's log and restart it. Listeners have already failed over."
      - alert: LocalemixMixerNotServing
        expr: >-
          (localemix_mixer_serving == 0 unless localemix_mixer_draining == 1) or
          localemix_state{state="not-member"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The mixer runs but accepts no clients, or the map lacks the server."
          action: "It needs a quorum, and its ID in `localemix admin map`."
      - alert: LocalemixMixerIsolated
        expr: localemix_mixer_isolated == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The mixer cannot reach most other sites."
          action: "Check UDP between the sites."
      - alert: LocalemixMixerBusy
        expr: avg_over_time(localemix_mixer_utilization_ratio[2m]) > 0.75
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The mixer is over 75% busy."
          action: "Add the mixers that `localemix admin capacity` recommends, or lower this one's capacity with `admin member add`."
      - alert: LocalemixVoicesRefused
        expr: rate(localemix_pair_slots_refused_total[1m]) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The mixer refuses voices for load."
          action: "Add the mixers that `localemix admin capacity` recommends, or lower this one's capacity with `admin member add`."
      - alert: LocalemixPlayersRefused
        expr: sum without (site) (localemix_site_refused_players) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} players are being refused for load."
          action: "Add the mixers that `localemix admin capacity` recommends."
      - alert: LocalemixPairsMissBudget
        # Conflicts depend on where the sites are, so they alone raise no alert.
        expr: >-
          sum without (cause) (localemix_pair_miss_ratio) > 0.05 and
          sum without (cause) (localemix_pair_miss_ratio{cause!="conflict"}) > 0.03 and
          localemix_measured_listeners >= 50
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Clients measure over 5% of the feasible pairs beyond 150 ms."
          action: "See the causes in `localemix admin delays`, and docs/runbook.md."
      - alert: LocalemixSiteNeedsMixers
        expr: localemix_site_recommended_mixers > (localemix_site_available_mixers > 0)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The site needs {{ $value }} mixers for its players and the reserve."
          action: "Add the mixers that `localemix admin capacity` recommends."
      - alert: LocalemixVersionsDiffer
        expr: count(count by (version) (localemix_build_info)) > 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The servers run several releases."
          action: "Finish the upgrade. localemix_build_info lists the releases."
      - alert: LocalemixServerProtocolMismatch
        expr: rate(localemix_peer_packets_dropped_total{cause="wrong_version"}[2m]) > 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Another server uses a different wire protocol."
          action: "Finish the upgrade. localemix_build_info lists the releases."
      - alert: LocalemixClientProtocolMismatch
        expr: sum(rate(localemix_client_packets_dropped_total{cause="wrong_version"}[2m])) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Clients with a different wire protocol are being refused."
          action: "Ship the client library of the servers' release."
      - alert: LocalemixDelayOverBudget
        expr: localemix_pairs_over_budget_ratio{cause="placement"} > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of the pairs exceed 150 ms although a route within it exists."
          action: "See the causes in `localemix admin delays`, and docs/runbook.md."
      - alert: LocalemixCityOverBudget
        expr: localemix_city_over_budget_listeners > 0.5 * (localemix_city_listeners >= 20)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Most clients near this site measure a voice beyond 150 ms."
          action: "See the causes in `localemix admin delays`, and docs/runbook.md."
      - alert: LocalemixFailoversSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (rate(localemix_failover_gap_seconds_bucket[10m]))) > 0.6
          and on () sum(increase(localemix_failover_gap_seconds_count[10m])) >= 100
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of the failovers left a gap of more than 600 ms."
          action: "Add capacity near the site that `localemix admin failovers` names."
      - alert: LocalemixKeysExpiring
        expr: localemix_keys_remaining_seconds < 48 * 3600
        labels: { severity: critical }
        annotations:
          summary: "The mixer's last token key or peer key expires within 48 hours."
          action: "Compare the key files and the clocks."
      - alert: LocalemixFramesLate
        expr: rate(localemix_frames_late_total[2m]) > 0.01 * rate(localemix_frames_decoded_total[2m])
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Over 1% of voice frames miss their mix."
          action: "Look for jitter between sites, and for busy hosts."
      - alert: LocalemixDatagramsDropped
        expr: rate(localemix_datagrams_dropped_total{cause!="lease_expired"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The mixer's kernel drops datagrams."
          action: "Raise the settings that the log's socket_buffer_is_capped names."
      - alert: LocalemixPeerAuthenticationFailing
        expr: rate(localemix_peer_packets_dropped_total{cause="forged"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Packets from another server fail authentication."
          action: "Compare the key files and the clocks."
      - alert: LocalemixEpochNotStored
        expr: localemix_mixer_stored_epoch < (localemix_mixer_epoch offset 1m)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The mixer cannot write its epoch file."
          action: "Repair the disk. The server keeps serving."
      - alert: LocalemixNoLeader
        expr: absent(localemix_controller_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No controller leads, so the locale map is frozen."
          action: "See docs/runbook.md#etcd."
      - alert: LocalemixEtcdUnavailable
        expr: localemix_state{state="no-quorum"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The controller reaches no etcd quorum."
          action: "See docs/runbook.md#etcd."
      - alert: LocalemixEtcdReadOnly
        expr: localemix_state{state="etcd-read-only"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "etcd refuses writes, probably because of its space alarm."
          action: "See docs/runbook.md#etcd."
      - alert: LocalemixEtcdLostData
        expr: localemix_state{state=~"etcd-lost-data|etcd-corrupt"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "etcd no longer holds the committed map."
          action: "See docs/runbook.md#etcd."
      - alert: LocalemixBackupFailing
        expr: localemix_controller_backup_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The controller cannot write to its backup directory."
          action: "Repair the disk. The server keeps serving."
      - alert: LocalemixEtcdMemberDown
        expr: max by (member) (localemix_etcd_member_up) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "No controller can read from this etcd member."
          action: "Read the member's log and restart it."
      - alert: LocalemixSiteDown
        expr: localemix_site_reporting_mixers == 0 and localemix_site_mixers > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No mixer of the site reports to the leader."
          action: "Read the server's log and restart it. Listeners have already failed over."
      - alert: LocalemixNoFailoverCapacity
        expr: >-
          sum without (site) (localemix_site_listeners) >
          sum without (site) (localemix_site_capacity_listeners) -
          max without (site) (localemix_site_capacity_listeners)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The listeners would not fit without the largest site."
          action: "Add mixers outside the largest site."
