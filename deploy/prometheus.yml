# A Prometheus configuration for one node on this machine. Add a target for each further node's api.listen.
# Each node must list Prometheus's address in the table [api.limits] of its config.toml. If that has no such table, end it with:
#   [api.limits]
#   monitors = ["127.0.0.1"]
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml
  # - alerts-ethereum.yml

scrape_configs:
  - job_name: tidewater
    static_configs:
      - targets: ["127.0.0.1:7401"]
  # On an Ethereum chain, also the adapter and its engine:
  # - job_name: tidewater-ethereum
  #   static_configs:
  #     - targets: ["127.0.0.1:8545", "127.0.0.1:8551"]
