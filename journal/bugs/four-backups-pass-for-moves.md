# Four backups of eight pass for moves

**Found by** an independent test of the operator's tools, which a model ran.

**How it showed.** Two gateways and the ledger were down. Four of the other six were backed up, and the six made a transaction final and crashed. The four came back on their backups, with the two that had been down. Another entry settled at that index, and honest gateways were slashed.

**Cause.** A copy gave its peers a horizon once the ledger had shown nothing later. So the copies bore each other out, with two peers that had seen nothing, and nobody waited for the two that had.

**Fix.** A copy also needs answers from so many peers that no quorum can have run without one of them, or else every gateway in reach. Only disks that are believed answer.

**Left.** If a whole quorum is on such copies, [nobody knows better](cold-backups-between-blocks.md). Empty disks needed [a further fix](empty-disks-bear-backups-out.md).

**Cost.** If most gateways are moved at once while another is down, the chain waits for that one, or for `vouch`. That run looks the same as this bug's.

**Tests.** `protocol::a_copy_gives_no_horizon_while_a_quorum_can_have_run_with_peers_that_are_not_heard`, and the case `four-backups-pass-for-moves`. Each was seen to fail without the fix.
