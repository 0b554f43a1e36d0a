# One trickling node held a TypeScript subscription for minutes

**Found by** an independent test of the clients' fixes, which a model ran (its find 6).

**How it showed.** One of two nodes answered with a space every 2 s. After 115 quiet seconds, an entry that was final at the sound node came 114 s late.

**Cause.** Each quiet second gives the next node a turn. [The time for a page](bug-53-slow-line.md) doubled at each turn that ran out, up to 8 minutes,
whether or not there was a page to send, and no other node is asked during a turn.

**Fix.** A node gets more than 15 s only if it first proves that it has the next entry, or if the last turn of every node ran out of time.

**An idea that I dropped.** Resetting the time whenever another node answers "nothing new" would let one withholding node starve a reader on a slow line.

**What stays.** A trickling node still delays an entry by up to 15 s (12.7 s in the case), and by longer if it proves an entry that no other node has
delivered. By reading, the Rust client's time for a trickling node also grows while all its other nodes are down; I did not test or change that.

**Cost.** One more call in a turn that follows a slow one. On a line too slow for one promise in 15 s, the time grows only if every node times out.

**Test.** "a node gets more time only for an entry that it proves, or if all nodes are slow". I saw it fail before the fix, with the time doubling.

**Case.** `cases/subscribe-held-for-minutes-by-a-trickling-node` passes, with and without `--control`, in one run of each.
