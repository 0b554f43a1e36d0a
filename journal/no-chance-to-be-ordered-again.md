# Five seeds in which a lost transaction was not ordered again

**Found by** the first campaign of `liars` on fresh seeds with the long faults: 5 of its seeds failed, each with a fault of 70 s or more. The prescribed campaigns had never
met one, since seeds below 100,000,000 got neither those faults nor the newest genesis. They get both now.

**The check.** A transaction whose promise has lost must be ordered again, if it had a chance before it expired. A chance was five ticks of 100 ms in which the log grew, or one
whole slot, while its gateway and the leader had no fault. A transaction lives for 40 s, so it nearly always has dozens of chances, and how they are counted matters only when an
outage begins just after the loss.

**First guess.** The long fault is what all five share, so the check presumably counted time inside the outage. It did not. I traced each transaction through every piece that its
gateway sent, every piece that the leader got, and the fragments that followed. The seeds are of `4dcba72`, with `--mix liars`.

| Seed | What happened | At fault |
| --- | --- | --- |
| 733102941, 733105912 | The transaction's own gateway was the liar, and was withholding. That lie drops all that a node sends, so its pieces never left. The lie ended in the outage, or 8 ms before it. | The check: it counted a lying gateway as sound |
| 733101013 | The next leader forked. Its own log had adopted the lost fragment, so it skipped the transaction as ordered, and showed the others a branch without it. It was still leading when the outage began. | The check: it counted a forking leader as sound |
| 733107362 | The same, and the forker was the transaction's own gateway. | The same |
| 733104638 | All were honest. After 400 s of silence a slot opened, and its leader closed it 332 ms later, since its time was long over. The gateway's first window was 2 KiB, so the transaction left with the second, 70 ms before the closing. The network lost that piece. A repair takes three legs, here 100 ms. | The check: its six ticks held no time for one lost message |

So no node broke a rule. In the first four the check demanded of liars what only honest nodes owe. In the last, a wider first window would have given the piece a second try, but the small window is
[there for slow lines](slow-lines.md), and any window has a last piece.

## The options

| Option | What it would stop checking |
| --- | --- |
| Skip the check in runs with a long fault | Every run in which the count matters |
| Excuse any gateway or leader that has ever lied | Their whole run, for lies that never touch a transaction |
| Ask for ten ticks | Half a second of a healthy chain, in every run. Two losses in a row would break it again. |
| **Leave out only the time that a recorded event explains** | Nothing else |

The last is built. A tick or a slot no longer counts if the simulator has recorded one of these:

- the slot's leader really forked, censored or dawdled in that slot;
- the gateway had begun to withhold, and that lie was still on;
- the network lost a piece that held this very transaction, on its way to that slot's leader, less than 200 ms and three legs before.

A gateway that never sends the transaction again has lost no piece, so the fault that the check exists for is not excused.

## What it costs

I ran both counts side by side on 300 seeds from 733,100,000. The old one found a chance for 9,613 lost promises, and the new one for 9,593 of those. The other 20 had too little time
left once the recorded events were taken out.

**Tests.** `second_chance::tests` builds each obstacle, and beside it the nearest run that must still count as a chance. On `4dcba72` with only this change, the five seeds pass.
