# An example for one group. List the http_address of every replica; the alert rules expect this job name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: rakestone
    # Remove these two keys for plaintext: loopback addresses, or tls = "off".
    scheme: https
    tls_config: { ca_file: ca.crt } # A copy of the key directory's file, beside this one.
    # With a copy of the view key, a scrape also has the series of each account.
    # authorization: { credentials_file: admin-view.key }
    static_configs:
      - targets: ["gateway-a:7003", "gateway-b:7003", "gateway-c:7003"]
