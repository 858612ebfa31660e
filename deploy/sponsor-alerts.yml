# Prometheus's rules for `tidewire sponsor --metrics`. docs/sponsor.md says what to do about each.

groups:
  - name: tidewire-sponsor
    rules:
      - alert: TidewireSponsorDown
        expr: up{job="tidewire-sponsor"} == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: TidewireSponsorNotReady
        expr: tidewire_sponsor_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready, and its /readyz says why"

      - alert: TidewireSponsorHalted
        expr: tidewire_sponsor_halted == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has seen a payment under its grant that it did not make"

      - alert: TidewireSponsorGrantEnds
        expr: tidewire_sponsor_granted_seconds < 3 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a live grant for only {{ $value | humanizeDuration }}"

      - alert: TidewireSponsorNearItsBudget
        expr: |
          sum without (account) (rate(tidewire_sponsor_used_bytes_total[5m]))
            / tidewire_sponsor_budget_bytes_per_second > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its budget"

      - alert: TidewireSponsorHasNoNode
        expr: tidewire_sponsor_node_silence_seconds > 60
        labels: {severity: warning}
        annotations:
          summary: "No node has confirmed the time of {{ $labels.instance }} for {{ $value | humanizeDuration }}"
