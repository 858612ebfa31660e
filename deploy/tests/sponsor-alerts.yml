# For `promtool test rules`.

rule_files: [../sponsor-alerts.yml]

tests:
  - name: an ailing sponsor raises each alert, and a sound one none
    interval: 1m
    input_series:
      - {series: 'up{job="tidewire-sponsor", instance="ailing"}', values: 0x20}
      - {series: 'up{job="tidewire-sponsor", instance="sound"}', values: 1x20}
      - {series: 'tidewire_sponsor_ready{instance="ailing"}', values: 0x20}
      - {series: 'tidewire_sponsor_ready{instance="sound"}', values: 1x20}
      - {series: 'tidewire_sponsor_halted{instance="ailing"}', values: 1x20}
      - {series: 'tidewire_sponsor_halted{instance="sound"}', values: 0x20}
      - {series: 'tidewire_sponsor_granted_seconds{instance="ailing"}', values: 86400x20}
      - {series: 'tidewire_sponsor_granted_seconds{instance="sound"}', values: 864000x20}
      - {series: 'tidewire_sponsor_node_silence_seconds{instance="ailing"}', values: 0+60x20}
      - {series: 'tidewire_sponsor_node_silence_seconds{instance="sound"}', values: 1x20}
      - {series: 'tidewire_sponsor_budget_bytes_per_second{instance="ailing"}', values: 1000x20}
      - {series: 'tidewire_sponsor_budget_bytes_per_second{instance="sound"}', values: 1000x20}
      - {series: 'tidewire_sponsor_used_bytes_total{instance="ailing", account="7"}', values: 0+27000x20}
      - {series: 'tidewire_sponsor_used_bytes_total{instance="ailing", account="8"}', values: 0+27000x20}
      - {series: 'tidewire_sponsor_used_bytes_total{instance="sound", account="9"}', values: 0+27000x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: [{labels: '{instance="ailing"}', value: 6}]
