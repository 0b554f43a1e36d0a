# A sign-off loses what moved witnesses in reach hold

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** With the ledger down, a leader and seven witnesses saved a transaction in a cut, and were moved. They waited for the ledger and sealed nothing. The others signed off, and the promise was lost.

**Cause.** Every copy waited for the ledger, though only one whose peers may all be on copies needs it.

**Fix.** A copy only withholds its answers to others until the inbox has spoken. It takes its own horizon as soon as it has enough answers.
Those come from gateways that are no such copies, and include an honest holder of every checkpoint, so they show as much as the ledger would. The witnesses then seal, and no sign-off is needed.

**Left.** If too few can answer, the copies wait for the ledger. The others are then short of a quorum, so they cannot sign off alone.

**Tests.** The protocol's `a_moved_gateway_needs_no_ledger_if_enough_peers_answer`, and the case `sign-off-loses-what-a-moved-witness-in-reach-holds`.
The test was seen to fail with the wait put back. The case came out right, also with `BACK=1`.
