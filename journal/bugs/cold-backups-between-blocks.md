# Cold backups go unnoticed until the next block

**Found by** an independent test of [the fix for backups](e8-backups-count-as-liars.md), which a model ran.

**How it showed.** All gateways were stopped and backed up, ran for 4 s, and were put back. None noticed. They gave promised indexes out again, and all exited at the next block.

**Cause.** A copy compared itself with the last block, which can be 12 s old.

**Fix.** A gateway asks the inbox for its tip once after its start, and a copy waits for that.

**Second fix.** After a run of 0.3 s, or one with the ledger down, the inbox may have nothing of it. We wrote here that every disk is then as after a move of all gateways. That holds only for the data folders.
A gateway now notes beside its key the first slot that each run takes part in, and gives up the votes of a folder that has nothing of that slot. That also exposes a folder that a move left behind on the same machine,
a snapshot of the data disk from an earlier run, and a backup that 0.2.0 wrote.

We first counted runs there, which [cost sound folders their votes](count-of-runs-costs-sound-folders-their-votes.md). The note never speaks for a folder, since the key may have run on another machine.

**Cost.** Two more syncs, once in each run. The systemd unit lets the node write in its folder under `/etc`, but not to its key, settings or genesis file. Where the key's folder is read-only, the gateway warns and goes without.

**Open.** If the note is put back too, every file and every replica is as after a move of all gateways, so one of the two must come out wrong.
We kept the move, which the manual promises. Refusing it would make every operator vouch at every such move, and one who signed off instead would lose promises.
Having the ledger record each start would tell the two apart only while the ledger is up. That needs a new stored command, and was not tried.

**Tests.** The cases `cold-backups-deny-their-receipts` and `cold-backups-of-a-moment-deny-their-receipts`. The store's `a_folder_from_an_earlier_run_gives_no_votes_though_the_node_had_stopped`, seen to fail with the sign switched off, and those beside it for what must not cost votes.
No test in CI covers the question to the inbox. `cold-backups-of-whole-machines-deny-their-receipts` is expected to fail.
