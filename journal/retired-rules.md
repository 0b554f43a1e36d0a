# Retired rules

**The problem.** Gateways led, voted and signed off under seven versions of the rules. Fifteen known issues existed only under versions 1 to 5, and many fault tests spent half their runs on those.

**The choice.** A gateway treats a slot of those versions as it treats one whose rules it lacks: it seals it, and signs nothing else there. Its presence says that it is fit only from the first later slot.
The usual choice of the next slot then does the rest, with no new mode or timer. The walk already crossed versions, and a leader under version 6 already passed on a tail of any version.

| Option | Why not |
| --- | --- |
| Refuse to start | A stopped chain could never adopt anything, since each gateway must say that it runs the new rules. |
| Report the retired slots as sat out | The chain would leap to the new rules at once, five minutes ahead of the clock, with one leader for all that time. |
| Run the old release for old slots | Two programs to ship and test. |
| Change the ledger too | Old blocks must replay with the same results, and replicas of 0.5.0 must agree with new ones. So `inbox` is untouched. |

**What went.** Witnesses' reports of a posted tail as their own, with the two objections and the wait that guarded them. The version checks on benches, blocks, evidence and successors. The clients' plain sending. The doctor's reading of 0.4.0.
The journal still moves to format 3 only when it must, since that is what keeps 0.4.0 from cutting it.

**What it costs.** A higher version waits for each member of an unsettled set, and a chain that orders nothing settles nothing. So a gateway that is gone for good blocks the adoption, until the chain goes back to 0.5.0 and drops it.
Mending that would change what replicas compute under the old versions.

Duties are drawn from the chain's id, which includes the version. So seeds that were pinned under versions 2 to 5 now play other duties, and some no longer meet the bug that they were kept for.

**What checks it.**

| Test | Covers |
| --- | --- |
| `tidewater::releases` | Folders of genesis 2 to 5 open whole, wait, adopt version 7, and keep their unsettled tails. Those of 0.5.0 go on as they are. The archive of genesis 1 has one gateway, so it is only opened. |
| `sim::retired` | Versions 1 to 5, with liars, a power cut, and a sign-off before or after the adoption. A simulated old program runs the first second. |
| The case `chain-on-retired-rules-waits-and-loses-nothing` | The real 0.5.0 under load, an upgrade too early, the way back, and the adoption |
