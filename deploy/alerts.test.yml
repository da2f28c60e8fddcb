# promtool test rules alerts.test.yml
# Each alert is quiet at one time, and fires at a later one.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 1m
    input_series:
      - { series: 'hollowmere_checkpoint_running_seconds{instance="a",job="hollowmere"}', values: 0 12 0 12 0 30+60x10 }
      - { series: 'hollowmere_log_write_running_seconds{instance="b",job="hollowmere"}', values: 0 2 0 2 0 0 20+60x9 }
    alert_rule_test:
      - { alertname: HollowmereDiskHung, eval_time: 5m }
      - alertname: HollowmereDiskHung
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "A write to the state, the log or the key's folder does not end." }
          - exp_labels: { instance: b, job: hollowmere, severity: page }
            exp_annotations: { summary: "A write to the state, the log or the key's folder does not end." }

  - interval: 1m
    input_series:
      - { series: 'up{instance="a",job="hollowmere"}', values: 1x5 0x10 }
    alert_rule_test:
      - { alertname: HollowmereWitnessDown, eval_time: 6m }
      - alertname: HollowmereWitnessDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "The witness does not answer." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_phase{phase="no_quorum",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereWorldHalted, eval_time: 5m }
      - alertname: HollowmereWorldHalted
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, phase: no_quorum }
            exp_annotations: { summary: "This witness reaches no quorum." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_awaits_consent{witness="ada",instance="a",job="hollowmere"}', values: 0x15 }
      - { series: 'hollowmere_witness_awaits_consent{witness="bram",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereAwaitsConsent, eval_time: 5m }
      - alertname: HollowmereAwaitsConsent
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, witness: bram }
            exp_annotations: { summary: "The world is halted, and bram has lost its log." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_needs_vouch{witness="bram",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereNeedsVouch, eval_time: 5m }
      - alertname: HollowmereNeedsVouch
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, witness: bram }
            exp_annotations: { summary: "The world is halted, and bram waits for sure witnesses or for `hollowmere vouch`." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_phase{phase="split_vote",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereSplitVote, eval_time: 5m }
      - alertname: HollowmereSplitVote
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, phase: split_vote }
            exp_annotations: { summary: "No state hash has a quorum." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_phase{phase="stopped",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereStopped, eval_time: 5m }
      - alertname: HollowmereStopped
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, phase: stopped }
            exp_annotations: { summary: "This witness has stopped signing, and `hollowmere status` says why." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_divergences_total{instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereDiverged, eval_time: 5m }
      - alertname: HollowmereDiverged
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "This witness computed a result that was not the quorum's." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_phase{phase="twin",instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereKeyUsedTwice, eval_time: 5m }
      - alertname: HollowmereKeyUsedTwice
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page, phase: twin }
            exp_annotations: { summary: "Another process uses this witness's key." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_phase{phase="signing",instance="a",job="hollowmere"}', values: 1 0x4 1 0x20 }
      - { series: 'hollowmere_phase{phase="following",instance="a",job="hollowmere"}', values: 0x30 }
      - { series: 'hollowmere_phase{phase="signing",instance="leaver",job="hollowmere"}', values: 0x30 }
      - { series: 'hollowmere_phase{phase="retired",instance="leaver",job="hollowmere"}', values: 1x30 }
    alert_rule_test:
      - { alertname: HollowmereNotSigning, eval_time: 12m }
      - alertname: HollowmereNotSigning
        eval_time: 18m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "This witness has not done its job for ten minutes." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_newest_tick{step="due",instance="a",job="hollowmere"}', values: 100+100x20 }
      - { series: 'hollowmere_newest_tick{step="saved",instance="a",job="hollowmere"}', values: 0+50x5 250x15 }
      - { series: 'hollowmere_phase{phase="downloading",instance="a",job="hollowmere"}', values: 0x7 1 0x12 }
    alert_rule_test:
      - { alertname: HollowmereTicksStalled, eval_time: 9m }
      - alertname: HollowmereTicksStalled
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "Ticks are due, and none is being saved here." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_signing{witness="a",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="b",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="c",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="d",instance="a",job="hollowmere"}', values: 1x5 0x15 }
      - { series: 'hollowmere_quorum{instance="a",job="hollowmere"}', values: 3x20 }
      - { series: 'hollowmere_is_witness{instance="a",job="hollowmere"}', values: 1x20 }
    alert_rule_test:
      - { alertname: HollowmereQuorumThin, eval_time: 9m }
      - alertname: HollowmereQuorumThin
        eval_time: 12m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "Two thirds of the spare witnesses are gone." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_tick_seconds_bucket{le="2.0",instance="a",job="hollowmere"}', values: 0+100x10 1090+90x20 }
      - { series: 'hollowmere_tick_seconds_count{instance="a",job="hollowmere"}', values: 0+100x31 }
    alert_rule_test:
      - { alertname: HollowmereTicksLate, eval_time: 10m }
      - alertname: HollowmereTicksLate
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "Over 1% of ticks take more than 2 s." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_rules_version{which="adopted",instance="a",job="hollowmere"}', values: 2x5 3x5 }
      - { series: 'hollowmere_rules_version{which="built",instance="a",job="hollowmere"}', values: 2x11 }
    alert_rule_test:
      - { alertname: HollowmereRulesVersionMissing, eval_time: 5m }
      - alertname: HollowmereRulesVersionMissing
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "This build lacks the rules that were adopted." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_restarts_total{instance="a",job="hollowmere"}', values: 0x5 1x10 }
    alert_rule_test:
      - { alertname: HollowmereDiskFailing, eval_time: 5m }
      - alertname: HollowmereDiskFailing
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "The witness started again after a disk error." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_disk_free_bytes{folder="archive",instance="a",job="hollowmere"}', values: 500000000000x60 500000000000-1000000000x120 }
    alert_rule_test:
      - { alertname: HollowmereDiskFilling, eval_time: 60m }
      - alertname: HollowmereDiskFilling
        eval_time: 170m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn, folder: archive }
            exp_annotations: { summary: "A disk is nearly full, or will be within a day." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_history_archive_failing{instance="a",job="hollowmere"}', values: 0x5 1x20 }
    alert_rule_test:
      - { alertname: HollowmereArchiveFailing, eval_time: 12m }
      - alertname: HollowmereArchiveFailing
        eval_time: 18m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "The archive cannot be written or listed." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_history_missing_ticks{instance="a",job="hollowmere"}', values: 1000-10x60 400x90 }
      - { series: 'hollowmere_history_damaged_segments{instance="a",job="hollowmere"}', values: 0x151 }
    alert_rule_test:
      - { alertname: HollowmereHistoryIncomplete, eval_time: 60m }
      - alertname: HollowmereHistoryIncomplete
        eval_time: 140m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "History has holes that are not being filled." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_history_slack_shortfall_seats{instance="a",job="hollowmere"}', values: 0x60 2x140 }
      - { series: 'hollowmere_history_sharing_stuck{instance="a",job="hollowmere"}', values: 0x60 1x140 }
    alert_rule_test:
      - { alertname: HollowmereHistoryThin, eval_time: 80m }
      - { alertname: HollowmereSharingStuck, eval_time: 170m }
      - alertname: HollowmereHistoryThin
        eval_time: 100m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "A chapter of shared history has less than its slack." }
      - alertname: HollowmereSharingStuck
        eval_time: 190m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "Old chapters stay whole, so the archive grows at the full rate." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_actions_refused_total{reason="busy",instance="a",job="hollowmere"}', values: 0x10 600+600x20 }
    alert_rule_test:
      - { alertname: HollowmerePlayersRefused, eval_time: 10m }
      - alertname: HollowmerePlayersRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn, reason: busy }
            exp_annotations: { summary: "Actions are refused as busy." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_gateway_busy{instance="a",job="hollowmere"}', values: 0x4 1 0x4 1x15 }
    alert_rule_test:
      - { alertname: HollowmereGatewayBusy, eval_time: 11m }
      - alertname: HollowmereGatewayBusy
        eval_time: 22m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "The public port is at one of its limits." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_clock_ahead_seconds{instance="a",job="hollowmere"}', values: 0.1x5 -600x10 }
    alert_rule_test:
      - { alertname: HollowmereClockWrong, eval_time: 6m }
      - alertname: HollowmereClockWrong
        eval_time: 8m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: page }
            exp_annotations: { summary: "This machine's clock disagrees with the other witnesses'." }

  - interval: 5m
    input_series:
      - { series: 'hollowmere_is_witness{instance="a",job="hollowmere"}', values: 1x320 }
      - { series: 'hollowmere_witness_signing{witness="ada",instance="a",job="hollowmere"}', values: 0x100 1 0x219 }
      - { series: 'hollowmere_witness_signing{witness="bram",instance="a",job="hollowmere"}', values: 1x12 0x308 }
    alert_rule_test:
      - { alertname: HollowmereSeatDead, eval_time: 24h }
      - alertname: HollowmereSeatDead
        eval_time: 26h
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn, witness: bram }
            exp_annotations: { summary: "bram has not signed for a day: give its seat to a new card." }

  # Nobody signs in a halt, and no seat is dead for that.
  - interval: 5m
    input_series:
      - { series: 'hollowmere_is_witness{instance="a",job="hollowmere"}', values: 1x320 }
      - { series: 'hollowmere_phase{phase="no_quorum",instance="a",job="hollowmere"}', values: 1x320 }
      - { series: 'hollowmere_witness_signing{witness="ada",instance="a",job="hollowmere"}', values: 0x320 }
    alert_rule_test:
      - { alertname: HollowmereSeatDead, eval_time: 26h }

  - interval: 5m
    input_series:
      - { series: 'hollowmere_is_witness{instance="a",job="hollowmere"}', values: 1x320 }
      - { series: 'hollowmere_phase{phase="unsure",instance="a",job="hollowmere"}', values: 1x320 }
      - { series: 'hollowmere_witness_signing{witness="ada",instance="a",job="hollowmere"}', values: 0x320 }
    alert_rule_test:
      - { alertname: HollowmereSeatDead, eval_time: 26h }

  # A target with a label of the operator's own.
  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_signing{witness="a",env="live",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="b",env="live",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="c",env="live",instance="a",job="hollowmere"}', values: 1x20 }
      - { series: 'hollowmere_witness_signing{witness="d",env="live",instance="a",job="hollowmere"}', values: 0x20 }
      - { series: 'hollowmere_quorum{env="live",instance="a",job="hollowmere"}', values: 3x20 }
      - { series: 'hollowmere_is_witness{env="live",instance="a",job="hollowmere"}', values: 1x20 }
    alert_rule_test:
      - alertname: HollowmereQuorumThin
        eval_time: 6m
        exp_alerts:
          - exp_labels: { env: live, instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "Two thirds of the spare witnesses are gone." }

  # One peer misses half of the ticks, one a tenth, and one is dead, which is another alert's matter.
  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_ticks_missed_total{witness="bram"}', values: 0+50x130 }
      - { series: 'hollowmere_witness_ticks_signed_total{witness="bram"}', values: 0+50x130 }
      - { series: 'hollowmere_witness_ticks_missed_total{witness="cleo"}', values: 0+10x130 }
      - { series: 'hollowmere_witness_ticks_signed_total{witness="cleo"}', values: 0+90x130 }
      - { series: 'hollowmere_witness_ticks_missed_total{witness="dag"}', values: 0+100x130 }
      - { series: 'hollowmere_witness_ticks_signed_total{witness="dag"}', values: 0x130 }
      - { series: 'hollowmere_witness_twin{witness="cleo"}', values: 0 1x9 }
      - { series: hollowmere_cold_key_foreign, values: 0 1 0x9 }
      - { series: hollowmere_sentries_down, values: 1 0 1x9 }
    alert_rule_test:
      - { alertname: HollowmerePeerKeyUsedTwice, eval_time: 0m }
      - { alertname: HollowmereColdKeyForeign, eval_time: 0m }
      - alertname: HollowmereColdKeyForeign
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "This seat has named a cold key that is not in its settings." }
      - { alertname: HollowmereSentryDown, eval_time: 3m }
      - alertname: HollowmerePeerKeyUsedTwice
        eval_time: 2m
        exp_alerts:
          - exp_labels: { severity: warn, witness: cleo }
            exp_annotations: { summary: "Two processes have used the key of cleo." }
      - alertname: HollowmereSentryDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: { severity: warn }
            exp_annotations: { summary: "This witness has no link to one of its sentries." }
      - alertname: HollowmereSeatUnreliable
        eval_time: 125m
        exp_alerts:
          - exp_labels: { severity: warn, witness: bram }
            exp_annotations: { summary: "bram misses over a fifth of the ticks." }

  # One archive works now and then, and the other was never listed.
  - interval: 1m
    input_series:
      - { series: 'hollowmere_history_archive_failing{instance="a",job="hollowmere"}', values: 1x3 0 1x3 0 1x3 0 1x3 0 }
      - { series: 'hollowmere_history_archive_failing{instance="b",job="hollowmere"}', values: 0x20 }
      - { series: 'hollowmere_history_archive_listed{instance="b",job="hollowmere"}', values: 0x20 }
    alert_rule_test:
      - { alertname: HollowmereArchiveFailing, eval_time: 4m }
      - alertname: HollowmereArchiveFailing
        eval_time: 18m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "The archive cannot be written or listed." }
          - exp_labels: { instance: b, job: hollowmere, severity: warn }
            exp_annotations: { summary: "The archive cannot be written or listed." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_citizen_slots{instance="a",job="hollowmere"}', values: 1000x15 }
      - { series: 'hollowmere_citizen_slots_open{instance="a",job="hollowmere"}', values: 200x7 199x7 }
    alert_rule_test:
      - { alertname: HollowmereSlotsRunOut, eval_time: 7m }
      - alertname: HollowmereSlotsRunOut
        eval_time: 14m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "Four fifths of the slots for citizens are taken. A quorum can add more." }

  # One file stays unreadable, and the other's error passes.
  - interval: 1m
    input_series:
      - { series: 'hollowmere_history_unreadable_files{instance="a",job="hollowmere"}', values: 0 1x10 }
      - { series: 'hollowmere_history_unreadable_files{instance="b",job="hollowmere"}', values: 0 1x2 0x7 }
    alert_rule_test:
      - { alertname: HollowmereHistoryUnreadable, eval_time: 3m }
      - alertname: HollowmereHistoryUnreadable
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "A file of the history log cannot be read." }

  # Service discovery drops a target that is down, and a job of another name is never seen.
  - interval: 1m
    input_series:
      - { series: 'up{instance="a",job="hollowmere"}', values: 1x5 stale }
    alert_rule_test:
      - { alertname: HollowmereWitnessDown, eval_time: 5m }
      - alertname: HollowmereWitnessDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { job: hollowmere, severity: page }
            exp_annotations: { summary: "The witness does not answer." }

  # The witness that saw ada's twin restarts after an hour. The one that saw bram's runs on.
  - interval: 5m
    input_series:
      - { series: 'hollowmere_witness_twin{witness="ada"}', values: 0 1x11 0x600 }
      - { series: 'hollowmere_witness_twin{witness="bram"}', values: 0 1x287 0x324 }
    alert_rule_test:
      - alertname: HollowmerePeerKeyUsedTwice
        eval_time: 23h
        exp_alerts:
          - exp_labels: { severity: warn, witness: ada }
            exp_annotations: { summary: "Two processes have used the key of ada." }
          - exp_labels: { severity: warn, witness: bram }
            exp_annotations: { summary: "Two processes have used the key of bram." }
      - { alertname: HollowmerePeerKeyUsedTwice, eval_time: 24h30m }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_witness_signing{witness="ada",instance="a"}', values: 0x20 }
      - { series: 'hollowmere_quorum{instance="a"}', values: 1x20 }
      - { series: 'hollowmere_is_witness{instance="a"}', values: 1x20 }
      - { series: 'hollowmere_newest_tick{step="due",instance="a"}', values: 0x10 100+100x9 }
    alert_rule_test:
      - { alertname: HollowmereQuorumThin, eval_time: 10m }
      - alertname: HollowmereQuorumThin
        eval_time: 18m
        exp_alerts:
          - exp_labels: { instance: a, severity: warn }
            exp_annotations: { summary: "Two thirds of the spare witnesses are gone." }

  - interval: 1m
    input_series:
      - { series: 'hollowmere_relays_down{instance="a",job="hollowmere"}', values: 0 1 0 0 1x10 }
    alert_rule_test:
      - { alertname: HollowmereRelayUnlinked, eval_time: 5m }
      - alertname: HollowmereRelayUnlinked
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a, job: hollowmere, severity: warn }
            exp_annotations: { summary: "This witness has no link to one of its relays." }
