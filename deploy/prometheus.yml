# A whole Prometheus configuration for a few nodes. The rules expect the job to be called tidewire.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  # With sponsors:
  # - sponsor-alerts.yml

scrape_configs:
  - job_name: tidewire
    static_configs:
      - targets: ["127.0.0.1:7401"]
    # For nodes that have a token:
    # authorization:
    #   credentials_file: /etc/prometheus/tidewire-token
  # With sponsors, each at the address of its --metrics:
  # - job_name: tidewire-sponsor
  #   static_configs:
  #     - targets: ["127.0.0.1:7411"]
