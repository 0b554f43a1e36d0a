# Cold backups go unnoticed until the next block

**Found by** an independent test of [the fix for backups](bug-e8-backups-count-as-liars.md), its find 4, which a model ran.

**How it showed.** All gateways were stopped and backed up, ran for 4 s, and were put back. None noticed. They gave promised indexes out again, and all exited at the next block.

**Cause.** A copy compared itself with the last block, which can be 12 s old.

**Fix.** A gateway asks the inbox for its tip once after its start, and a copy waits for that.

**Open.** After a run of 0.3 s, or one with the ledger down, the inbox may have nothing of it. Every disk and every replica is then as after a move of all gateways, so one of the two must come out wrong.
We kept the move, which the manual promises. Refusing it would make every operator vouch at every such move, and one who signed off instead would lose promises.
Having the ledger record each start of a gateway would tell the two apart while the ledger is up. That needs a new stored command, and was not tried.

**Tests.** The case `cold-backups-deny-their-receipts`. No test in CI covers the question to the inbox. `cold-backups-of-a-moment-deny-their-receipts` is expected to fail.
The first came out right in four runs of four. The second did not show its bug in two runs with the ledger up, so it stops the ledger.
