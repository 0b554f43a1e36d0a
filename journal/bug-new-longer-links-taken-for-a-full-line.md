# Links that get longer are taken for a full line

This bug is open. Its fix was undone.

**Found by** an independent test of the core in this round, its find 2, which a model ran.

## How it showed

Every link took 40 ms more, with no limit on any line. For 30 s most transactions were refused, and the rest waited for seconds (`cases/a-step-in-latency-stops-saving`).

## Cause

A receiver calls all delay above the least of the last 15 to 30 s a queue. The sender took that for its own full line and cut its rate. The delay did not answer, so it cut again.

## The fix that was tried

A queue drains once the rate is cut, or else grows or drops. So if the least delay is level over two windows of 300 ms after a cut, and nine tenths of what was sent has arrived, the sender
restores its rate and forgets the measurement. Each link then subtracts the delay that it reports, until its reports fall below that.

Moving the base at the receiver would have mended its count of losses too. But a receiver cannot know that the rate was cut, a full queue that drops is level as well, and
the sender would have kept its false measurement for a minute.

## Its cost

- For about a second the cut stands. In the case the slowest transaction took 1.6 s, and all eight gateways logged that their line was too slow before they recovered.
- Receivers count no loss on a lengthened link for up to 30 s, so redundancy does not rise for loss that begins then.
- A level queue that other traffic keeps up is taken for distance after 0.6 s, where that took 15 to 30 s.

## Its test

`links_that_get_longer_are_not_taken_for_a_full_line_and_hide_none` in `crates/net` was seen to fail on the old budget. Its first form asked that a line which then fills is measured within a fifth.
That failed: after a step the figure wanders between 3.5 and 5.2 MB/s for 5. At 150 ms it is no better when the links have long been that length, though at 40 ms it is then steady. The test asks for 3 to 6 at some time.

The case passed with and without `--control`. `simulate scenarios/narrow-lines.toml` saved everything on seeds 21 and 22, with a p99 of 547 and 702 ms, against 573 and 598 ms before.

## Why it was undone

An independent test of the fix, which a model ran, showed that the last cost above is a bug. On a line that other traffic keeps nearly full, a gateway undid its cuts and flooded the line:
waits of 8 to 17 s against 2.5 to 4.1 s, up to 91,000 dropped packets against under 350, and needless takeovers (`cases/gateway-floods-a-shared-line-that-it-takes-for-distance`, 3 runs of 3).
That lasts as long as the other traffic, while the old bug ends by itself.

The fix was also incomplete. A delay that grows gradually, or varies by 10 ms, is never level (`cases/links-that-get-longer-unsteadily-stop-saving`).

The tester's idea is not tried: a delay that has not fallen while everything arrives, after the rate has been cut to a fraction, is no queue of this node's. It would have to pass all three cases.
The test stays, and is expected to fail.
