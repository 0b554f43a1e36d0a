# Restored replicas forked the ledger before anyone had shown them a block

**Found by** the tester "ledger", a model (N1.1). J1 and J2 had named parts of it.

**How it showed.** Replicas that were restored as the manual said waited for a newer folder. The operator started one on a newer backup that was still too old, and the ledger signed settled heights again, with every gateway running. It also forked if the gateways had restarted first.

**Cause.** The guard was a number in each starting process's memory, and only a gateway's unasked call, once a second, raised it. A replica that started while all others answered went on before that call. Replicas did not tell each other, and a gateway kept the signatures only in memory.

**Fix.** The evidence is stored, and the starter asks for it. [The design](../asking-for-later-blocks.md) has the rule, the options, the model and the costs.
`tidewater rejoin` no longer asks the gateways' APIs, whose word nobody signed. The replica's own verified evidence refuses it, and one gateway is enough.

**A wrong guess.** The first steps for a block that no replica has gave the replicas an empty archive. In 4 of 6 runs the chain then stayed down: the backups were taken in turn, and the newest log named a piece that only the old archive had. The steps now copy the pieces, and passed 3 of 3.

**Tests.** `last_blocks::*` in the ledger, `memory::restarted_gateways_answer_…` and `memory::a_restarted_follower_shows_…` in `settle`, `inquiry::tests`, and `model::gateways`.
The cases `second-backup-forks-the-ledger-while-gateways-show-their-block`, `restored-replicas-fork-the-ledger-after-the-gateways-restarted` and `the-manuals-steps-give-up-a-block-that-no-replica-has`.
