# A sign-off misses a follower that has just restarted

**Found by** the tester `signoffs`, a model.

**How it showed.** Only a follower held a final entry. It restarted, and had the ledger's newest block 3 s after the order. Another entry settled at that index.
The case is `sign-off-drops-what-a-restarted-follower-holds`.

**Cause.** There were two. A follower reads the board once its log has stood still for 1.5 s, and it counted that from its start. And the ledger waited just the 4 s
within which a node had to *reach* it, so a node had no time to read the board and answer. The second also hit a follower whose line came back late.

**Fix.** A follower reads the board as it starts, and as often as a gateway does once it has seen an order. The ledger's leader spaces the ticks of the grace period by 1.5 s,
which makes it 6 s. Replicas accept any tick that is a second after the last, so no rule changes and chains of every version gain.

**Cost.** A sign-off takes 2 s longer, and each start of a follower reads the board once.

**Tests.** `a_follower_reads_the_board_as_it_starts` and `the_ledgers_leader_leaves_two_seconds_beyond_the_grace_period`.
