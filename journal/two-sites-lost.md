# Two sites are lost

**The problem.** `scenarios/two-sites-lost.toml` cuts off 29% of 64 gateways. The aim is no pause over 200 ms, and a p99.9 of 400 ms. In 40 simulated seeds of 0.5.0, one saved nothing until the sites returned,
five paused for over 300 ms, and every p99.9 was over 2,400 ms. [Today's figures](#a-leader-that-falls-silent) are at the end. At first we ran 12 seeds, not 100, and followed up the four worst.

## Causes

We traced version 7, whose seeds draw otherwise than those of 0.5.0. Seed 12 of 0.5.0 was replayed but not traced; [the draw](providers.md) is the likely cause.

1. **Users waited at gateways that were cut off.** Those noticed after 2.4 s, and never told who was waiting already.
2. **The leader outlived its witnesses.** Seeds 2, 3, 5 and 6 each lost four witnesses and kept the leader. It said that it was working for 250 ms and four round trips, and the others then allowed 70 ms of silence.
3. **The next leader was gone too**, in seeds 2 and 6. Gateways sealed for its slot, and took 110 to 200 ms more to find it dead. That time grows with the backoff, which the chain's first takeover had raised. This is not fixed.

## What each change gains

Cells are the longest gap / the p99.9, in ms, of one run. The last two rows each build on the second.

| Change | Seed 2 | Seed 3 | Seed 5 | Seed 6 |
| --- | --: | --: | --: | --: |
| A gateway that is cut off says so | 708 / 1,704 | 447 / 573 | 452 / 571 | 594 / 1,249 |
| Old fragments do not put that off | 687 / 766 | 447 / 573 | 492 / 610 | 599 / 670 |
| Witnesses get 40 ms and one round trip for a receipt (b27e2698, reverted) | 412 / 569 | 184 / 307 | 191 / 304 | 346 / 415 |
| The leader pings its witnesses (1668c8b7, reverted) | 445 / 578 | 229 / 352 | 228 / 341 | 348 / 402 |

With the first change alone, the other eight seeds had gaps of 24 to 52 ms, and a p99.9 of 246 to 391 ms. None of the 12 lost its leader, so that case is unmeasured.

## Saying so

A failed leader makes every gateway speak. So one that has given up on its leader, and hears no quorum for 125 ms and a round trip, is itself cut off. This needs no new message. A stall in which
a quorum still speaks sends nobody away.

The protocol keeps the transactions, and only the API ends the waits. Calls get `unknown` with a time to retry. Streams are closed, because the shipped clients take a stream's `unknown` to mean that the transaction has expired.
Both are what a gateway already does after a start. Only the waits that have begun are ended, and a later repeat stays, so clients do not circle when no quorum is left anywhere.

**A wrong guess.** We first ended the suspicion whenever the log grew. But it still grows a little at gateways that are cut off together, which began the wait anew. Now only the leader's own voice or a new slot does.

## Pings, and not a shorter wait

The shorter wait is up to 45 ms quicker. But receipts cannot tell a dead witness from a stalled disk, so it would depose sound leaders whenever four disks stall, as [was argued before](runnable-slots.md). A witness
echoes a ping whatever its disk does, and so do those of 0.5.0. Pings go out only once the log has stood still for 30 ms, and not on lines in doubt.

The cost is argued, not measured: four witnesses that get no processor for about 150 ms now end a turn, where it took about 400.

**So the pings are taken out again.** They are one more timer, and a loaded machine is just where the users' p99 is decided. `980c6974` has them, and `c4f5211b` their test. Before they return, count takeovers on starved machines with and without them.

## A leader that resigns

`833c5c49` and `1f100aa2` need no pings and no new message. They are **reverted**.

- A witness is lost once it trails the others by twice the usual time to save, and 31 ms. Only time in which other receipts come counts, so a stall of all disks, or of the leader, blames nobody.
- A leader that has lost four says in its presence that it declines and has given up. The others then give up at once, which saves the 70 ms of silence.
- A takeover whose earlier attempts only met dead leaders leaves no backoff.

Cells are the longest gap / the p99.9 again, of one run that was cut short after the fault.

| Change | Seed 2 | Seed 3 | Seed 5 | Seed 6 |
| --- | --: | --: | --: | --: |
| It resigns (`833c5c49`) | 202 / 328 | 143 / 287 | not run | 369 / 486 |
| No backoff is left (`1f100aa2`) | 166 / 334 | 147 / 294 | 130 / 263 | 200 / 292 |

Just before, seed 2 had 575 / 686. In seeds 2 and 6 the next leader is gone too, which costs about 60 ms. Our first version let the leader take its word back. A throttled one did so within 5 ms, and nobody followed.

The 19 short tests of `simulate` pass with it, and the floods were not run to their end. Of about 120 of `sim`'s 203 runs, two fail that pass without it:

- `takeovers_that_wait_for_an_absent_ledger_use_up_no_slots` pauses for 42.4 s, where 42 are allowed. The gateway that returns sits out the slot that the others have long sealed for, and they give that attempt its whole 2.6 s before they move on.
- `a_lone_follower_and_a_gateway_that_has_left_get_the_proof` counts 11 changes of the set, and expects 12. We did not trace it.

## A leader that falls silent

This is in the code, and needs no word of resignation. A calm leader counts a witness as lost once it trails the others by the usual time to save and 12 ms. Without enough of them it signs nothing more and sends no sign of life, so the others give up 70 ms after the stall, as for a
dead one. If the witnesses return sooner, nothing has happened, and repeated hiccups make the others more patient. Under strain the old 250 ms hold. No backoff is left after attempts that met dead leaders.

The first of the two tests failed again. Its cause is mended: a takeover that has waited for the ledger ends at once when the gateways that return sit its slot out. The second passes, and was not traced.

**The aim is nearly met.** We ran seeds 1 to 36 at `48b38e27`, not 100, and cut each off 1.1 s after the fault. Seventeen had a gap of over 100 ms, and six of those had 207 to 246. No wait in any was over 370 ms.
In the one such run that we traced, the next leader was gone too, which costs 60 ms.
