# A slow engine is ready far over ten seconds behind

**Found by** the tester "wallets", a model.

**How it showed.** A starved engine served a `latest` that was 18 s old.

**Cause.** The adapter asked for the log's end only 4 s after it had reached the last one, and allowed 10 s anew each time.

**Fix.** It asks every second, however far the driver is, and each end must be reached within 9 s of the question.

**Cost.** Four times as many of these questions to nodes and gateways.

**Test.** `a_driver_that_falls_behind_steadily_loses_its_head_within_the_lag` in `evm/adapter/src/head.rs`.
