# What to do about each is under "Alerts" in docs/reference/monitoring.md.
groups:
  - name: hollowmere
    rules:
      - alert: HollowmereWitnessDown
        expr: up{job="hollowmere"} == 0 or absent(up{job="hollowmere"})
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The witness does not answer." }

      - alert: HollowmereWorldHalted
        expr: hollowmere_phase{phase="no_quorum"} == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "This witness reaches no quorum." }

      - alert: HollowmereAwaitsConsent
        expr: hollowmere_witness_awaits_consent == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The world is halted, and {{ $labels.witness }} has lost its log." }

      - alert: HollowmereNeedsVouch
        expr: hollowmere_witness_needs_vouch == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "The world is halted, and {{ $labels.witness }} waits for sure witnesses or for `hollowmere vouch`." }

      - alert: HollowmereSplitVote
        expr: hollowmere_phase{phase="split_vote"} == 1
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No state hash has a quorum." }

      - alert: HollowmereStopped
        expr: hollowmere_phase{phase=~"stopped|stuck"} == 1
        labels: { severity: page }
        annotations: { summary: "This witness has stopped signing, and `hollowmere status` says why." }

      - alert: HollowmereDiverged
        expr: increase(hollowmere_divergences_total[15m]) > 0
        labels: { severity: page }
        annotations: { summary: "This witness computed a result that was not the quorum's." }

      - alert: HollowmereKeyUsedTwice
        expr: hollowmere_phase{phase="twin"} == 1
        labels: { severity: page }
        annotations: { summary: "Another process uses this witness's key." }

      # A restart of this witness clears the metric, so Prometheus's own record completes the day.
      - alert: HollowmerePeerKeyUsedTwice
        expr: >-
          hollowmere_witness_twin == 1
          or max_over_time(hollowmere_witness_twin[1d]) == 1 unless hollowmere_witness_twin offset 1d == 1
        labels: { severity: warn }
        annotations: { summary: "Two processes have used the key of {{ $labels.witness }}." }

      - alert: HollowmereColdKeyForeign
        expr: max_over_time(hollowmere_cold_key_foreign[1h]) == 1
        labels: { severity: page }
        annotations: { summary: "This seat has named a cold key that is not in its settings." }

      - alert: HollowmereSeatUnreliable
        expr: >-
          rate(hollowmere_witness_ticks_missed_total[1h]) > rate(hollowmere_witness_ticks_signed_total[1h]) / 4
          and rate(hollowmere_witness_ticks_signed_total[10m]) > 0
        for: 2h
        labels: { severity: warn }
        annotations: { summary: "{{ $labels.witness }} misses over a fifth of the ticks." }

      - alert: HollowmereSentryDown
        expr: hollowmere_sentries_down > 0
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "This witness has no link to one of its sentries." }

      - alert: HollowmereRelayUnlinked
        expr: hollowmere_relays_down > 0
        for: 2m
        labels: { severity: warn }
        annotations: { summary: "This witness has no link to one of its relays." }

      - alert: HollowmereNotSigning
        expr: max without (phase) (hollowmere_phase{phase=~"signing|following|retired"}) == 0
        for: 10m
        labels: { severity: page }
        annotations: { summary: "This witness has not done its job for ten minutes." }

      - alert: HollowmereTicksStalled
        expr: >-
          hollowmere_newest_tick{step="due"} - ignoring (step) hollowmere_newest_tick{step="saved"} > 20
          and ignoring (step) changes(hollowmere_newest_tick{step="saved"}[1m]) == 0
          unless on (instance, job) hollowmere_phase{phase=~"opening|downloading"} == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Ticks are due, and none is being saved here." }

      - alert: HollowmereQuorumThin
        expr: >-
          sum without (witness) (hollowmere_witness_signing) - hollowmere_quorum
          < (count without (witness) (hollowmere_witness_signing) - hollowmere_quorum) / 3
          and hollowmere_is_witness == 1
          unless on (instance, job) hollowmere_newest_tick{step="due"} == 0
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Two thirds of the spare witnesses are gone." }

      # From Prometheus's own record, so that a restart of this witness does not begin the day anew.
      - alert: HollowmereSeatDead
        expr: >-
          max_over_time(hollowmere_witness_signing[1d]) == 0
          and hollowmere_witness_signing offset 1d == 0
          and hollowmere_witness_signing == 0
          and on (instance, job) hollowmere_is_witness == 1
          unless on (instance, job) hollowmere_phase{phase=~"no_quorum|split_vote|forgot|unsure|stuck|stopped"} == 1
        labels: { severity: warn }
        annotations: { summary: "{{ $labels.witness }} has not signed for a day: give its seat to a new card." }

      - alert: HollowmereTicksLate
        expr: 1 - rate(hollowmere_tick_seconds_bucket{le="2.0"}[5m]) / ignoring (le) rate(hollowmere_tick_seconds_count[5m]) > 0.01
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Over 1% of ticks take more than 2 s." }

      - alert: HollowmereClockWrong
        expr: abs(hollowmere_clock_ahead_seconds) > 0.25
        for: 1m
        labels: { severity: page }
        annotations: { summary: "This machine's clock disagrees with the other witnesses'." }

      - alert: HollowmereRulesVersionMissing
        expr: hollowmere_rules_version{which="adopted"} > ignoring (which) hollowmere_rules_version{which="built"}
        labels: { severity: page }
        annotations: { summary: "This build lacks the rules that were adopted." }

      - alert: HollowmereDiskFailing
        expr: increase(hollowmere_restarts_total[15m]) > 0
        labels: { severity: page }
        annotations: { summary: "The witness started again after a disk error." }

      - alert: HollowmereDiskHung
        expr: hollowmere_checkpoint_running_seconds > 60 or hollowmere_log_write_running_seconds > 10 or hollowmere_key_note_lag_seconds > 60
        labels: { severity: page }
        annotations: { summary: "A write to the state, the log or the key's folder does not end." }

      - alert: HollowmereDiskFilling
        expr: predict_linear(hollowmere_disk_free_bytes[1h], 86400) < 0 or hollowmere_disk_free_bytes < 2e9
        for: 30m
        labels: { severity: warn }
        annotations: { summary: "A disk is nearly full, or will be within a day." }

      # An average, since each use that succeeds clears the flag for a moment.
      - alert: HollowmereArchiveFailing
        expr: >-
          avg_over_time(hollowmere_history_archive_failing[10m]) > 0.5
          or max_over_time(hollowmere_history_archive_listed[10m]) == 0
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The archive cannot be written or listed." }

      - alert: HollowmereHistoryIncomplete
        expr: >-
          hollowmere_history_missing_ticks + hollowmere_history_damaged_segments > 0
          and delta(hollowmere_history_missing_ticks[30m]) >= 0
        for: 30m
        labels: { severity: warn }
        annotations: { summary: "History has holes that are not being filled." }

      - alert: HollowmereHistoryThin
        expr: hollowmere_history_slack_shortfall_seats > 0
        for: 30m
        labels: { severity: page }
        annotations: { summary: "A chapter of shared history has less than its slack." }

      - alert: HollowmereSharingStuck
        expr: hollowmere_history_sharing_stuck > 0
        for: 2h
        labels: { severity: warn }
        annotations: { summary: "Old chapters stay whole, so the archive grows at the full rate." }

      - alert: HollowmereHistoryUnreadable
        expr: hollowmere_history_unreadable_files > 0
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "A file of the history log cannot be read." }

      - alert: HollowmereSlotsRunOut
        expr: hollowmere_citizen_slots_open < hollowmere_citizen_slots / 5
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Four fifths of the slots for citizens are taken. A quorum can add more." }

      - alert: HollowmerePlayersRefused
        expr: rate(hollowmere_actions_refused_total{reason="busy"}[5m]) > 1
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "Actions are refused as busy." }

      - alert: HollowmereGatewayBusy
        expr: avg_over_time(hollowmere_gateway_busy[5m]) > 0.5
        for: 5m
        labels: { severity: warn }
        annotations: { summary: "The public port is at one of its limits." }
