global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tidewire
    static_configs:
      - targets: ["tidewire:7401"]
    authorization:
      credentials_file: /run/secrets/token
