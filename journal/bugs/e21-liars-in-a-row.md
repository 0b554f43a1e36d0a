# E21: leaders that lie in a row each cost an attempt

**Found by** the simulator: three in a row stopped saving for 6.9 s (`liars` 21060 on 8d7031d).

**It cannot be mended.** A successor that says that it is working and gets nothing saved is either a liar, or an honest leader whose line or whose witnesses are slow. The others see the same in both runs.
They must give the honest one its time, or a slow network would [never get past a takeover](e5-takeovers-fail-on-slow-lines.md). So each liar gets that time too, and enough of them in a row exceed any bound.
By the detector's numbers, attempts last 0.85, 1.1, 1.6 and then 2.6 s each. On a calm chain it takes six such leaders in a row to pass 10 s, and right after other takeovers four.
A successor that is convicted is passed over at once, and one that is silent after 0.25 to 2 s.

Sixteen convicted leaders in a row leave no slot that may start. The choices then are promises with no stake behind them, or a slot so early that [transactions expire before it](../runnable-slots.md#four-ways-to-wait-too-long).

**A failed attempt** (`96998b1d`) doubled the time only at every third attempt. Seven liars then stopped saving for under 10 s, but `the_patience_with_silence_grows_while_takeover_follows_takeover` failed.
By the same numbers, nine liars would still pass 10 s, and honest leaders on slow lines would get their 2.6 s only after 10.6 s, in place of 3.5 s. That breaks the same promise with no liar, so it was taken back.

That seed has no stall of over 5 s today, but its course has changed. No code changed for this.

**Test.** `successors_that_lie_in_a_row_stop_saving_for_under_ten_seconds` in the simulator is expected to fail: seven that open on false seals stop saving for 14.1 s. Among 32 gateways, six took 11.5 s, eight 16.7 s and ten 22 s.

A second model checked this argument. A liar that opens on false seals could be passed over sooner, but one that only says that it is working leaves no evidence and costs as much.
