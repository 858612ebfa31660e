# Prometheus alerts for Tidewire. Each names its section of the runbook.

groups:
  - name: tidewire
    rules:
      - alert: TidewireDown
        expr: up{job="tidewire"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/runbook.md#a-node-is-down

      - alert: TidewireRestarting
        expr: resets(tidewire_uptime_seconds[30m]) >= 3
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps restarting"
          runbook: docs/runbook.md#a-node-is-down

      - alert: TidewireBusy
        expr: avg_over_time(tidewire_busy[5m]) > 0.5
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is turning clients away most of the time"
          runbook: docs/runbook.md#a-node-is-busy

      - alert: TidewireNotReady
        expr: tidewire_ready == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          runbook: docs/runbook.md#a-node-is-not-ready

      - alert: TidewireGap
        expr: tidewire_gap_age_seconds > 300
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} and its peers refuse digests: the peer {{ printf "%.8s" $labels.peer }} {{ $labels.address }}
            left {{ $value | humanizeDuration }} ago, and may have held more
          description: >-
            {{ $which := printf "{instance=%q,peer=%q,address=%q,cause=%q}" $labels.instance $labels.peer $labels.address $labels.cause -}}
            The gap is from {{ range printf "tidewire_gap_from_timestamp_seconds%s" $which | query }}{{ .Value | humanizeTimestamp }}{{ end }}
            to {{ range printf "tidewire_gap_to_timestamp_seconds%s" $which | query }}{{ .Value | humanizeTimestamp }}{{ end }}.
          runbook: docs/runbook.md#a-gap

      # The cause is mostly a gap at a peer, which only that peer's operator can end.
      - alert: TidewirePartial
        expr: tidewire_partial == 1 and tidewire_ready == 1 and tidewire_gaps == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is ready, but refuses digests of the whole pool"
          runbook: docs/runbook.md#a-gap

      - alert: TidewireRefusingSubmissions
        expr: |
          sum without (code) (rate(tidewire_submissions_total{code="busy"}[5m]))
            / sum without (code) (rate(tidewire_submissions_total[5m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers busy to {{ $value | humanizePercentage }} of submissions"
          runbook: docs/runbook.md#a-node-is-busy

      # Not the 99th percentile, which children that wait for their parents would decide.
      - alert: TidewireSlowAnswers
        expr: histogram_quantile(0.9, rate(tidewire_submission_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps a tenth of its clients waiting for over half a second"
          runbook: docs/runbook.md#a-node-is-busy

      # At 100,000 tx/s the default pool is full after 11 minutes.
      - alert: TidewirePoolTooSmall
        expr: tidewire_pool_needed_disk_bytes > tidewire_pool_max_disk_bytes
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The pool of {{ $labels.instance }} will fill up: this traffic needs a max-pool-size of {{ $value | humanize1024 }}B"
          runbook: docs/runbook.md#the-size-of-the-pool

      # A leaked key can use all of its budget at once.
      - alert: TidewireGrantsExceedPool
        expr: tidewire_pool_granted_disk_bytes > tidewire_pool_max_disk_bytes
        labels: {severity: warning}
        annotations:
          summary: "The grants could overfill the pool of {{ $labels.instance }}: they need a max-pool-size of {{ $value | humanize1024 }}B"
          runbook: docs/runbook.md#the-size-of-the-pool

      # Clients are refused from about 0.9.
      - alert: TidewirePoolNearlyFull
        expr: tidewire_pool_disk_bytes / tidewire_pool_max_disk_bytes > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The pool of {{ $labels.instance }} has nearly reached max-pool-size"
          runbook: docs/runbook.md#a-full-disk

      # Damage that is found while starting is counted before the first scrape, and shows as no increase.
      - alert: TidewireDamage
        expr: |
          tidewire_pool_damage_total > 0
            and (increase(tidewire_pool_damage_total[1h]) > 0 or tidewire_uptime_seconds < 3600)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damage on its disk"
          runbook: docs/runbook.md#damage

      # It lasts until they have been removed. Those that could not be kept count for an hour.
      - alert: TidewireDeadLetters
        expr: |
          tidewire_dead_letters > 0
            or tidewire_dead_letters_dropped_total > 0
              and (increase(tidewire_dead_letters_dropped_total[1h]) > 0 or tidewire_uptime_seconds < 3600)
        labels: {severity: critical}
        annotations:
          summary: "Payments that {{ $labels.instance }} had accepted have expired, and may have reached nobody"
          runbook: docs/runbook.md#dead-letters

      - alert: TidewireWrongClock
        expr: abs(tidewire_clock_ahead_seconds) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from its peers'"
          runbook: docs/runbook.md#a-wrong-clock

      - alert: TidewireFewPeers
        expr: tidewire_peers{direction="outbound"} < tidewire_max_peers{direction="outbound"} / 2
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under half of its outbound links"
          runbook: docs/runbook.md#too-few-peers

      - alert: TidewirePinnedPeerMissing
        expr: tidewire_pinned_peers{state="unlinked"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no link to {{ $value }} of its pinned peers"
          runbook: docs/runbook.md#a-pinned-peer-is-missing

      - alert: TidewireUnreachable
        expr: tidewire_reachable == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} listens, but peers cannot dial it"
          runbook: docs/runbook.md#nobody-can-dial-a-listener

      # A node whose peers all withhold looks healthy to itself. This needs three nodes or more.
      - alert: TidewireCutOff
        expr: |
          rate(tidewire_admitted_transactions_total[5m])
            < on (job) group_left () (quantile by (job) (0.5, rate(tidewire_admitted_transactions_total[5m])) > 1) / 2
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} hears under half of what your other nodes do"
          runbook: docs/runbook.md#too-few-peers

      # Not the 99th percentile, which one short catch-up would decide for five minutes.
      - alert: TidewireSlowDelivery
        expr: histogram_quantile(0.9, rate(tidewire_delivery_seconds_bucket[5m])) > 10 and tidewire_ready == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A tenth of the transactions are over 10 s old when they reach {{ $labels.instance }}"
          runbook: docs/runbook.md#slow-delivery

      # It is about 8 B at the peak. In light traffic the links' own cost outweighs it.
      - alert: TidewireHighOverhead
        expr: |
          sum without (kind) (rate(tidewire_peer_received_bytes_total{kind!="transactions"}[5m]))
            / (rate(tidewire_admitted_transactions_total[5m]) > 1000) > 40
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives {{ $value | humanize }} B of overhead for each transaction"
          runbook: docs/runbook.md#high-overhead
