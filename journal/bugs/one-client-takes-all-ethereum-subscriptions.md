# One client, or the vanished, take all of the Ethereum adapter's subscriptions

**Found by** the tester "public", a model.

**How it showed.** One socket made 31,733 subscriptions, and other wallets got 503. So they did after 6,511 subscribers of a quiet contract had vanished.

**Cause.** All sockets shared one room, and nothing was ever sent to a quiet one.

**Fix.** A socket gets 2 MiB of that room. The kernel probes a silent connection, and closes one that acknowledges nothing for 60 s. The adapter also raises its limit on files, as a node does.
One address can still open many sockets, since behind a proxy the adapter sees only one.

**Tests.** "one socket has only a share of the subscriptions" in `evm/test/limits.test.ts`. `the_kernel_watches_for_wallets_that_vanish` checks only the socket's options, and the case shows their effect.
