# Jitter is not a queue

## The problem

The transport cannot read congestion from loss, since its links lose a fifth of their packets when calm. So it reads it from delay: a round trip 25 ms above
the least was a queue. Every scenario has 2 ms of jitter, so nothing tested what that rule does when delay varies by itself.

The question came up when [the same rule began to shrink the voting path's window](many-machines.md#a-full-queue-kept-itself-full). `lossy` was run with more jitter, to see what
that change had cost. It had cost a lot, and the run after it showed that the older rule for `Bulk` had the same flaw.

| `lossy` for 12 s with 1 s blocks; p99 and lag p99 in ms | Jitter 40 | Jitter 100 | Jitter 200 |
| --- | --- | --- | --- |
| Only `Bulk` follows delay (`47303e9`) | 94; 128 | 221, 194, 196; 494, 268, 263 | 2.8% refused; 8,552; **`saving_not_resumed`** |
| `Urgent` does too (`99b2009`) | 93; 129 | **3.4% refused**; 2,335 | not run |
| `Urgent` allows for jitter | not run | 368, 198; 522, 286 | 5,751; 9,798; **`unsettled`** |
| Both do (`9abc976`, kept) | not run | 193; 216 | 1.6% refused; 350; no violation |

Each figure is one run. Both violations are about progress, and no run had a wrong answer. The `Bulk` window sat at its least, 128 KiB for each round trip of 200 ms, so the relay's first legs and
catching up were slower than the stream. The rest is read from the logs and the code: gateways that were behind were unfit, so takeovers skipped 12 slots to find five witnesses, and they gave no checkpoint vote, so nothing settled.

## Options

| Allowance for jitter | Result in virtual time |
| --- | --- |
| None | Fails the test with jitter |
| Two, three or four times the round trip's running deviation | Each fails a test of a full queue. The guess was that a standing queue has a steady delay, so that this would leave it in view. |
| **Twice the distance from the least sample to the least smoothed round trip** | Passes both. Jitter keeps the two apart at all times, while a queue that drained once in 30 s does not. |

Only a run of high samples, with none low, was considered too and not built: it reacts later, and the first drops would be counted as loss.

## What it costs

`9eac2e1` and `aa558cc` in turn, three runs of 8 s each on an idle 32-thread AMD EPYC. Both changes to the transport lie between them.

| | Before | After |
| --- | --- | --- |
| `lossy`, p99 | 38.9, 40.3, 38.3 | 39.3, 39.0, 37.2 |
| `peak` at 20,000 tx/s, p99 | 38.0, 40.4, 36.9 | 38.1, 39.0, 38.3 |
| `lossy` with 100 ms of jitter, p99 | 202, 211, 209 | 200, 200, 203 |
| its followers' lag, p99 | 296, 318, 433 | 234, 232, 224 |

A jittery link notices a real queue later, by its allowance.

## Left

With round trips of 200 ms and 20% loss, about 2% of the peak load is refused, before these changes and after. [A later change](slow-lines.md#the-result) lessened that.
