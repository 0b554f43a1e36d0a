# One block's logs have no bound

**Found by** the testers of [the adapter's memory](ethereum-answers-take-memory-without-a-bound.md), models. That fix left it, as K95.

**How it showed.** A block's gas allows five million logs, and any query for that block had the engine make all of them as JSON. A block with over 100,000 also closed every subscription to logs, even those that wanted none of them.

**Cause.** Ethrex gathered a block's logs, so the engine could count them only afterwards, and could take only all or none.

**Fix.** The engine walks the receipts itself, and makes JSON only of what fits.

- `eth_getLogs` and `eth_getBlockReceipts` refuse a block with over 100,000 logs that match, or 32 MiB of them. A filter gives such a block in parts, and removes it in parts, so every log can still be had.
- An old receipt no longer makes all those before it.
- Beyond that limit, subscribers still get 1,000 logs of each address. The engine names the addresses that it has left out, and only a socket that follows one of those is closed.

**Cost.** A program that read a larger block in one call must ask by address, or use a filter. Each read still loads the block's receipts.

**Left.** A flood from a hundred contracts uses up the reserve, and closes the subscriptions whose logs come later in that block. No address has a cap on its connections: behind the proxy that the manual asks for, the adapter sees only one.

**Tests.** "no answer has all logs of a flooded block…" and "a block with too many logs ends only the subscriptions that would miss one". Both failed before. The second replaces a test that required the bug.
