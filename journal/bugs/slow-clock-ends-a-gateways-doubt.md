# A gateway that restarts on a slow clock denies its own saved answer

**Found by** the tester `b-order`, a model, in the fix of [the same on a right clock](gateway-denies-its-answer-after-a-restart.md).

**How it showed.** A gateway was killed while its log lagged, and started five minutes slow with no peer to hear. `tw_lookup` was null for its own promises.

**Cause.** A gateway that never gets ready trusted its log once that was 32 slots past the clock's slot at the start. On a slow clock the stored log already was.

**Fix.** The wall clock is not asked (`api/src/gap.rs`). The gateway counts a slot when two seconds have passed, its final log has reached a later slot, and it holds what it had heard of at the last count. It trusts its log after 32 of those, or once it is ready. Counting from the stored log's slot would not do, since the disk may be old or empty.

**Tests.** `api::a_slow_clock_does_not_make_a_restarted_gateway_sure_of_its_log`, a unit test in `gap.rs`, and the case `restarted-gateway-on-a-slow-clock-denies-its-own-answer`.
