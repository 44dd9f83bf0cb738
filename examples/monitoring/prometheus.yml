# Run `prometheus --config.file=prometheus.yml` beside a cluster that `silt up` has started with its default ports.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: silt
    static_configs:
      # Each node's `http` in silt.nodes.
      - targets: ["127.0.0.1:5935", "127.0.0.1:5937", "127.0.0.1:5939", "127.0.0.1:5941", "127.0.0.1:5943", "127.0.0.1:5973", "127.0.0.1:5975"]
