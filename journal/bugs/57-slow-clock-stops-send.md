# Bug 57: a user's slow clock stopped `send`

**Found by** the independent test of the clients, which a model ran.

**How it showed.** With a clock 10 minutes slow and one `--node`, every transaction had expired when it was signed.

**Cause.** So that one node cannot get a transaction signed that is valid days later, the Rust client capped that node's slot at its own clock plus the
lookahead. It had no way to learn that its own clock was the wrong one.

**Fix.** A slot beyond the cap is believed if the ledger has signed a schedule for it. No node can forge that, and the schedule ends minutes ahead.

**Cost.** At most one more call, when the clocks disagree.

**Test.** `api::a_lone_node_moves_the_expiry_as_far_as_a_signed_schedule_goes`. I saw it fail before the fix.

**Case.** `testing/cases/clients/send-refused-as-expired-with-one-slow-clock` passes, with and without `--control`.
