groups:
  - name: tidewater-node
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TidewaterNotReady
        expr: tidewater_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is behind or cut off."
      - alert: TidewaterDiskStalled
        expr: tidewater_disk_stalled == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its journal, so it does not vote."
      - alert: TidewaterSlowSyncs
        expr: histogram_quantile(0.99, rate(tidewater_stage_seconds_bucket{stage="sync"}[5m])) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over 20 ms."
      - alert: TidewaterQueueOverflows
        expr: rate(tidewater_queue_overflows_total{queue!~".*strangers"}[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops work from its {{ $labels.queue }} queue."

  - name: tidewater-chain
    rules:
      - alert: TidewaterChainStalled
        expr: min(tidewater_idle_seconds) > 5
        labels: { severity: critical }
        annotations:
          summary: "No node has seen the log grow for 5 s."
      - alert: TidewaterQuorumAtRisk
        expr: tidewater_gateways_alive - tidewater_quorum < 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} hears barely a quorum of gateways, or less."
      - alert: TidewaterSlowSaving
        expr: histogram_quantile(0.99, rate(tidewater_stage_seconds_bucket{stage="save"}[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} waits over 50 ms for receipts."
      - alert: TidewaterFrequentTakeovers
        expr: max(increase(tidewater_takeovers_total[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "More than five leaders have failed in ten minutes."
      - alert: TidewaterGatewayLied
        expr: max(increase(tidewater_offences_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A gateway has been proved a liar; `tidewater status` names it."

  - name: tidewater-ledger
    rules:
      - alert: TidewaterSettlementLate
        expr: tidewater_settlement_lag_seconds > 60
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has seen nothing settle for a minute."
      - alert: TidewaterScheduleRunningOut
        expr: tidewater_schedule_left_seconds < 180
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under three minutes of schedule left, and then refuses transactions."
      - alert: TidewaterLedgerStalled
        expr: max(changes(tidewater_ledger_height[1m])) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The base ledger makes no blocks."
