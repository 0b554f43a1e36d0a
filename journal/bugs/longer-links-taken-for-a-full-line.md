# Links that got longer were taken for a full line

**Found by** an independent test of the core, which a model ran.

## How it showed

Every link took 40 ms more, with no limit on any line. For 30 s most transactions were refused, and the rest waited for seconds (`testing/cases/network/a-step-in-latency-stops-saving`).

## Cause

A receiver calls all delay above the least of the last 15 to 30 s a queue. The sender took that for its own full line and cut its rate. The delay did not answer, so it cut again.

## The first fix, which was undone

If the least delay was level within 2 ms over two windows of 300 ms after a cut, and nine tenths had arrived, the sender restored its rate, and each link subtracted the delay that it reported.

An independent test of that fix, which a model ran, found two faults. A queue that other traffic keeps full is level too, and once it was subtracted nothing showed it again. The gateway flooded its line: waits of 8 to 17 s against
2.5 to 4.1 s, and up to 91,000 dropped packets against under 350 (`testing/cases/network/gateway-floods-a-shared-line-that-it-takes-for-distance`). And a delay that grows gradually, or varies by 10 ms, is never level
(`testing/cases/network/links-that-get-longer-unsteadily-stop-saving`).

Moving the base at the receiver would mend its count of losses too. But a receiver cannot know that the rate was cut.

## Fix

`crates/net/src/distance.rs` makes two experiments. The cut is the first: the node's own queue drains by half, or by 35 ms, within a window. A delay that does not, and grows by under a sixteenth of the time, is taken for distance.

Lifting the cut is the second. The sender counts exactly what goes missing, from the bytes that it had sent before the newest send that a report covers. If that share exceeds the one under the cut for 200 ms,
the cut is back, and the next trial comes after 2, 8 and 32 s. So it is if the round trip grows by 30 ms and a new cut does not drain that. The two worst links are left out, so no two peers can fail a trial.
Loss that comes with the new route is the same at both rates, and fails none.

The protocol hears of a line's rate only once the first experiment is over, so a gateway does not decline to lead meanwhile.

## Wrong guesses

- I expected a gradual growth to cost only a short cut every few seconds. A cut narrows the credit to 4 KB, which takes many long trips to open, and the case still failed for 10 s of 25.
  So links may go on growing at the pace that they had under the cut, and 10 ms a second more.
- Lifting a cut at once sent all that it had held up in one burst. On a line of 5 MB/s that dropped, and failed the trial. The rate returns by a third in each 50 ms.
- A line that really fills during a trial drops before its queue is reported, which put back the false cut. Hence the 200 ms.
- Links that varied together by 25 ms after the step still failed for all 25 s: reports lag behind a new leader's surge, which looked like a line that falls behind. During a trial that takes drops as well.
  `a_surge_on_longer_links_that_vary_together_cuts_nothing` was seen to fail without this, and the variant passes.

## A regression

An independent test of this fix, which a model ran, found that on a shared line with a queue of 1 s the gateway forgot that its line was thin, and led again, in 6 runs of 12 (`testing/cases/saving/gateway-on-a-full-line-with-a-deep-queue-leads-again`).
Such a queue hardly drops. Its growth was hidden by an allowance of twice the pace under the cut, and failed a trial only in its first second or so.

The allowance is smaller and ends at 100 ms, growth that stays fails a trial at any age, and a line that has failed one counts as thin for a minute. `a_deep_queue_that_other_traffic_keeps_up_leaves_the_line_known` was seen to fail without that.
In that test the queue still fills, since the budget's floor is above what the other traffic leaves. With no fix at all it filled at two of the four loads.

Without the end at 100 ms the case failed 1 run of 2. With it, it passed 5 of 5: the gateway led one turn in one of them, and its queue held up to 1.3 MB, against at most 0.85 with no fix at all.
The step, the gradual growth, the links that vary by 25 ms and the shared line (4.2 s) each passed once on this code.

## Cost

- The cut stands for about a second. In the step's case the slowest transaction took 1.8 s.
- A trial on a shared line overruns it for most of a second. In four runs of that case, as the fix took shape, 933 to 1,714 packets were dropped.
  The longest waits were 3.5, 3.1, 4.5 and 5.4 s. The last, at a load average of 150 and with a takeover, **failed** the case's limit of 5 s. It was not traced.
- A gateway whose line really is thin says so up to 0.6 s later.
- Receivers count no loss on a lengthened link for up to 30 s, so redundancy does not rise for loss that begins then.
- Links that all vary by 25 ms from the start, with no step, are not mended: the old program was already slow on them, and the new one was not tried.
- A steep growth is taken for a queue while it lasts. The same tester found that 180 ms in 1.5 s cost 5 to 15 s. [See below](#steep-growth).
- Links that get longer a second time within half a minute fail the trial. The cut then stands for 2 s more, and for 8 and 32 s at further steps.
- A delay that happens to go away just after a cut still passes for a queue that has drained.

No format changes.

## Tests

In `crates/net`, `links_that_get_longer_are_not_taken_for_a_full_line_and_hide_none` is unchanged and passes. It and the two tests of gradual, unsteady and lossy links in `tests/distance.rs` were seen to fail on the old budget.
In `a_queue_that_other_traffic_keeps_full_is_not_taken_for_distance_for_long` the node is given 53 MB. It sends 11 to 13, against 3 to 5 with no fix and 56 with the first one. The ceiling is 16.

The three cases above and `distant-gateway-without-users-never-leads` passed, the unsteady one in all of its three modes, at load averages of about 35 to 100. So did their controls, and the lab's tests in virtual time.
That was before the rule for surges. With it, only the unsteady and the shared case were run again. A step of 150 ms failed at a load average of 370, and passed at 130.

## Steep growth

With 180 ms in a second the cut stands for only 2.2 s. The rest of the 10 to 20 s was the credit, which the cut had narrowed to 4 KB, and which grew by half in each trip of 0.6 s. A real limit loosens by degrees, so a credit
whose limit vanishes gets its earlier size back. `a_limit_that_vanishes_leaves_the_window_as_it_was` shows it. Side by side in the case, 333 transactions were refused in place of 3,166, and it was right. At a load average of 176 it was wrong once, from 15 s on, which was not traced.
The cost is that a gateway on a shared line forwards a whole window as a trial begins.

Growth that comes after the lifting still fails the trial: three steps of 40 ms limit a node for 9 s (`links_that_get_longer_in_several_steps_limit_the_node_only_briefly`, expected to fail).
So does slow growth by over 100 ms, which an independent test found and a model ran (`testing/cases/network/links-that-get-longer-slowly-by-180-ms-stop-saving`). A deep queue that other traffic fills looks the same, and allowing more brought the regression above.

## A trial for each growth, not kept

A queue should answer to the lifting at once. So in `982a7f89`, growth fails a trial only if the round trip grew faster in its first 1.5 s than under the cut. All tests of the transport passed, and so did the three steps.

| On real processes, at load averages of 200 to 300 | Without it | With it |
| --- | --- | --- |
| Slow growth by 180 ms: transactions not saved | 1,421 | 0 |
| The deep shared queue: its peak in each run, in MB | 0.1, 0.3, 1.8 | 0.1, 0.3, 1.5, 2.5, 2.5 |
| The longest wait of that gateway's users, in s | 2.6, 0.9, 4.1 | 1.9, 1.9, 5.1, 6.5, **30** |

The gateway never led again. But the last run is worse than the bug, and so few runs cannot tell whether the change caused it. The two programs also differed by other fixes.
It deserves a comparison on a quiet machine, with the shared line's case and the lab's simulations, which were not run.
