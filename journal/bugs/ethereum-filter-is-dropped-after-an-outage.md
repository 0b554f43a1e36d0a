# A filter that is polled through an outage is dropped as idle

**Found by** the tester "wallets", a model.

**How it showed.** After five minutes without a node, anyone's new filter dropped all others.

**Cause.** The adapter refuses polls while it is not ready, so the engine never saw them.

**Fix.** With each new filter the adapter says for how long it has been ready, and no filter counts as idle for longer. That also covers an adapter that was down.
Counting only while the head moves would miss a long replay.

**Test.** `a_filter_is_idle_only_while_its_polls_could_come` in `evm/ethrex/src/filters.rs`.

## Still open: a filter behind two adapters

A filter lives in one engine. Behind a strict round robin, viem makes it at one adapter and always polls it at the other. A poll carries only the id, so exactly one place must know how far the filter has come.

| Option | Why not |
| --- | --- |
| Put the criteria in the id, so that any engine can adopt it | Each engine would give each log again |
| Answer `[]` for another engine's id | Once that engine is gone, viem would stay deaf with no error. Today it makes a new filter. |
| Put the owner's address in the id, and forward | Adapters share no secret, so a caller could aim them at any address |
| Forward to a configured list of peers | It works, but it is a new option, and no default |
| Refuse filters, so that libraries poll `eth_getLogs` | It breaks programs that use filters |
