# A flood pauses saving for over 300 ms

**Found by** the lab's own test, which began to fail between `8e0cc05d` and `01781a09`.

**How it shows.** 16 gateways on lines of 250 Mbit/s get 100,000 transactions a second for 2 s. All are saved and nobody is deposed, but nothing is saved for 386 ms in mid-slot. The test allows 300.

| Longest gap, ms | Seed 1, the test's | 2 | 3 | 4 | 5 | 6 |
| --- | --: | --: | --: | --: | --: | --: |
| 0.4.0 | 170 | 104 | 209 | 234 | 290 | **404** |
| `2de2f508` | **386** | 150 | 124 | 73 | 212 | 208 |
| With wide quorums | 158 | 80 | 127 | 126 | 166 | |

So 0.4.0 has the fault too, and passed by its draw. Six seeds cannot show whether the fixes have made it likelier.

**Cause,** from a trace of every message with seed 1. The leader after [the flooded handoff](../flooded-handoff.md) opens 553 ms late, with a full intake, and has never measured its line.
In 100 ms it signs its first window and sends 3.8 MB, most of it as whole copies to each witness. The witnesses fetch what has not come, which adds 3.5 MB. Its line carries 3.1 MB in 100 ms, and the witnesses' lines are still full of the old slot.

**Open.** No fix was tried. A smaller first window or fewer copies would slow every handoff on fast lines.

**Test.** The run, its seed and its three limits are unchanged. The limit on the gap is now a test of its own, `a_flood_never_stops_saving`, and passes again since [wide quorums](../four-liars.md) have moved each handoff a little.
That is another draw, and no fix. A fix has to hold on many seeds, and the test now [judges 48](../tests-over-seeds.md).

## The longest pauses

We traced every message of ten runs after [the pacer's rewrite](../one-rate.md#what-came-back). The pauses of about 300 ms were the one above. Those of 400 to 1,000 ms all began at a handoff, and had another cause.

The next leader has missed up to 9 MB of the log. It fetches that one page of 1.1 MB at a time, and asks another witness for the same page every 10 to 40 ms. In one run nine copies shared its line, and none was whole for 450 ms.
Even with two or three copies a page took 80 to 200 ms, where the line needs 35.

**What failed.** `ddfdb60d` held back a node's requests for up to 150 ms while a page was arriving. Four of eight seeds then paused, and one left 485 transactions unsaved. The protocol does not learn that a request was held back, so it doubles its wait for the next.
The fix belongs in `sync/repair.rs`: one request for each missing page, whatever tips are wanted, and the next page asked for before the last has come. **That is open.**

## A flood deposes the next leader

[Signed appeals](../signed-appeals.md) drew these runs anew, and two of the 48 seeds then had a takeover, where the test allows one. In both, the leader after the flooded handoff opened late, and about 250 ms later nearly all gateways called it silent.
No appeal fell into its slot. We take the cause for its first window, which holds its signs of life up, and did not trace its line.

A gateway whose own line has met a tight limit now allows a leader 100 ms more silence. That is the test by which a leader already knows that its line is full. A narrow line keeps its own allowance.

| `42a5d973`, seeds with a takeover | 1 to 48 | 49 to 96 |
| --- | --- | --- |
| As it was | 16, 45 | None |
| 100 ms more | 45 | None |

50 and 200 ms did the same for those two seeds. So it cures one of the two runs that we have, and **96 seeds cannot show that the rate has fallen**. The test passes unchanged, with no room to spare.
The price, which was not measured, is that a dead leader is replaced 100 ms later while most lines are full.
