# A leading replica on a thin line keeps settlement behind (open)

**Found by** the tester `t-ledger`, a model.

**How it shows.** The leader's line drops to 4 Mbit/s under a load of 1 MB/s. Settlement falls behind without bound, and all replicas are ready. Stopping that replica ends it.

**Cause.** All uploads pass through the leader, and it gives way only if its probes of 10 KiB fail or are slow. Nothing compares the replicas' rates. No fix was tried, for lack of time.

**Case.** `settlement-falls-behind-when-only-the-leaders-line-gets-thin` is expected to fail.
