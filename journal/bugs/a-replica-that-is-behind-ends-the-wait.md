# A replica that was behind ended the wait of restored ones, and the ledger forked

**Found by** a model that tested the day's changes on real processes, under load, and compared the block files of all replicas every two seconds.

**How it showed.** Two of three replicas were restored from snapshots, and waited for the third. `tidewater rejoin` refused, since eight gateways had seen a later block, and said "Start ledger-1". That one had been killed a moment before the others, and lacked block 61. On its start all three went on, and signed another block 61. The gateways refused the ledger from then on.

**Cause.** Once everyone has answered, a replica takes the highest log, and nothing said that this was too short. That was a stated bound, but not a remote one. Any replica that has been dead for a while is behind, the manual's first advice is to start it, and only the command looked at what gateways knew.

**Fix.** While a block is over a second late, each gateway sends its last one, with the signatures, to every replica once a second. A starting replica verifies it, and goes on from no log that ends below it. It says so, and goes on once any replica has a newer folder.

| Other way | Why not (all only argued) |
| --- | --- |
| Better advice alone | The operator cannot see how far a stopped replica is, and a service manager starts it unasked. |
| Count the heights in the `BlockAbove` calls that gateways make anyway | No new message, but nothing signs those, and a false one would stop the ledger for good. |
| Replicas ask the gateways' APIs, as the command does | The same, with three liars. And replicas would call URLs that gateways choose. |
| Every joint start waits some seconds for the gateways | It would cover replicas that all start at once, but slow each ordinary restart of the whole ledger. Worth a trial. |

**Cost.** If no folder has the block, the ledger now stands still where it forked, and no command ends that. The nodes that had seen the block refused the fork anyway.

**What is left.** It still forks if all replicas start before a gateway has shown its block, or if every gateway has restarted too or runs 0.5.0. A gateway keeps the signatures only in memory, and the case forked again once it also restarted them all. A log without any block is taken for a founding, and is not checked.

**Tests.** The case `snapshots-fork-the-ledger-beside-a-replica-that-is-behind`, which was seen to fail before, and `settle::a_gateways_last_block_keeps_restored_replicas_…`.
