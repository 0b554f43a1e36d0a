# A Prometheus configuration for one node on this machine. Add a target for each further node's api.listen.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewater
    static_configs:
      - targets: ["127.0.0.1:7401"]
