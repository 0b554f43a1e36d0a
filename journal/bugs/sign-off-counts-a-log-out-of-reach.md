# A sign-off counts a log that nobody can fetch

**Found by** an independent test of [the fix for empty voters](sign-off-counts-empty-voters-as-disks.md), which a model ran.

**How it showed.** With the ledger down, five gateways of eight lost their disks. Two others had been away for a minute, and the last had pruned what they lacked. The sign-off was taken, and the chain went on from below its settled log.

It also showed once with the ledger up, while seven gateways were catching up on a slow network.

**Cause.** Three logs in reach show that one of them has the last checkpoint, and not that the others can get it. The takeover set the holder's seal aside.

**Fix.** A gateway takes a sign-off without the ledger only if it has itself fetched the longest of those logs. So every signer holds the settled log, from its peers or from the ledger.

**Cost.** A liar that claims a longer log makes a sign-off wait for the ledger.

**Tests.** `protocol::a_sign_off_needs_the_ledger_until_the_longest_log_in_reach_has_been_fetched`, which was seen to fail without the fix. The cases `sign-off-counts-a-log-that-nobody-can-fetch` and `sign-off-while-catching-up-forks-with-the-ledger-up`.
The second showed the bug in only one run of five, so a pass of it says little.
