# The folder that a move leaves behind is never noticed

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** All gateways were moved by copying, ran for 20 s, and were started on their old folders. They voted at once, lost a promise, and exited.

**Cause.** The old folder is the original, so nothing marks it. A certificate from the ledger could refute it, but the gateways had rejoined from each other's answers before one came.

**Fix.** A quorum has wished for each slot that ran. If more gateways lack a wish for the inbox's last slot than can have been outside that quorum or be lying, their answers are dropped, and a gateway that lacks it too gives up its votes.
A gateway that no peer remembers waits up to a second for the inbox.

**Option that lost.** Treating every cleanly stopped folder as a copy: a plain restart of all would then need the ledger, and a gateway that had been down would go blank.

**Left.** On the same machine, [the note of runs](cold-backups-between-blocks.md) exposes it. Elsewhere, with the ledger out of reach, or nothing of the later run in the inbox, such a folder counts as a snapshot of the whole disk. So does that of a few gateways, which only peers' memories and certificates expose. The manual says to delete it.

**Cost.** A start of all gateways takes up to a second longer while the ledger does not answer.

**Tests.** The protocol's `a_disk_is_given_up_if_too_many_gateways_lack_a_wish_for_the_inboxs_slot`, and `cold-backups-deny-their-receipts` with `LEFT_BEHIND=1 RUN_S=20`. Only the case covers the wait.
The test was seen to fail with the fix switched off, and the case came out right twice.
