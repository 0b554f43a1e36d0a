# Two sites are lost

**The problem.** `scenarios/two-sites-lost.toml` cuts off 29% of 64 gateways. The aim is no pause over 200 ms, and a p99.9 of 400 ms. In 40 simulated seeds of 0.5.0, one saved nothing until the sites returned,
five paused for over 300 ms, and every p99.9 was over 2,400 ms. **The aim is not met.** We ran 12 seeds, not 100, and followed up the four worst.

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
| The leader pings its witnesses (1668c8b7) | 445 / 578 | 229 / 352 | 228 / 341 | 348 / 402 |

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

## What is left

A leader that has lost its witnesses could say so, and save the 70 ms of silence. Gateways could also hear the next leader before they seal for it.
