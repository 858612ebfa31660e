# For `promtool test rules`: the alerts whose causes take too long to stage on real nodes. check.py stages the others.

rule_files: [../alerts.yml]

tests:
  - name: three restarts are an alert, and one upgrade is none
    interval: 1m
    input_series:
      - {series: 'tidewire_uptime_seconds{instance="flapping"}', values: 600 30 90 20 80 10 70}
      - {series: 'tidewire_uptime_seconds{instance="upgraded"}', values: 600 30+60x5}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="TidewireRestarting", instance="flapping"}', value: 1}]

  - name: overhead counts only in heavy traffic
    interval: 1m
    input_series:
      - {series: 'tidewire_admitted_transactions_total{job="heavy", instance="wasteful"}', values: 0+420000x40}
      - {series: 'tidewire_peer_received_bytes_total{job="heavy", instance="wasteful", kind="duplicates"}', values: 0+21000000x40}
      - {series: 'tidewire_admitted_transactions_total{job="heavy", instance="thrifty"}', values: 0+420000x40}
      - {series: 'tidewire_peer_received_bytes_total{job="heavy", instance="thrifty", kind="probes"}', values: 0+3360000x40}
      - {series: 'tidewire_peer_received_bytes_total{job="heavy", instance="thrifty", kind="transactions"}', values: 0+168000000x40}
      - {series: 'tidewire_admitted_transactions_total{job="light", instance="idle"}', values: 0+60x40}
      - {series: 'tidewire_peer_received_bytes_total{job="light", instance="idle", kind="probes"}', values: 0+60000x40}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{alertname="TidewireHighOverhead", instance="wasteful"}', value: 1}]

  - name: a fifth of the answers being slow is an alert, and a fiftieth is none
    interval: 1m
    input_series:
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="slow", le="0.5"}', values: 0+80x20}
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="slow", le="1"}', values: 0+100x20}
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="slow", le="+Inf"}', values: 0+100x20}
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="fast", le="0.5"}', values: 0+98x20}
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="fast", le="1"}', values: 0+100x20}
      - {series: 'tidewire_submission_duration_seconds_bucket{instance="fast", le="+Inf"}', values: 0+100x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TidewireSlowAnswers", instance="slow"}', value: 1}]

  - name: old arrivals are an alert, unless the node is catching up
    interval: 1m
    input_series:
      - {series: 'tidewire_delivery_seconds_bucket{instance="slow", le="10"}', values: 0+80x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="slow", le="30"}', values: 0+100x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="slow", le="+Inf"}', values: 0+100x20}
      - {series: 'tidewire_ready{instance="slow"}', values: 1x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="fast", le="10"}', values: 0+98x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="fast", le="30"}', values: 0+100x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="fast", le="+Inf"}', values: 0+100x20}
      - {series: 'tidewire_ready{instance="fast"}', values: 1x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="catching up", le="10"}', values: 0+0x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="catching up", le="30"}', values: 0+100x20}
      - {series: 'tidewire_delivery_seconds_bucket{instance="catching up", le="+Inf"}', values: 0+100x20}
      - {series: 'tidewire_ready{instance="catching up"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname="TidewireSlowDelivery", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TidewireSlowDelivery", instance="slow"}', value: 1}]

  - name: damage is an alert for an hour
    interval: 1m
    input_series:
      - {series: 'tidewire_pool_damage_total{instance="lately"}', values: 0x60 1x30}
      - {series: 'tidewire_pool_damage_total{instance="long ago"}', values: 1x90}
      - {series: 'tidewire_uptime_seconds{instance="lately"}', values: 0+60x90}
      - {series: 'tidewire_uptime_seconds{instance="long ago"}', values: 0+60x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: [{labels: '{alertname="TidewireDamage", instance="lately"}', value: 1}]

  - name: dead letters are an alert until they are removed, and those that could not be kept for an hour
    interval: 1m
    input_series:
      - {series: 'tidewire_dead_letters{instance="kept"}', values: 2x90}
      - {series: 'tidewire_dead_letters{instance="removed"}', values: 2x80 0x9}
      - {series: 'tidewire_dead_letters_dropped_total{instance="lately"}', values: 0x60 1x30}
      - {series: 'tidewire_dead_letters_dropped_total{instance="long ago"}', values: 1x90}
      - {series: 'tidewire_uptime_seconds{instance="lately"}', values: 0+60x90}
      - {series: 'tidewire_uptime_seconds{instance="long ago"}', values: 0+60x90}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="TidewireDeadLetters", instance="kept"}', value: 1}
          - {labels: '{alertname="TidewireDeadLetters", instance="lately"}', value: 1}

  - name: grants that could overfill the pool are an alert
    interval: 1m
    input_series:
      - {series: 'tidewire_pool_granted_disk_bytes{instance="small"}', values: 40x2}
      - {series: 'tidewire_pool_granted_disk_bytes{instance="large"}', values: 40x2}
      - {series: 'tidewire_pool_max_disk_bytes{instance="small"}', values: 32x2}
      - {series: 'tidewire_pool_max_disk_bytes{instance="large"}', values: 64x2}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: [{labels: '{alertname="TidewireGrantsExceedPool", instance="small"}', value: 1}]

  - name: traffic that would fill the pool is an alert if it lasts
    interval: 1m
    input_series:
      - {series: 'tidewire_pool_needed_disk_bytes{instance="grown"}', values: 25 70x5}
      - {series: 'tidewire_pool_needed_disk_bytes{instance="burst"}', values: 25 25 25 70 70 25}
      - {series: 'tidewire_pool_max_disk_bytes{instance="grown"}', values: 32x6}
      - {series: 'tidewire_pool_max_disk_bytes{instance="burst"}', values: 32x6}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="TidewirePoolTooSmall", instance="grown"}', value: 1}]

  - name: a gap that lasts is an alert with its peer and range, and so is a lasting refusal without one
    interval: 1m
    input_series:
      - {series: 'tidewire_gap_age_seconds{instance="bereaved", peer="0123456789", address="a:1", cause="held_alone"}', values: 0+60x20}
      - {series: 'tidewire_gap_from_timestamp_seconds{instance="bereaved", peer="0123456789", address="a:1", cause="held_alone"}', values: 86400x20}
      - {series: 'tidewire_gap_to_timestamp_seconds{instance="bereaved", peer="0123456789", address="a:1", cause="held_alone"}', values: 86416x20}
      - {series: 'tidewire_partial{instance="beside"}', values: 1x20}
      - {series: 'tidewire_ready{instance="beside"}', values: 1x20}
      - {series: 'tidewire_gaps{instance="beside"}', values: 0x20}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing", alertname="TidewirePartial"})
        eval_time: 20m
        exp_samples: [{labels: '{alertname="TidewirePartial", instance="beside"}', value: 1}]
    alert_rule_test:
      - alertname: TidewireGap
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: bereaved, peer: "0123456789", address: "a:1", cause: held_alone, severity: warning}
            exp_annotations:
              summary: "bereaved and its peers refuse digests: the peer 01234567 a:1 left 10m 0s ago, and may have held more"
              description: The gap is from 1970-01-02 00:00:00 +0000 UTC to 1970-01-02 00:00:16 +0000 UTC.
              runbook: docs/runbook.md#a-gap
