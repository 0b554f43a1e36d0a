# promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 5s

tests:
  - name: one node that is cut off is not a stalled chain
    interval: 5s
    input_series:
      - { series: 'tidewater_idle_seconds{instance="a"}', values: 0+5x30 }
      - { series: 'tidewater_idle_seconds{instance="b"}', values: 0x20 5+5x9 }
      - { series: 'tidewater_ready{instance="a"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 90s, alertname: TidewaterChainStalled, exp_alerts: [] }
      - eval_time: 90s
        alertname: TidewaterNotReady
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: a is not ready; its doctor says why. }
      - eval_time: 120s
        alertname: TidewaterChainStalled
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No node has seen the log grow for 5 s. }

  - name: a node that is cut off, stays short of parents or cannot talk to a peer is named, and one that searches briefly is not
    interval: 5s
    input_series:
      - { series: 'tidewater_cut_off{instance="a"}', values: 1x90 }
      - { series: 'tidewater_relay_missing_parents{instance="b"}', values: 2x90 }
      - { series: 'tidewater_relay_missing_parents{instance="c"}', values: 0x20 4x5 0x60 }
      - { series: 'tidewater_net_version_mismatches_total{instance="d"}', values: 0+1x90 }
    alert_rule_test:
      - eval_time: 15s
        alertname: TidewaterCutOff
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: a hears no other node; check its firewall and NAT for UDP. }
      - eval_time: 2m
        alertname: TidewaterLacksParents
        exp_alerts:
          - exp_labels: { severity: warning, instance: b }
            exp_annotations: { summary: "b lacks parents in the relay, so it gets the log late." }
      - eval_time: 6m
        alertname: TidewaterWireVersionMismatch
        exp_alerts:
          - exp_labels: { severity: warning, instance: d }
            exp_annotations: { summary: d shares no wire version with a peer; its log says who needs an upgrade. }

  - name: a flood from strangers is no reason to wake anyone
    interval: 5s
    input_series:
      - { series: 'tidewater_queue_overflows_total{instance="a", queue="strangers"}', values: 0+100x60 }
      - { series: 'tidewater_queue_overflows_total{instance="a", queue="votes"}', values: 0+1x60 }
    alert_rule_test:
      - eval_time: 4m
        alertname: TidewaterQueueOverflows
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, queue: votes }
            exp_annotations: { summary: a drops work from its votes queue. }

  - name: a clock that is behind the ledger is off, though the gateways agree with it
    interval: 5s
    input_series:
      - { series: 'tidewater_clock_ahead_of_ledger_seconds{instance="a"}', values: -10x30 }
      - { series: 'tidewater_clock_ahead_of_gateways_seconds{instance="a"}', values: 0.02x30 }
    alert_rule_test:
      - eval_time: 2m
        alertname: TidewaterClockOff
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "The clock of a differs from others; `tidewater status` says from whose." }

  - name: a gateway is named if all miss it, and not if only one that is cut off does
    interval: 5s
    input_series:
      - { series: 'tidewater_peer_missing{instance="a", peer="oslo", peer_id="3"}', values: 1x30 }
      - { series: 'tidewater_peer_missing{instance="b", peer="oslo", peer_id="3"}', values: 0x10 1x19 }
      - { series: 'tidewater_peer_silent_seconds{instance="a", peer="oslo", peer_id="3"}', values: 40+5x30 }
      - { series: 'tidewater_peer_silent_seconds{instance="b", peer="oslo", peer_id="3"}', values: 1x10 5+5x19 }
    alert_rule_test:
      - { eval_time: 45s, alertname: TidewaterChainWaitsForGateway, exp_alerts: [] }
      - { eval_time: 45s, alertname: TidewaterPeerDown, exp_alerts: [] }
      - eval_time: 65s
        alertname: TidewaterChainWaitsForGateway
        exp_alerts:
          - exp_labels: { severity: critical, peer: oslo, peer_id: 3 }
            exp_annotations: { summary: "The chain has stopped, and waits for oslo." }
      - eval_time: 100s
        alertname: TidewaterPeerDown
        exp_alerts:
          - exp_labels: { severity: warning, peer: oslo, peer_id: 3 }
            exp_annotations: { summary: oslo has been silent for over 30 s. }

  - name: a poor link is reported, though another gateway has no link to measure
    interval: 5s
    input_series:
      - { series: 'tidewater_peer_loss_ratio{instance="a", peer="oslo", peer_id="3"}', values: 0.2x40 }
      - { series: 'tidewater_peer_loss_ratio{instance="b", peer="oslo", peer_id="3"}', values: NaN NaN NaN }
      - { series: 'tidewater_peer_round_trip_seconds{instance="a", peer="oslo", peer_id="3"}', values: 0.3x40 }
    alert_rule_test:
      - eval_time: 3m
        alertname: TidewaterPeerLossy
        exp_alerts:
          - exp_labels: { severity: warning, peer: oslo, peer_id: 3 }
            exp_annotations: { summary: A tenth or more of the datagrams to oslo are lost. }
      - eval_time: 3m
        alertname: TidewaterPeerSlow
        exp_alerts:
          - exp_labels: { severity: warning, peer: oslo, peer_id: 3 }
            exp_annotations: { summary: A round trip to oslo takes 200 ms or more. }

  - name: an archive fails, and a replica's disk fills
    interval: 1m
    input_series:
      - { series: 'tidewater_ledger_disk_free_bytes{instance="a"}', values: 100000x60 100000-100x90 }
      - { series: 'tidewater_ledger_disk_free_inodes{instance="a"}', values: 200000x60 200000-70x90 }
      - { series: 'tidewater_ledger_archives_free_inodes{instance="a"}', values: 200000x60 200000-70x90 }
      - { series: 'tidewater_ledger_failing_archives{instance="a"}', values: 0x60 1x90 }
      - { series: 'tidewater_ledger_archives_lacking_files{instance="a"}', values: 0x60 2x90 }
      - { series: 'tidewater_ledger_height{instance="a"}', values: 1+5x150 }
      - { series: 'tidewater_ledger_archived_height{instance="a"}', values: 0+5x60 300x90 }
    alert_rule_test:
      - { eval_time: 55m, alertname: TidewaterLedgerDiskWillFill, exp_alerts: [] }
      - eval_time: 140m
        alertname: TidewaterLedgerDiskWillFill
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "The disk of a will be full within three days; it needs a working archive, or more room."
      - { eval_time: 55m, alertname: TidewaterLedgerInodesWillRunOut, exp_alerts: [] }
      - eval_time: 148m
        alertname: TidewaterLedgerInodesWillRunOut
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "The disk of a will have no inode left within three days."
      - { eval_time: 55m, alertname: TidewaterArchiveInodesWillRunOut, exp_alerts: [] }
      - eval_time: 148m
        alertname: TidewaterArchiveInodesWillRunOut
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "An archive of a will have no inode left within three days."
      - { eval_time: 55m, alertname: TidewaterArchiveFailing, exp_alerts: [] }
      - eval_time: 140m
        alertname: TidewaterArchiveFailing
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "a cannot use an archive; `tidewater status` says why."
      - { eval_time: 55m, alertname: TidewaterArchiveBehind, exp_alerts: [] }
      - eval_time: 140m
        alertname: TidewaterArchiveBehind
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "An archive of a is over 100 blocks behind."
      - { eval_time: 55m, alertname: TidewaterArchiveLostFiles, exp_alerts: [] }
      - eval_time: 140m
        alertname: TidewaterArchiveLostFiles
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "An archive of a has lost files, and no copy has replaced them."

  - name: rules are ordered that a node lacks
    interval: 5s
    input_series:
      - { series: 'tidewater_lacks_rules{instance="a"}', values: 0x10 1x9 }
    alert_rule_test:
      - { eval_time: 30s, alertname: TidewaterLacksRules, exp_alerts: [] }
      - eval_time: 90s
        alertname: TidewaterLacksRules
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "The chain is adopting rules that a lacks; upgrade it." }

  - name: a gateway is ordered to leave
    interval: 5s
    input_series:
      - { series: 'tidewater_standing{instance="a", standing="leaving"}', values: 0x10 1x9 }
    alert_rule_test:
      - { eval_time: 30s, alertname: TidewaterLeaving, exp_alerts: [] }
      - eval_time: 90s
        alertname: TidewaterLeaving
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, standing: leaving }
            exp_annotations: { summary: "a is leaving the set. If you did not order that, someone else has its key." }

  - name: a gateway's key names an owner, and the next order comes while its node is down
    interval: 5s
    input_series:
      - { series: 'tidewater_blocks_since_order{instance="a", order="none"}', values: NaN NaN stale }
      - { series: 'tidewater_blocks_since_order{instance="a", order="name_owner"}', values: _ _ 0+100x3 stale }
      - { series: 'tidewater_blocks_since_order{instance="a", order="adopt"}', values: _x12 40+1x6 }
      - { series: 'tidewater_owner_named{instance="a"}', values: 0 0 1 1 0x14 }
    alert_rule_test:
      - { eval_time: 5s, alertname: TidewaterOrderGiven, exp_alerts: [] }
      - eval_time: 15s
        alertname: TidewaterOwnerNamed
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "a is about to get an owner. If it is not yours, run `tidewater gateway name-owner --config FILE --owner OWNER` now."
      - { eval_time: 25s, alertname: TidewaterOwnerNamed, exp_alerts: [] }
      - { eval_time: 25s, alertname: TidewaterOrderGiven, exp_alerts: [] }
      - eval_time: 60s
        alertname: TidewaterOrderGiven
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, order: adopt }
            exp_annotations:
              summary: "The ledger has carried out adopt for a. If you did not order that, someone else has a key."

  - name: a gateway loses its turns, its standing and some stake
    interval: 5s
    input_series:
      - { series: 'tidewater_events_total{instance="a", event="lost_turn"}', values: 1+1x20 }
      - { series: 'tidewater_standing{instance="a", standing="active"}', values: 1x10 0x9 }
      - { series: 'tidewater_standing{instance="a", standing="absent"}', values: 0x10 1x9 }
      - { series: 'tidewater_stake{instance="a"}', values: NaN 1000x9 900x9 }
    alert_rule_test:
      - { eval_time: 30s, alertname: TidewaterBadStanding, exp_alerts: [] }
      - { eval_time: 30s, alertname: TidewaterStakeFell, exp_alerts: [] }
      - eval_time: 90s
        alertname: TidewaterBadStanding
        exp_alerts:
          - exp_labels: { severity: critical, instance: a, standing: absent }
            exp_annotations: { summary: "The ledger lists a as absent, so it gets no new duties." }
      - eval_time: 90s
        alertname: TidewaterStakeFell
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a has lost stake; its live page shows the slashing or the charge." }
      - eval_time: 90s
        alertname: TidewaterLosesTurns
        exp_alerts:
          - exp_labels: { severity: warning, instance: a, event: lost_turn }
            exp_annotations: { summary: "a keeps losing its turns; `tidewater status` says why." }

  - name: a coming set without gateways to spare is at risk, and a node of 0.4.0 is judged by the running one
    interval: 5s
    input_series:
      - { series: 'tidewater_gateways_to_spare{instance="a"}', values: 1x20 }
      - { series: 'tidewater_gateways_alive{instance="a"}', values: 8x20 }
      - { series: 'tidewater_quorum{instance="a"}', values: 6x20 }
      - { series: 'tidewater_gateways_alive{instance="b"}', values: 7x20 }
      - { series: 'tidewater_quorum{instance="b"}', values: 6x20 }
      - { series: 'tidewater_gateways_to_spare{instance="c"}', values: 2x20 }
    alert_rule_test:
      - eval_time: 90s
        alertname: TidewaterQuorumAtRisk
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations: { summary: "a finds that the chain can spare one gateway at most." }
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "b finds that the chain can spare one gateway at most." }

  - name: money runs low at one gateway and out at another, and the attesters are in every kind of trouble
    interval: 1m
    input_series:
      - { series: 'tidewater_fee_funds{instance="a"}', values: 100000-100x30 }
      - { series: 'tidewater_fee_funds{instance="b"}', values: 0x30 }
      - { series: 'tidewater_fee_funds{instance="c"}', values: 100000-1x30 }
      - { series: 'tidewater_fee_debt{instance="a"}', values: 0x30 }
      - { series: 'tidewater_fee_debt{instance="b"}', values: 5x30 }
      - { series: 'tidewater_api_errors_total{instance="a",cause="allowance_spent"}', values: 0x25 9x5 }
      - { series: 'tidewater_api_errors_total{instance="b",cause="allowance_spent"}', values: 0+9x30 }
      - { series: 'tidewater_bridge_disputed{instance="a"}', values: 0x20 1x10 }
      - { series: 'tidewater_bridge_holds{instance="a"}', values: 1x30 }
      - { series: 'tidewater_bridge_result_age_seconds{instance="a"}', values: 3000+60x30 }
    alert_rule_test:
      - eval_time: 30m
        alertname: TidewaterFundsWillRunOut
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations: { summary: "a will have no money for fees within three days; transfer some to its key." }
      - eval_time: 30m
        alertname: TidewaterAllowanceSpent
        exp_alerts:
          - exp_labels: { severity: warning, instance: b, cause: allowance_spent }
            exp_annotations: { summary: "b refuses users whose fees it cannot or will not pay; ask its doctor." }
      - eval_time: 30m
        alertname: TidewaterOwesFees
        exp_alerts:
          - exp_labels: { severity: critical, instance: b }
            exp_annotations: { summary: "b owes fees, and is held to its free allowance; transfer money to its key." }
      - { eval_time: 10m, alertname: TidewaterAttestersDispute }
      - eval_time: 30m
        alertname: TidewaterAttestersDispute
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: "An attester disputes a result, so nothing is withdrawn until the operators vote." }
      - { eval_time: 10m, alertname: TidewaterResultsAreHeld }
      - eval_time: 30m
        alertname: TidewaterResultsAreHeld
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: "An attester holds results back; `tidewater bridge` names it." }
      - eval_time: 30m
        alertname: TidewaterResultsHaveStopped
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: "The attesters have agreed on no result for an hour of the log, so new withdrawals wait."
