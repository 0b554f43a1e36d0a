# E5: on slow lines, takeover follows takeover and saves nothing

**Found by** the audit's `throttled-flood`, seed 9102, which saved nothing for 14.9 s. It had not been traced.

**How it showed.** Run again, it stopped for 9.4 s, until the lines were fast again. The same faults stop `simulate` from the power cut of ten witnesses on, so we counted every message there.

**Cause.** A gateway that restarts has forgotten its line's rate, and the short bursts of failing takeovers did not teach it again. So it acted as on a gigabit line. Lines carried 1.25 MB a second.

1. Each attempt had every gateway send about 65 KB to the coming leader, and a copy to each witness. That was 65 MB in seven seconds among 14 gateways.
2. The new leader put 66 KB and more behind its opening of 12 KB, and repeated the newest fragment to every witness several times a second. One to four witnesses got the opening in time.
3. With those two mended, openings were saved and leaders were deposed as silent. Their first window of 1 MiB drowned their signs of life, and the patience with silence never grew past 320 ms.

**Fix.** Two attempts with no clean handoff between them put the line in doubt, whatever was measured. Gateways then send no copies and forward nothing to a takeover's leader until it runs. It signs only its opening until that is saved,
starts its window at 8 KiB, deals, and repeats at growing intervals. The patience with silence grows with that for attempts, to 1 s.
This fix caused two bugs, whose mends narrow it: [long waits](distant-users-wait-after-two-attempts.md) and [deposed leaders](sound-leaders-deposed-after-two-attempts.md).

## What was tried

These are the longest gaps in seconds, in a 16 s cut of the scenario in `simulate`, with two seeds each. A gap of 12 s or more lasted to the end.

| | 10 Mbit/s | 4 Mbit/s |
| --- | --- | --- |
| Before | 3.9, 9.4 | 12.7, 12.5 |
| No copies, and only the opening at first | 2.7, 2.9 | 13.2, 6.4 |
| and nothing for a coming leader | 2.5, 3.1 | 11.9, 8.5 |
| and dealing, growing repeats, and slower and smaller fetches | 3.2, 2.4 | 4.7, 5.3 |
| Without the change to fetches, with the small window and the patience: the fix | 2.6, 2.2 | 3.1, 2.8 |

At first the small window and the holding back applied to clean handoffs too. A new chain can begin with two attempts, and the calm chain's test then had a p99 of 103 ms.

**Longer attempts were the old guess, and were not built.** The opening needs a quarter of a second of such a line, and an attempt already has 2.6 s. Only the successor can say that its bytes are still leaving,
so longer attempts would go to [liars](e21-liars-in-a-row.md) too.

At 2 Mbit/s one run still had a gap of 8.2 s, and then saved a little. That line saves about 40 of the 6,750 transactions a second even with no other fault.
A later run of 18 s had a gap of 9.2 s at 2 Mbit/s, and of 12.5 s at 1 Mbit/s. The second is `testing/cases/network/saving-pauses-on-very-slow-lines`, which is expected to fail.

## Cost

After two takeovers in a row, the first transactions wait about two trips more, and each takes one more leg for one or two slots. A leader that then really dies is given up on after 0.25 to 1 s in place of 70 ms.

## Tests

- `takeovers_on_slow_lines_get_through_after_most_gateways_have_restarted` plays the cut at 4 Mbit/s, and allows a gap of 6 s. With its settings the program from before the fix has one of 8.9 s.
- `the_patience_with_silence_grows_while_takeover_follows_takeover`, which was seen to fail without the fix.

The audit's `throttled-flood` with seed 9102 then had a longest gap of 2.8 s on real processes, in one run, and no violation.

## A second attempt at 1 Mbit/s, which failed

In a trace of that case, restarted gateways never doubted their lines, since no successor's word got through. In 4 s they offered 34 MB of pieces, copies and repeats, mostly for a dead slot, to lines that carried 7 MB.
Two seconds of takeovers that save nothing put the lines in doubt too, and [the changes for starved gateways](e6-starved-gateways.md#the-second-attempt) leave 2 MB.

The gaps were still 11 to 18 s, and 2.3 to 8.6 s at 2 Mbit/s against 4.7 to 8.9 s. The rest is the transport's. That queue holds two datagrams, so it shows no delay, and ten gateways of 14 had not found their line.
Its drops pass for loss and are answered with redundancy. A rule that takes heavy loss on all links for a full line was not built: a node that was cut off for a moment sees the same.

A takeover of 3 s on slow lines breaks no promise. The limit is 10 s.
