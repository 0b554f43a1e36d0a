# A follower was ready while far behind

**Found by** the testers `strain` and `t-record`, both models.

**How it showed.** Behind a deep queue a follower was ready with a log 16 s old. After a pause of 10 s, it was ready with the log of before the pause.

**Cause.** Whatever the relay brought was taken for live. That rule exists for slots that outlast their time, and for fast clocks.

**Fix.** `recency.rs` judges the time in the last header. It is late if it is over 3 s old by two measures. One is the wall clock, or on a follower the ledger's time. The other is the monotonic
clock, counted from the header that came most promptly. So no wrong clock makes a node unready. A slot that keeps growing at its last allowed time is running overtime, and is as late as those before it were.

Before version 5 headers have no time, and the slot's bounds stand in. The first attempt left followers of such a chain unready for hours once the gateways' clocks had gone back. There, a very long slot now starts the count anew.

It misses a delay that was there from the node's start, and one that builds up within a single slot in overtime. Before version 5 it also misses a line with under half the stream's rate, until that loses something. [Round trips](sound-node-stays-unready-after-time-goes-back.md) came later, and show those.

**Cost.** After a break of a second within a slot in overtime, a node stays unready for up to 4.5 s more.

**Tests.** The test in `crates/protocol/src/recency.rs`, two in `testing/sim/src/health.rs`, and the cases `follower-behind-a-deep-queue-is-ready-while-far-behind` and `paused-follower-is-ready-while-far-behind`.
