# The Ethereum adapter answered while it was behind

**Found by** the tester `wallets`, a model: `a-finalized-blocks-balance-reads-zero-while-the-engine-replays`, `preconfirmation-of-a-saved-transaction-is-null-while-the-engine-replays` and `adapter-stays-ready-and-synced-with-its-only-node-dead`.

**Cause.** Only sends asked whether the engine had caught up. And that was decided once, against where the log ended when the driver began, however long the replay then took.

**Fix.** `head.rs` decides it for readiness, reads and sends, in a task beside the driver. The driver must move within 10 s, and within 10 s pass each end that the gateways prove. No wall clock is involved.
Each read carries a question for the engine's height in the same request, since an engine can restart empty before the driver notices. A preconfirmation that is found is given at any time.

By reading: a feed that began with a rewind to before `safe`, as after a sign-off, was executed on top of the replaced block. The adapter now ends and asks for an empty folder. No test shows that.

**Cost.** While the chain stands still, reads fail too, even of old blocks. An adapter cannot tell that from being cut off. Each adapter makes three small calls to each gateway every 4 s.
A silent feed goes unnoticed for 10 s, and a trickling one until it trails by 10 to about 20 s.

**Tests.** `reads through an adapter that is not at the log's end` fails on 0.4.0 for a replay, a silent node and a dead one. `the_head_is_shown_only_while_the_driver_keeps_up` adds a trickle and a long replay.
