# Finds and scrapes every node. See docs/guide/watching.md#prometheus-and-grafana.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: tagalong
    authorization: {credentials_file: /etc/prometheus/tagalong.token}
    # Either regional is enough, and a node that both name is scraped once. Discovery has no default for the type.
    http_sd_configs:
      - {url: "https://r1.example.net:7480/v1/targets", authorization: {type: Bearer, credentials_file: /etc/prometheus/tagalong.token}}
      - {url: "https://r2.example.net:7480/v1/targets", authorization: {type: Bearer, credentials_file: /etc/prometheus/tagalong.token}}
