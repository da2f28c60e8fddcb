# Scrapes the witness on this machine. The alerts expect the job to have this name.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: hollowmere
    static_configs:
      - targets: ["127.0.0.1:7602"]
