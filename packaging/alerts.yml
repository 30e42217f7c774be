# Prometheus alert rules. They expect every mixer and controller in one job named "localemix".
# docs/runbook.md says what to do about each alert.
groups:
  - name: localemix
    rules:
      - alert: LocalemixServerDown
        expr: up{job="localemix"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The server does not answer." }
      - alert: LocalemixMixerNotServing
        expr: localemix_mixer_serving == 0 unless localemix_mixer_draining == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The mixer runs but accepts no clients." }
      - alert: LocalemixMixerIsolated
        expr: localemix_mixer_isolated == 1
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "The mixer cannot reach most other sites." }
      - alert: LocalemixMixerBusy
        expr: avg_over_time(localemix_mixer_utilization_ratio[2m]) > 0.75
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The mixer is over 75% busy." }
      - alert: LocalemixVoicesRefused
        expr: rate(localemix_pair_slots_refused_total[1m]) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The mixer refuses voices for load." }
      - alert: LocalemixFramesLate
        expr: rate(localemix_frames_late_total[2m]) > 0.01 * rate(localemix_frames_decoded_total[2m])
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "Over 1% of voice frames miss their mix." }
      - alert: LocalemixDatagramsDropped
        expr: rate(localemix_datagrams_dropped_total{cause!="lease_expired"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "The mixer's kernel drops datagrams." }
      - alert: LocalemixPeerAuthenticationFailing
        expr: rate(localemix_peer_packets_dropped_total{cause="forged"}[1m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Packets from another server fail authentication." }
      - alert: LocalemixEpochNotStored
        expr: localemix_mixer_stored_epoch < (localemix_mixer_epoch offset 1m)
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The mixer cannot write its epoch file." }
      - alert: LocalemixNoLeader
        expr: absent(localemix_controller_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "No controller leads, so the locale map is frozen." }
      - alert: LocalemixEtcdUnavailable
        expr: localemix_controller_store_available == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The controller reaches no etcd quorum." }
      - alert: LocalemixSiteDown
        expr: localemix_site_reporting_mixers == 0 and localemix_site_mixers > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "No mixer of the site reports to the leader." }
      - alert: LocalemixNoFailoverCapacity
        expr: >-
          sum without (site) (localemix_site_listeners) >
          sum without (site) (localemix_site_capacity_listeners) -
          max without (site) (localemix_site_capacity_listeners)
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The listeners would not fit without the largest site." }
