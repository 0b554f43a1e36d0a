# Signing off on the ledger

This replaces the mechanisms of [the first sign-off](sign-off.md), in which each gateway took its own operator's word.

## What was wrong

| Fault | How it showed |
| --- | --- |
| Witnesses that were cut off from their peers lost their promises, though every replica heard them. | `sign-off-loses-a-promise-that-cut-off-witnesses-hold` |
| A follower that was up and served a final entry saw it replaced. | `sign-off-replaces-a-final-entry-that-a-follower-holds` |
| A gateway that was out of reach could post its batch afterwards, and the new chain's final entries lost. | [by argument](bugs/sign-off-misses-a-late-batch.md) |
| A holder in reach lost its saved fragment. | the simulator: `--mix losses --seed 733102469 --pinned` at `4dcba72` |

The trace of that seed: a leader and seven witnesses are wiped in slot 3, and come back. The others hear enough witnesses, so they arm slots 8 to 11 in vain. At the sign-off the leader of 11
waits 120 ms for the fragments of gateway 18, sets its seal aside, and opens without them. Witnesses were to refuse that for three attempts. But they counted every armed slot above the signed-off one, so the attempts
were used up before any operator had acted. Counting from the sign-off would have mended that seed, and left a holder that is slow three times.

All four have one cause: nothing decided, for everyone, what was left of the log.

## The design, and what it was chosen from

**How does an opening come to keep the floor?** It had to work on old chains, whose openings may carry nothing new, since a stuck chain cannot adopt new rules first.

| Way | Verdict |
| --- | --- |
| The opening carries the ledger's signed decision. | A new format. Old chains would need a second way. |
| Witnesses compare each opening with the ledger. | Works, but the opening then proves nothing by itself. |
| Gateways checkpoint the kept tip. | A checkpoint vote after a seal convicts its honest signer. |
| **A seal names a sign-off only with its floor.** | Built. A quorum of seals then carries it, and the walk is unchanged. |

**A tail with no certificate** can enter a walk only as its own witness's report, in a seal for the very slot that is opened.

| Way | Verdict |
| --- | --- |
| Let a posted seal serve all later slots. | Old verifiers refuse that. And a holder that is wiped after posting has two seals, of which a bare quorum needs both. |
| Let a witness seal far ahead. | It signs beyond a quorum's wish, which the horizon after a restart rests on. |
| Other sealers pass the tail on. | The cleanest, but only under new rules. |
| **The holder seals again for each attempt, and the ledger strikes it off after 4 s.** | Built, for all versions. |

The price is that a holder which posts an uncertified tail and then dies loses it. Two things narrow that. Witnesses post their receipts, and the ledger adds them up to certificates, which need nobody afterwards.
And the tail is lost only if fewer than seven of its holders and none of those with its certificate came.

Holders are named by a repeated receipt and not by a seal. With a quorum's disks lost nobody may seal before the sign-off, since no quorum has wished.

**Attempts wait for the board.** An attempt lasts 0.25 to 2 s, and a seal through the ledger takes about as long. With timers alone the cut-off witnesses would always be one slot behind. So the attempt's time starts when its seals are there.

**What may be posted.** Followers have free identities, so quotas by sender are of no use. Bottom-up uploads let a lying leader fill the board with its own signatures. Tails therefore come newest first, each fragment named by a certificate, a receipt or
its child. One function rebuilds the kept set from those anchors after each post.

**The board is not in the blocks' state.** An answer to a query includes its neighbours, so a new kind of item would reach old clients on old chains. The replica that shows the board signs it.

## Wrong turns

- **A grace period in blocks** (`55a0943d`). It took two blocks, so 12 to 24 s on a default chain, of the 40 s that a client gives a transaction. The simulator's blocks of 1 s hid that, and reading the cases' settings showed it.
  Ticks that the leader commits (`370e798b`) take 4 to 5 s with any block time, and stop while the ledger does.
- **Reading the board only while stalled** (`55a0943d`). A chain that had gone on by itself never saw the order, and the ledger then refused its checkpoints. The simulator's new check of the floor found it in 3 of 200 seeds. Gateways now always read the board.
- **Posts of 1 MiB** (`55a0943d`). Only a whole post prolongs the grace period, and on a line of 2 Mbit/s one takes 4.2 s. The ledger signed off in the middle of a follower's upload, and 201 of its 202 final entries were replaced. Posts are now
  64 KiB and one fragment. A fragment of 512 KiB still needs about 2 Mbit/s.
- **Statuses of gateways that are cut off.** The new partitions that spare the ledger showed that one emptied gateway, alone, names the end of the schedule, and that operators who take the highest then wait five minutes.

## What it costs

A sign-off needs the ledger, and takes 4 to 6 s longer than before. The board lives in the replicas' state, so their snapshots can grow by 256 MiB during one. When many nodes hold the same tail, each sends one piece in vain for each that is taken.
Neither was measured under load.

## What is open

- The order that lived only in memory, the tail of a holder that dies, and large fragments on slow lines [have since been mended](sign-off-holes.md).
- **Disks behind a partition do not bound forgotten votes.** If the emptied and the cut-off gateways together are a quorum, the statuses name the end of the schedule, though the cut-off ones reach the ledger. About one seed in a hundred of the `losses` mix waits five minutes for that (`--seed 812000029`). Highest wishes would have to go over the board too.

## Two tests that the change made wrong

**Operators who sign only once.** With the new partitions, 16 of 1,000 fresh `losses` seeds did not resume at `383eab35`. Nor did seeds 1, 4 and 6, which were traced: the order was given while lost disks lay behind
the partition, and the statuses named a higher slot once it had ended. The manual says to sign that off too, and the plans never did. They now do, if the partition covered the first order and a status names a higher slot. A first version (`63c683a9`) also moved every such plan's deadline and
ordered again whatever the slot, and a second reader rightly called it weaker. Of the first 300 of
those seeds, five had failed and one still does: 811000248 has no partition, and is not traced.

**Three liars who defeat themselves.** A lying witness's seal also claims a sign-off. Three such claims now make the successor wait for the board, so the test that a third liar can lose a saved fragment lost 0 and 1
of 96 seeds on its two chains, where it needs 12. With liars that claim none, it loses 13 and 23, and a new test has two such liars lose none. The wait is kept: a leader that has not read the board might build on a dropped floor.
