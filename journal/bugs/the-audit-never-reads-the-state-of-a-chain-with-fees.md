# The audit never finished reading the state of a chain with fees

**Found by** the first audit runs on a new chain since fees: both ended a minute late, with `money_adds_up: no node gave the ledger's state`.

**Cause.** The audit pages through the state until it has the last item, and its query ended at the claims. Funds and tabs come after those, so it asked for the same last page until a new block or a limit stopped it.
Chains that 0.5.0 founded have no such items, and passed.

**Fix.** The query ends at the last tab. `scripts/test-audit` runs a chain with fees.
