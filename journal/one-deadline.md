# One deadline at the door

A gateway took everything whenever the log had stood for 80 ms, and otherwise assumed an uncongested pace ([the bug](bugs/an-overload-turns-admission-off.md)).
Now nothing is held for over a slot. A queue that is a second behind takes only what it would drain in time, at the pace that it has shown lately.
That replaced the rule for overdue turns, the mode for overflowed queues, the exception for stalls and the assumed pace. The rule for refused repeats stays, and so do the lab's own clients. The last section says why.

## The test bed

`simulate` gave each node its own cores, so one node's extra work slowed no other. With `cluster.shared_cores` all share one processor, exactly, on one real thread.
Eight gateways on one core save 13,000 a second with a p99 of 247 ms, and fall behind at 16,000.

| Name | What it is |
| --- | --- |
| surge | 6,500 a second on that core, and 26,000 for 5 s |
| stall | 6,500 a second, and three gateways frozen for 8 s |
| burst | 200 a second, 36,000 for a second, and then 7,000 |
| rush | a small `mixed-rush`: eight gateways on 1.5 cores, whose busiest stutters while a leader dies in a burst |
| flood | that of the lab's tests: 100,000 a second for 2 s, on 16 gateways with lines of 250 Mbit/s |

## The deadline's terms

One seed each, with the shipped retry policy. Cells are thousands that were ever refused, and the p99 in ms. Another seed moves them as much as most variants do.

| Variant | burst | flood | rush |
| --- | --- | --- | --- |
| The old door (432ef3d2) | 6.0, 4,096 | 26, 3,875 | 3.1, 817 |
| 2 s less the trip, with the assumed pace (2964597b) | 11.1, 3,547 | 71, 4,456 | 2.9, 817 |
| The same without that pace (cf30f246, as are the next five) | 10.9, 3,514 | 63, 3,875 | 0, 797 |
| 3 s less two trips | 11.2, 3,531 | 38, 4,293 | 0, 797 |
| 3 s | 5.4, 5,194 | 36, 4,178 | 0, 797 |
| 2.5 s | 2.8, 3,514 | 58, 5,063 | |
| **2 s, with room for 1.25 and 1.75 s** | 6.4, 4,145 | 58, 4,456 | |
| 2 s, with room for 1.5 and 2 s | 6.2, 3,604 | 53, 4,014 | |

- **The assumed pace was no upper bound.** After a takeover, the slot's quickest trip includes the takeover. It refused 3,000 in a rush whose longest wait was 850 ms.
- **A deadline that follows the trip** empties the queues at each slow handoff, when trips reach a second.
- **Over 2 s** leaves too little of the two turns in which a transaction that is not refused must be ordered. That was argued. The audit on narrow lines was not run.
- **The pace counts only once a queue is a second behind** (bd15471a). Counting from a queue's first second refused 217 of 4,000 just after a takeover of a second.
- **An address beyond its rate gets half the room** (08ff6cdf). With all of it, a hog's backlog ran into the next slot, and the test of hogs had 52,900 packets a second where 51,900 may be. With half it had 49,800.

A flood that needs holds of 3 s is refused more than before, since the old door held up to 4 s. `mixed-rush` itself has no overload in `simulate`.

## On real processes

`overload-never-ends-with-the-shipped-client`, one run each, with debug builds on a busy machine with IFMA. Its figures are for 5 s at a time.

| Cause | Usual waits after | Checked for each saved, until then | Saved during it |
| --- | --- | --- | --- |
| Twice the capacity for 5 s | about 10 s | 1.4 | 81% of the capacity |
| Three gateways frozen for 8 s | 15 to 20 s | 1.7 | |

The aims were 15 s, 1.5 and 90%. [Before](retry-budget.md#measured), the stall had 15 to 20 s and 1.8, so the door has not mended it. In its first 5 s, gateways took in 4.8 submissions for each saved one, and saved at 37% of their capacity.
The count includes repeats whose signatures are now skipped. In virtual time, surges saved 63 to 94% of the capacity over eight seeds. Where it was looked at, the loss was at handoffs and needless takeovers.

## The lab with the shipped retries, and repeats without a rule

Both were built (0adcba01), and both were taken out again, since they fail `a_flood_deposes_nobody_and_its_backlog_clears_at_the_pace_of_the_lines`. New transactions were slow for over 6 s in five of 48 seeds, where one may be.

| Clients | Rule for repeats | Seeds | The flood's p99, s | New transactions are slow for, s |
| --- | --- | --- | --- | --- |
| The lab's, at the old door | yes | 1 | 6.6 | |
| **The lab's** (7c779e8f) | **yes** | 8 | 4.1 to 7.2 | 3.75 to 5 |
| The lab's (the same commit) | no | 4 | 4.6 to 6.0 | 5.25 to 6.5 |
| Shipped, at the old door (432ef3d2) | yes | 4 | 4.1 to 5.5 | 5.25 to 6.25 |
| Shipped (a118f47c) | no | 8 | 3.6 to 5.4 | 4.5 to 6.25 |
| The same, where a saved send frees a place for a refused one, which picks its gateway at random (8a563be9) | no | 8 | 2.8 to 6.0 | 4.5 to 6.5 |

The seeds include the worst of the 48. The chain needs 5 to 6 s for this flood, whoever waits. Either the refused wait, or new transactions share the wait with them.
The rule chooses the first, and the test holds it to that. But shipped clients take a refused transaction to another gateway, which does not know it for a repeat. So **the test passes only with the lab's clients, and real users get the second.**
Refused repeats at a lone gateway can still starve.

With the shipped policy, the other simulations that were run passed, and the test of a thin line was not run. The stall then had 1.5 checks or fewer for each saved in all eight seeds. With the lab's clients five are above that.

**Wrong guess:** that the retry budget left the chain idle. The last row mends that in some seeds. In the bad ones the chain saves 11,000 to 27,000 a second around its handoffs, against 57,000 between them.
A client that retries only while waits are short would pass the test, and would starve a full pipe beside others' load. It was not built.
