# promtool test rules relay-alerts.test.yml
# Each alert is quiet at one time, and fires at a later one.
rule_files: [relay-alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - { series: 'up{instance="a",job="hollowmere-relay"}', values: 1x5 0x10 }
    alert_rule_test:
      - { alertname: HollowmereRelayDown, eval_time: 6m }
      - alertname: HollowmereRelayDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere-relay, severity: page }
            exp_annotations: { summary: "The relay does not answer." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_relay_phase{phase="serving",instance="a",job="hollowmere-relay"}', values: 1 1 0 1x5 0x10 }
    alert_rule_test:
      - { alertname: HollowmereRelayNotServing, eval_time: 8m }
      - alertname: HollowmereRelayNotServing
        eval_time: 14m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere-relay, severity: page, phase: serving }
            exp_annotations: { summary: "The relay has no current tick for its players." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_relay_loads_total{instance="a",job="hollowmere-relay"}', values: 1x20 2x20 3+1x10 }
    alert_rule_test:
      - { alertname: HollowmereRelayReloads, eval_time: 30m }
      - alertname: HollowmereRelayReloads
        eval_time: 50m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere-relay, severity: warn }
            exp_annotations: { summary: "The relay keeps falling so far behind that it fetches all scenes anew." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_relay_false_answers_total{instance="a",job="hollowmere-relay"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereRelayFedFalsely, eval_time: 5m }
      - alertname: HollowmereRelayFedFalsely
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere-relay, severity: page }
            exp_annotations: { summary: "The witness sent this relay what no certificate backs." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_gateway_in_line{instance="a",job="hollowmere-relay"}', values: 0 9 0x10 40x20 }
    alert_rule_test:
      - { alertname: HollowmereRelayFull, eval_time: 11m }
      - alertname: HollowmereRelayFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere-relay, severity: warn }
            exp_annotations: { summary: "Players or spectators wait for a place at this relay." }
