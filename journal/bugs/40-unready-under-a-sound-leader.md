# Bug 40: with a minority down, every node is unready and then refuses

**Found by** the independent test that checked a record of clients' requests, which a model ran.

**How it showed.** Six of sixteen gateways were stopped, so that about 25 slots in a row could not run. The last sound leader kept the log and saved in milliseconds.
Yet every node answered 503 for 40 s, and for 16 s every gateway refused what the clients sign.

**Cause.** "Caught up" meant that the log's slot was the clock's. And with no failure the next slot could start only 6 slots early, so the running one fell over 12 behind the clock.
A fragment may hold only what expires within 32 slots of its own, and clients sign for the clock's slot plus 20.

**Fix.**

- Growth alone is no evidence, since a log also grows while a node catches up. So in an overdue slot a gateway is caught up if it hears a quorum and at most two peers hold a later slot.
  A follower is if it followed that slot in its time, or gets it from the relay.
- Once the running slot is more than 6 overdue, the next may start 16 early. Gaps of up to 28 slots then cost no refusal. In a longer one gateways say that they are not ready, and why.
- The reasons are one list, `Hindrance`. `/readyz`, the status, the metric, the presence and the log line of a lost turn all take it from `Node::hindrance` and `gateway/fitness.rs`.
- A chain that has stood still for 6 s and lacks no seal says so in `waiting_for`: it waits for fit gateways, or for the ledger's schedule.

At first only the relay counted for followers. In 5 of 24 simulated seeds one was then unready for a moment, most likely while it fetched instead.

**Cost.** The leader after a long gap keeps the log for up to 32 s. The `reason` of `lost_turns_total` has four texts where it had "it is draining, behind, or its disk is stuck".

**Tests.** `nodes_stay_ready_while_a_sound_leader_outlasts_its_slot` in the simulator, seen to fail without either of the first two parts. `gateway/tests/fitness.rs` has the follower's evidence and `waiting_for`.

`testing/cases/saving/every-node-unready-and-refusing-with-a-sound-leader` has no second unready and none refused, with or without `--control`.
