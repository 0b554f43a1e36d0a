# The outcome of a recent transaction needed the ledger

**Found by** reading, which a model did, after an independent test that a model ran had reported slow calls of `outcome` and `lookup`. An independent test of the clients, which a model ran, found it too.

**How it showed.** The gateways had pruned over half of the log, and the ledger was down. Neither client could settle a transaction that had just expired, though every gateway held all
of its slots (`testing/cases/clients/outcome-needs-the-ledger-for-a-recent-transaction`). Any chain that has run for long is pruned so far.

**Cause.** The search for the first of those slots halved the whole log, so its first questions were for entries that only the ledger has.

**Fix.** It works back from the end in steps that double, and halves once it has gone too far. So it reaches back about twice as far as the slots themselves.

**Cost.** Up to twice as many small calls.

**Left.** A node that keeps hardly more than those slots, with a `retain_bytes` far below the default, still needs the ledger. My case's first version kept so little, and failed with the fix too.

**Tests.** `a_recent_outcome_needs_no_ledger_though_the_node_lacks_most_of_the_log`, and its namesake in TypeScript. I saw both fail without the fix.

## The two reports

Neither time shows a call that outlives its timeout. I repeated the first, which took 4 s with one node and 33 s with eight. The second's cause is from the code, since I did not have that run.

| Report | Cause |
| --- | --- |
| `lookup FILE` took 42 s in a ledger outage | A fate needs the ledger. Each node tries it for 4 s or more, and the command asks each in turn, since the next may reach it. A limit on the whole round would fail a call that a later node can answer. |
| `outcome` took 47 to 58 s under load | A transaction that was never ordered stays valid for 40 s. Then a checkpoint must pass that slot, and the client reads 33 slots. The timeout is for each step, and is 120 s. |
