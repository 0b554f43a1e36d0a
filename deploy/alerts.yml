groups:
  - name: tidewater-node
    rules:
      - alert: TidewaterDown
        expr: up{job="tidewater"} == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TidewaterNotReady
        expr: tidewater_ready == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not ready; its doctor says why."
      - alert: TidewaterAdmissionFails
        expr: max_over_time(tidewater_api_admission_fails[30s]) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} turns its users away, since its application fails; /readyz says how."
      - alert: TidewaterCutOff
        expr: tidewater_cut_off == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} hears no other node; check its firewall and NAT for UDP."
      - alert: TidewaterLacksParents
        expr: tidewater_relay_missing_parents > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks parents in the relay, so it gets the log late."
      - alert: TidewaterWireVersionMismatch
        expr: increase(tidewater_net_version_mismatches_total[1m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} shares no wire version with a peer; its log says who needs an upgrade."
      - alert: TidewaterDiskStalled
        expr: tidewater_disk_stalled == 1
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot write its journal, so it does not vote."
      - alert: TidewaterSlowSyncs
        expr: histogram_quantile(0.99, rate(tidewater_stage_seconds_bucket{stage="sync"}[5m])) > 0.02
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Syncs on {{ $labels.instance }} take over 20 ms."
      - alert: TidewaterQueueOverflows
        expr: rate(tidewater_queue_overflows_total{queue!~".*strangers"}[1m]) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} drops work from its {{ $labels.queue }} queue."
      - alert: TidewaterClockOff
        expr: abs(tidewater_clock_ahead_of_gateways_seconds) > 1 or abs(tidewater_clock_ahead_of_ledger_seconds) > 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from others; `tidewater status` says from whose."
      - alert: TidewaterNamesFailing
        expr: tidewater_failing_names > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot look up some hosts, and would not notice if they moved."
      - alert: TidewaterLogLinesDropped
        expr: increase(tidewater_dropped_log_lines_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Nothing reads the log of {{ $labels.instance }} fast enough, so lines are lost."

  - name: tidewater-gateway
    rules:
      - alert: TidewaterBadStanding
        expr: tidewater_standing{standing=~"absent|slashed"} == 1
        labels: { severity: critical }
        annotations:
          summary: "The ledger lists {{ $labels.instance }} as {{ $labels.standing }}, so it gets no new duties."
      - alert: TidewaterLeaving
        expr: tidewater_standing{standing="leaving"} == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is leaving the set. If you did not order that, someone else has its key."
      - alert: TidewaterOrderGiven
        expr: tidewater_blocks_since_order < 300
        labels: { severity: critical }
        annotations:
          summary: "The ledger has carried out {{ $labels.order }} for {{ $labels.instance }}. If you did not order that, someone else has a key."
      - alert: TidewaterOwnerNamed
        expr: tidewater_owner_named == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is about to get an owner. If it is not yours, run `tidewater gateway name-owner --config FILE --owner OWNER` now."
      - alert: TidewaterLacksRules
        expr: tidewater_lacks_rules == 1
        labels: { severity: critical }
        annotations:
          summary: "The chain is adopting rules that {{ $labels.instance }} lacks; upgrade it."
      - alert: TidewaterStakeFell
        expr: tidewater_stake < max_over_time(tidewater_stake[1h])
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has lost stake; its live page shows the slashing or the charge."
      - alert: TidewaterFundsWillRunOut
        expr: tidewater_fee_funds > 0 and predict_linear(tidewater_fee_funds[1h], 3 * 86400) < 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} will have no money for fees within three days; transfer some to its key."
      - alert: TidewaterAllowanceSpent
        expr: rate(tidewater_api_errors_total{cause="allowance_spent"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses users whose fees it cannot or will not pay; ask its doctor."
      - alert: TidewaterOwesFees
        expr: tidewater_fee_debt > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} owes fees, and is held to its free allowance; transfer money to its key."
      - alert: TidewaterAttestersDispute
        expr: max(tidewater_bridge_disputed) > 0
        labels: { severity: critical }
        annotations:
          summary: "An attester disputes a result, so nothing is withdrawn until the operators vote."
      - alert: TidewaterResultsAreHeld
        expr: max(tidewater_bridge_holds) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "An attester holds results back; `tidewater bridge` names it."
      - alert: TidewaterResultsHaveStopped
        expr: min(tidewater_bridge_result_age_seconds) > 3600
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The attesters have agreed on no result for an hour of the log, so new withdrawals wait."
      - alert: TidewaterLosesTurns
        expr: increase(tidewater_events_total{event="lost_turn"}[30m]) > 2
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps losing its turns; `tidewater status` says why."

  # These go by the best view that any scraped gateway has of a peer, so that one which is cut off accuses nobody.
  - name: tidewater-peers
    rules:
      - alert: TidewaterChainWaitsForGateway
        expr: min by (peer, peer_id) (tidewater_peer_missing) == 1
        for: 5s
        labels: { severity: critical }
        annotations:
          summary: "The chain has stopped, and waits for {{ $labels.peer }}."
      - alert: TidewaterPeerDown
        expr: min by (peer, peer_id) (tidewater_peer_silent_seconds) > 30
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.peer }} has been silent for over 30 s."
      - alert: TidewaterPeerLossy
        expr: min by (peer, peer_id) (tidewater_peer_loss_ratio) >= 0.1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A tenth or more of the datagrams to {{ $labels.peer }} are lost."
      - alert: TidewaterPeerSlow
        expr: min by (peer, peer_id) (tidewater_peer_round_trip_seconds) >= 0.2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A round trip to {{ $labels.peer }} takes 200 ms or more."

  - name: tidewater-chain
    rules:
      - alert: TidewaterChainStalled
        expr: min(tidewater_idle_seconds) > 5
        labels: { severity: critical }
        annotations:
          summary: "No node has seen the log grow for 5 s."
      - alert: TidewaterQuorumAtRisk
        # The second form is for nodes of release 0.4.0.
        expr: (tidewater_gateways_to_spare or tidewater_gateways_alive - tidewater_quorum) < 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} finds that the chain can spare one gateway at most."
      - alert: TidewaterSlowSaving
        expr: histogram_quantile(0.99, rate(tidewater_stage_seconds_bucket{stage="save"}[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} waits over 50 ms for receipts."
      - alert: TidewaterFrequentTakeovers
        expr: max(increase(tidewater_takeovers_total[10m])) > 5
        labels: { severity: warning }
        annotations:
          summary: "More than five leaders have failed in ten minutes."
      - alert: TidewaterDeclinesToLead
        expr: tidewater_declining == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} stutters or has too slow a line to lead; `tidewater status` says which."
      - alert: TidewaterGatewayLied
        expr: max(increase(tidewater_offences_total[10m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A gateway has been proved a liar; `tidewater status` names it."

  - name: tidewater-ledger
    rules:
      - alert: TidewaterSettlementLate
        expr: tidewater_settlement_lag_seconds > 60
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has seen nothing settle for a minute."
      - alert: TidewaterScheduleRunningOut
        expr: tidewater_schedule_left_seconds < 180
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has under three minutes of schedule left, and then refuses transactions."
      - alert: TidewaterLedgerStalled
        expr: max(changes(tidewater_ledger_height[1m])) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The base ledger makes no blocks."
      - alert: TidewaterLedgerDiskWillFill
        expr: predict_linear(tidewater_ledger_disk_free_bytes[1h], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within three days; it needs a working archive, or more room."
      - alert: TidewaterLedgerInodesWillRunOut
        expr: predict_linear(tidewater_ledger_disk_free_inodes[1h], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} will have no inode left within three days."
      - alert: TidewaterArchiveInodesWillRunOut
        expr: predict_linear(tidewater_ledger_archives_free_inodes[1h], 3 * 86400) < 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "An archive of {{ $labels.instance }} will have no inode left within three days."
      - alert: TidewaterArchiveFailing
        expr: tidewater_ledger_failing_archives > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot use an archive; `tidewater status` says why."
      - alert: TidewaterArchiveBehind
        expr: tidewater_ledger_height - tidewater_ledger_archived_height > 100
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An archive of {{ $labels.instance }} is over 100 blocks behind."
      - alert: TidewaterArchiveLostFiles
        expr: tidewater_ledger_archives_lacking_files > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "An archive of {{ $labels.instance }} has lost files, and no copy has replaced them."
