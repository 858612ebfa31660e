# One node, with Prometheus and Grafana to watch it. docs/installing.md says how to start it.

name: tidewire

services:
  tidewire:
    image: tidewire:0.3.0
    pull_policy: never
    environment:
      TIDEWIRE_API: "[::]:7401"
      TIDEWIRE_API_TOKEN_FILE: /run/secrets/token
      TIDEWIRE_ADMIN_TOKEN_FILE: /run/secrets/admin-token
      # Taken from your environment, like seed.example.org:7400. For a network of one, remove this.
      TIDEWIRE_SEED: ${TIDEWIRE_SEED-}
      # Lets peers recognise the node after a reboot. No clone of the volume may have the same file.
      # TIDEWIRE_KEY_FILE: /var/lib/tidewire/key
      # To be a listener, set these too, and publish port 7400.
      # TIDEWIRE_LISTEN: "[::]:7400"
      # TIDEWIRE_ADVERTISE: relay.example.org:7400
    ports: ["127.0.0.1:7401:7401"]
    volumes: ["pool:/var/lib/tidewire"]
    secrets: [token, admin-token]
    healthcheck:
      test: [CMD, tidewire, status]
      interval: 15s
      start_period: 1m
    # A stopping node hands on what only it holds, and then syncs its disk.
    stop_grace_period: 30s
    restart: unless-stopped
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]

  prometheus:
    image: prom/prometheus:v3.5.0
    ports: ["127.0.0.1:9090:9090"]
    volumes:
      - ./prometheus.yml:/etc/prometheus/prometheus.yml:ro
      - ../alerts.yml:/etc/prometheus/alerts.yml:ro
      - series:/prometheus
    secrets: [token]
    restart: unless-stopped

  grafana:
    image: grafana/grafana:12.1.0
    # Anyone on this machine may look. There is no account, and so no default password.
    environment:
      GF_AUTH_ANONYMOUS_ENABLED: "true"
      GF_AUTH_DISABLE_LOGIN_FORM: "true"
      GF_SECURITY_DISABLE_INITIAL_ADMIN_CREATION: "true"
      GF_DASHBOARDS_DEFAULT_HOME_DASHBOARD_PATH: /etc/grafana/dashboards/tidewire.json
    ports: ["127.0.0.1:3000:3000"]
    volumes:
      - ./grafana/datasource.yml:/etc/grafana/provisioning/datasources/tidewire.yml:ro
      - ./grafana/dashboards.yml:/etc/grafana/provisioning/dashboards/tidewire.yml:ro
      - ../dashboard.json:/etc/grafana/dashboards/tidewire.json:ro
    restart: unless-stopped

volumes:
  pool:
  series:

secrets:
  token:
    file: secrets/token
  admin-token:
    file: secrets/admin-token
