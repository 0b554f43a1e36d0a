# Viem hears no event behind two adapters

**Found by** the tester "wallets", a model: `viem-hears-no-event-behind-two-adapters-taken-in-turn` (K67).

**Cause.** Only one engine knows a filter. At "filter not found" viem makes a new one, and behind a strict round robin it always polled that at the other.

**Why no adapter can serve another's filter.** A poll has only the id, which never changes. Whether a log is due depends on whether another adapter has given it. So two adapters that share nothing must both give it, or risk that neither does.

| Option | Verdict |
| --- | --- |
| An id that says what it filters | Each adapter gives each log once, so a wallet sees a payment twice. The case counts distinct hashes, and would have passed. |
| Others answer with no logs | A wallet whose adapter has died hears nothing for good, and gets no error |
| Forward to the owner | Needs a list of trusted adapters, or calls any address that an id names |
| Keep the filter's place in the log | Right, but strangers' reads would write at the adapter's cost |
| No filters, so that libraries use `eth_getLogs` | Breaks programs of 0.6.0, and tells no removal |
| **Others say "ask again" while the filter is young** | Built |

**Fix.** An id names its engine and the block at which it was made. For 30 blocks, other engines give an error that viem repeats at once, which takes it to the right one. Then they say "not found", and viem makes a new filter from its last log's block.

**Cost.** If an adapter dies in a filter's first minute, viem's events wait for the rest of that minute. Other libraries still need polls that reach the filter's adapter.

**Tests.** The case, in which both libraries heard all twelve, and "viem hears each event once from engines that are taken in turn…", in which it heard none before.
