# Faults that other sequencers have met, and their tests here

| Fault | Test |
| --- | --- |
| The last fragments miss the handoff | `sim::a_calm_cluster_hands_over_cleanly_and_every_promise_across_a_slot_end_settles` |
| The successor is behind | `sim::a_successor_takes_over_whether_it_has_missed_one_fragment_or_the_whole_slot` |
| A leader is up but useless | `sim::a_leader_that_is_up_but_cannot_be_heard_or_cannot_write_is_passed` |
| Several dead leaders in a row | `sim::several_leaders_known_to_be_dead_cost_no_gap` |
| A disk stalls, and the fragment comes again | `sim::a_stalled_disk_delays_receipts_and_nothing_else` |
| A stop just before a turn | `tidewater::a_rolling_restart_under_load_loses_nothing` |
| A restart at a handoff, or with no peers | `sim::a_leader_that_restarts_at_its_handoff_with_no_peer_in_reach_rejoins_later` |
| The set changes while the ledger stalls | `sim::the_set_changes_at_a_boundary_while_the_ledger_stalls` |
| A missed block, and the schedule's seed | `inbox::epochs_are_contiguous_and_one_covers_a_stall`, `inbox::the_seed_depends_on_the_ledgers_entropy_and_on_nothing_that_gateways_do` |
| A bad entry before a takeover | `sim::no_witness_signs_for_contraband_and_false_copies_only_cost_time` |
| The ledger times out or refuses a batch | `settle::leaders_post_what_is_final_and_drain_a_backlog`, `ledger::bad_batches_are_refused_and_leave_nothing_behind` |
| A feed changes its source | `api::a_subscription_follows_the_log_through_crashes_and_forks` |
| A slot overtakes its parent; a gap must show in the node's health | `protocol::a_slot_that_arrives_before_its_parent_waits_for_it_and_the_gap_shows` |
| The answer passes before the client waits | `protocol::a_repeat_of_a_saved_transaction_is_answered_at_once_however_far_the_gateway_lags` |
| Self-reports and replayed proofs | `inbox::a_gateway_is_punished_once_whatever_is_replayed` |
| Lying, then leaving | `inbox::leaving_at_once_is_no_escape` |
| Two processes with one key | `sim::a_twin_is_slashed_if_both_of_its_processes_lead` |
| Floods | `sim::junk_from_every_node_changes_nothing`, `net::unfinished_messages_are_bounded_and_freed` |
| Posting falls behind | `protocol::without_the_ledger_a_gateway_refuses_past_its_backlog_limit_and_the_end_of_the_schedule` |

## The gateway that vanished

The audit once lost a gateway around a pause, with no log line ([audit](audit.md)). That run's logs are gone, and it has
not recurred, so the cause is not known. A fault of the process itself is unlikely: a panic prints, and this kernel logs a
segmentation fault. Reading the code gave four ways for it to happen in silence:

- SIGHUP ended a node. The kernel sends it to a process group that is orphaned while a member is paused.
- The lab started nodes through its own path, which names nothing once a build has replaced the file. That scenario kills
  and restarts two gateways near its end, and other work ran beside it.
- If the lab could not write a node's switches, it never sent the SIGCONT.
- Process ids wrap here within minutes, so another program's signal can go astray.

`tidewater-lab cluster` printed none of these. The first three are fixed, a node logs the signal that stops it, and the lab prints
every unasked end with its status. `lab::no_node_goes_missing_without_a_word` covers the first two and the printing.
