# promtool test rules deploy/alerts-ethereum-test.yml
rule_files: [alerts-ethereum.yml]
evaluation_interval: 5s

tests:
  - name: a clock that is off in either direction is named, and one pause of the log is not
    interval: 5s
    input_series:
      - { series: 'tidewater_evm_log_age_seconds{instance="fast"}', values: 2x40 }
      - { series: 'tidewater_evm_log_age_seconds{instance="slow"}', values: -1x40 }
      - { series: 'tidewater_evm_log_age_seconds{instance="right"}', values: 0.05x15 3x4 0.05x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="TidewaterAdapterClockIsOff"})
        eval_time: 100s
        exp_samples: [{ labels: '{instance="fast"}', value: 1 }, { labels: '{instance="slow"}', value: 1 }]

  - name: each trouble fires its alert, and a sound copy none
    interval: 5s
    input_series:
      - { series: 'up{job="tidewater-ethereum",instance="bad"}', values: 0x90 }
      - { series: 'tidewater_evm_ready{instance="bad"}', values: 0x90 }
      - { series: 'tidewater_ethrex_gas_used_ratio{instance="bad"}', values: 1x90 }
      - { series: 'tidewater_ethrex_latest_block{instance="bad"}', values: 10+2.5x90 }
      - { series: 'tidewater_ethrex_finalized_block{instance="bad"}', values: 0x90 }
      - { series: 'up{job="tidewater-ethereum",instance="sound"}', values: 1x90 }
      - { series: 'tidewater_evm_ready{instance="sound"}', values: 1x90 }
      - { series: 'tidewater_ethrex_gas_used_ratio{instance="sound"}', values: 0.5x90 }
      - { series: 'tidewater_ethrex_latest_block{instance="sound"}', values: 10+2.5x90 }
      - { series: 'tidewater_ethrex_finalized_block{instance="sound"}', values: 0+2.5x90 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{ labels: '{instance="bad"}', value: 4 }]
