# Links that got longer stopped saving for 20 s

**Found by** the cases `links-that-get-longer-steeply-stop-saving` (K56) and `links-that-get-longer-slowly-by-180-ms-stop-saving` (K33).

## How it showed

The delay on all links grew by 180 ms, in a second or in 18. For 20 s users waited seconds, and a sixth were refused.

## Causes

We had blamed the pacer's false cut. A trace of the steep case showed that it stood for only 1.4 s. Four things outlasted it.

1. **The protocol's round trip stayed at 10 ms for 25 s,** since it was the least of half a minute. Fetches, hubs and windows all went by it. The transport called every link backed up, and dropped repeats.
2. **The cut left its mark on the window.** That was capped at the rate times 10 ms, or 4 KB, on trips of 600 ms. The ceiling of 800 ms then shrank it further, and it grew by half in a round, of which a slot had one or two.
3. **A clean handoff had 725 ms on round trips of up to 600,** and needs two. At 370 ms gateways gave up on every slot, and took their lines to be in doubt.
4. **Any further growth failed the trial** of a lifted cut, which then stood for up to 32 s. This is the slow case.

We did not find which commit made 0.6.0 worse than 0.5.0.

## Fix

- A link forgets its least round trip once every trip of 2 s has been 25 ms longer. The second estimate, `present`, is gone, and so is `calm_timeout`: a link is backed up by its smoothed round trip.
- The window's ceiling allows two round trips more. The limit is no longer stored in the window, so `follow_limit` is gone.
- The handoff's timers grow from a round trip of 250 ms on. There, a dead leader is found three times that excess later.
- Growth fails a trial only if it begins within 1.5 s of the lifting, as a queue's does, or if the delay has passed 300 ms. This is [the variant that was not kept](longer-links-taken-for-a-full-line.md#a-trial-for-each-growth-not-kept), with a bound.

The trials stay. A cut is to what the node happened to send, here 94 KB/s, and a leader needs ten times that however wide its window is.

## Results

These are single runs, on two cores of a shared machine with IFMA. The first row ran both cases at once, and was short of cores.

| | Steep: seconds of 25 in which most were refused or slow | Slow: not saved, where 800 may |
| --- | --: | --: |
| The trials' new rule, timeouts and windows by distance, but no `follow_limit` (`0a29658c`) | 25 | 1,514 |
| And the round trip, the timers and no stored limit (`8d08cde4`) | 5, with 63 refused | 0 |

The three changes of the second row were not measured apart. In the steep case gateways still decline to lead for a moment, and users wait up to 3 s.

## Sizing a limited window by distance, undone

Both rows above also let a limited window cover three quarters of the round trip. That overran the leader where all lines are thin and far. In `simulate`, 24 overloaded gateways had lines of 8 Mbit/s and round trips of 200 ms.
The mean trip grew from 1.0 s to 3.6 and 4.6 s in two seeds, and the one takeover became two and four. Covering only the tick between sends (`828f89a1`) still left 2.7 and 3.0 s.
With neither (`355174f8`) it is 1.5 s, with one takeover. That build saved a tenth to a fifth less than the one from before, which has other changes too and is not traced.

## Tests

`net::links_that_get_longer_in_several_steps_…` was expected to fail, and passes. `links_that_go_on_getting_longer_…`, `a_link_that_has_got_longer_is_not_backed_up` and `the_round_trip_soon_follows_…` are in `net` too.
`saving` has `distance_does_not_widen_a_window_that_the_line_limits` and `a_trip_that_the_distance_explains_is_never_too_long`.
