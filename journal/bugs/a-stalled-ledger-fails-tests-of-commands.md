# A stall of the ledger failed any test that gave an order

**Found by** [runs of the suite on an overloaded machine](../ci-time.md), which a model made. It showed in four tests of operators' commands.

**Cause.** A command gives up on the ledger after 10 s, says so, and prints how to finish its order. That is right, but the tests took it for a failure. Waiting for a first block covered only the start.

**Fix** (`6e24dfeb`). The harness runs the printed retry, or the same line if no order had left. It does so only if the command has waited its whole 10 s, so one that gives up early still fails its test.
Repeating the line alone would pay twice. A longer wait in the product would have changed it for the tests' sake.

**Test.** `the_harness_sees_an_order_through_a_stall_that_outlasts_its_command`. We also froze all three replicas for 15 s at one of the first four commands of 14 tests, twice each. All 28 runs passed, 26 of them by the new path.

**Left.** Commands that a test starts in the background, such as eight transfers at once, and direct calls through the ledger's client still give up after 10 s.

## Other races

The 48 tests that `cluster`, `ledger`, `api` and `settle` had gained between 0.4.0 and `f3a07319` were run on busy cores, frozen for 0.3 to 3 s about every 4 s. Of 178 runs two failed.

- Both were of `nodes_learn_that_their_log_has_settled_though_…`: a restarted replica made the lost blocks anew. Another model had met that too, and mended it in `e9bea120`.
- By reading, `a_quiet_subscription_holds_up_no_other_…` would fail if its twelve syncs took 10 s in all, since it counted a notice that comes each second. It now counts the pages that came behind one.
- By reading, `a_subscriber_that_reads_slowly_and_steadily_stays` fails if its reader alone gets no core for about 2 s. It never did, and is unchanged.
