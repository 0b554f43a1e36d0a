# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: one node that is cut off is not a stalled chain
    interval: 5s
    input_series:
      - { series: 'tidewater_idle_seconds{instance="a"}', values: 0+5x30 }
      - { series: 'tidewater_idle_seconds{instance="b"}', values: 0x20 5+5x9 }
      - { series: 'tidewater_ready{instance="a"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 90s, alertname: TidewaterChainStalled, exp_alerts: [] }
      - eval_time: 90s
        alertname: TidewaterNotReady
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: a is behind or cut off. }
      - eval_time: 120s
        alertname: TidewaterChainStalled
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No node has seen the log grow for 5 s. }

  - name: a flood from strangers is no reason to wake anyone
    interval: 5s
    input_series:
      - { series: 'tidewater_queue_overflows_total{instance="a", queue="strangers"}', values: 0+100x60 }
      - { series: 'tidewater_queue_overflows_total{instance="a", queue="votes"}', values: 0+1x60 }
    alert_rule_test:
      - eval_time: 4m
        alertname: TidewaterQueueOverflows
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, queue: votes }
            exp_annotations: { summary: a drops work from its votes queue. }
