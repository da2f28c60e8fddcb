# For a Prometheus that scrapes relays in a job called hollowmere-relay. What to do about each is under "Relays" in docs/reference/monitoring.md.
groups:
  - name: hollowmere-relay
    rules:
      - alert: HollowmereRelayDown
        expr: up{job="hollowmere-relay"} == 0 or absent(up{job="hollowmere-relay"})
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The relay does not answer." }

      - alert: HollowmereRelayNotServing
        expr: avg_over_time(hollowmere_relay_phase{phase="serving"}[2m]) < 0.5
        for: 2m
        labels: { severity: page }
        annotations: { summary: "The relay has no current tick for its players." }

      - alert: HollowmereRelayReloads
        expr: increase(hollowmere_relay_loads_total[15m]) > 3
        labels: { severity: warn }
        annotations: { summary: "The relay keeps falling so far behind that it fetches all scenes anew." }

      - alert: HollowmereRelayFedFalsely
        expr: increase(hollowmere_relay_false_answers_total[15m]) > 0
        labels: { severity: page }
        annotations: { summary: "The witness sent this relay what no certificate backs." }

      - alert: HollowmereRelayFull
        expr: >-
          avg_over_time(hollowmere_gateway_in_line{job="hollowmere-relay"}[5m]) > 0
          or rate(hollowmere_spectators_told_to_wait_total{job="hollowmere-relay"}[5m]) > 1
        for: 10m
        labels: { severity: warn }
        annotations: { summary: "Players or spectators wait for a place at this relay." }
