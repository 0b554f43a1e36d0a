groups:
  - name: tidewater-ethereum
    rules:
      - alert: TidewaterEthereumDown
        expr: up{job="tidewater-ethereum"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer; its log says why."
      - alert: TidewaterAdapterNotReady
        expr: tidewater_evm_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} serves no wallets; /readyz says why."
      - alert: TidewaterAdapterClockIsOff
        # A fragment normally takes some tens of milliseconds to come.
        expr: min_over_time(tidewater_evm_log_age_seconds[1m]) > 1 or max_over_time(tidewater_evm_log_age_seconds[1m]) < -0.05
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the log's time, so pending nonces are late or stale."
      - alert: TidewaterEthereumBlocksFull
        expr: avg_over_time(tidewater_ethrex_gas_used_ratio[5m]) > 0.9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The blocks of {{ $labels.instance }} stay full, so fees rise and sends wait."
      - alert: TidewaterEthereumDoesNotSettle
        expr: tidewater_ethrex_latest_block - tidewater_ethrex_finalized_block > 150
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has five minutes of unsettled blocks, so withdrawals wait; check the ledger."
