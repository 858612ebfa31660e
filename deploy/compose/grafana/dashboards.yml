apiVersion: 1
providers:
  - name: Tidewire
    type: file
    options:
      path: /etc/grafana/dashboards
