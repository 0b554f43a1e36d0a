# E2: a node without the schedule gets no proofs

**Found by** the project's own last campaign on 0.2.0, `liars` seed 9108554, which a model ran.

**How it showed.** The ledger went down with a schedule of two slots, and one gateway got a proof of lying after 2.5 s. A limit was written for it then, and no fix.

**Cause.** Only the ledger gave out epochs. A node that had missed the last one could check neither headers nor proofs of its slots. That is inferred for this seed, whose trace does not show schedules.
A test that cuts nodes off from the ledger shows the same finding for each of them.

**Fix.** A node whose schedule ends within 32 slots sends `WantEpoch` to one peer after another: once a second, and every 150 ms in the last two slots. A peer that has more answers with
the next epoch and the ledger's signatures. It is cached and applied like one from the ledger. Only the very next epoch is taken, so a peer cannot leave a hole.
A node that stays cut off forgets old epochs by its final log, since it hears of nothing settled.
Each gateway gets one answer in 50 ms at most, and so do all other nodes together.

**Cost.** Two appended messages. On a default genesis nobody asks until the ledger has been out of reach for about four minutes.

**After a long stop.** Peers served only the eight minutes of epochs that their protocol holds, though their nodes keep 1,024. A gateway that came back after ten minutes, without the ledger, never caught up, as a model showed with
`testing/cases/network/node-without-the-ledger-never-catches-up-after-a-long-stop`. They serve all that the node keeps. The test is `an_epoch_that_has_left_the_schedule_is_still_asked_of_the_node`.

**What is left.** A node whose schedule ended before what its peers keep still needs the ledger: 18 hours. `crates/settle/src/epochs.rs` tests that limit, and has a test beyond it that is expected to fail. The nodes of the lab's `simulate` pass no epochs on.

**Tests.** `a_node_that_cannot_reach_the_ledger_gets_proofs_within_a_slot` failed for all five such nodes with the asking switched off. It also runs seed 9108554, which by itself
proves little, since any new message changes a seed's run. `gateway/tests/epochs.rs` covers false epochs, holes and the limit on answers.
