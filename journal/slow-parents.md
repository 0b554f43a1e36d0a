# Slow parents

A slow follower now sinks to the leaves, and sets nobody's pace. In a model of rented machines, followers that return catch up at 22 MB/s and not 16, and a surge no longer leaves all behind for good.
Real machines have [not confirmed that](the-whole-fleet.md).

## The problem

With [672 real followers](a-third-of-the-fleet.md), those that returned took in 12.6 MB/s beside the log's 8.8, and sound ones lagged by 170 ms at the median. There were three causes.

1. A follower that was behind blamed no parent that sent anything.
2. Children did leave slow parents when they were level. So most free places were below the slowest followers.
3. One cursor covered all stripes. A follower that was behind passed its stripe on at the pace of its slowest parent, and so did its children. With many behind, the slowest set the pace of all.

## A quicker model

`simulate` takes two processor minutes for 40 followers, whose trees have one level. So we ran hundreds of real relays on a rough model of everything else, in 20 s a run: `crates/relay/examples/fleet.rs` in `9802e697`.
Each follower is one server, with five classes of speed and stolen time in that run's shares. It has no transport windows and no disk. The costs are estimates from the run's processor times.
Untuned, it gave 15.5 MB/s and lags of 116 / 296 ms for 672 followers, where sound machines had 15.5 and 168 / 501. It is not kept, since it restates much and has no test.

All figures here are single runs with one seed. Rates differ by about 1 MB/s between like variants, and by more after a surge. Lags are those of the three sound classes.

## What each rule gains

Of 400 followers, 30% start 7 s behind. The variables are those of `c0f906c3` and `9802e697`.

| Variant | MB/s | Lag p50 / p99 before, ms | While they catch up |
| --- | --: | --- | --- |
| As it was | 16.3 | 120 / 280 | 160 / 520 |
| Only: shorter waits to borrow | 15.8 | 110 / 270 | 160 / 470 |
| Only: one that is behind offers no places | 16.7 | 120 / 290 | 150 / 450 |
| A: every loan counts against the parent, also when behind | 18.6 | 120 / 280 | 140 / 460 |
| B: A, and a parent goes after two loans and 300 ms | 18.4 | 100 / 240 | 125 / 450 |
| C: B, and that parent closes its free places and gives up its rank | 20.3 | 100 / 230 | 120 / 320 |
| C, with shorter waits | 21.4 | 100 / 225 | 100 / 300 |
| The same, and one that is behind offers no places | 22.1 | 100 / 225 | 100 / 300 |

So blame raises the rate, and closing places shortens the tail. Closing to those behind is left out: with all cut off it took the rate from 10.2 to 7.3 MB/s.
A shorter wait in the relayed stripe alone, an excuse for a parent that was late itself, and opening places every 6 s and not 2 each changed little.

**A surge was worse than the real run had shown.** Of 300 followers, all get three times the peak for 3 s:

| Variant | MB/s afterwards, beside the log's 8.8 | Received, in logs |
| --- | --: | --: |
| As it was | 7.4 | 1.51 |
| C, with shorter waits | 11.6 | 1.27 |
| And a cursor for each stripe, which may run 14 MiB ahead in the relayed one | 14.7 | 1.27 |
| The first and the last, once the model told the relay which chunks were arriving | 8.8, 17.0 | 1.35, 1.17 |

Each follower had changed parents six times a second, and each change threw away a window. The lead alone does harm (4.9 against 7.6 MB/s with all cut off), since it gives a change more to throw away.

**The lead broke the test for idleness, and only `simulate` showed it.** A follower that is behind borrowed when its other stripes were quiet. But a stripe with a lead reaches the end of the log, and is never quiet.
In `followers-slow-hosts` the rate fell to 2.3 and 2.9 MB/s (`0c630850`). So a stripe now also counts as slow once two others are level or have filled their windows (`dc7a273e`):

| It must hold them up for | Returning, MB/s | After a surge |
| --- | --: | --: |
| No such rule | 19.8 | 17.1 |
| No time, with windows half full | 22.9 | 12.4 |
| 300 ms | 21.8 | 15.5 |
| **300 ms, with windows 70% full** | | 16.7 |

## Where the lag goes

The model's median was 70 ms on quick machines with 12 ms round trips, and 120 on rented ones with 2 ms. A follower waits for the last of five stripes, each of which crosses two to four followers that store a whole chunk before they pass it on.
So it meets the worst pause and the worst repair of about a dozen machines. Moving slow ones down gave 20 ms of that back. The real run had round trips of 10 to 16 ms, which may account for much of its further 50. It recorded neither trees nor loans.

## The rows, in virtual time

These are single runs at 20% loss on `41ba29e1`, shortened as in [the streams' entry](followers-streams.md#the-runs), or to 5 s for the bad fifth.

| Row | Before | Now | Target |
| --- | --- | --- | --- |
| All of 60 behind, MB/s | 32 | 35 in `common-gap` | 26 |
| All of 500 | 20 | 29.8 | 26 |
| All of 2,000 | | **not run**, in `simulate` | 26 |
| 20 below eight gateways | 18.5 | **23.0** | 26 |
| `all-cut-off`, with 40 followers, on `0c630850` | 3.4 s, with 60 | 2.2 | 6 |
| `common-gap`, lag p99 | 705 ms | 602 | 2,500 |
| A fifth dead (on `0c630850`), slow, withholding: the others' p99 | 182, 200, 191 | 194, 207, 213 | 250 |
| `followers-overloaded`, MB/s | 3.9 | **3.9: 28 of 30 are not level after 12 s** | 5.4 |
| `fleet`, with 20 gateways and 40 followers on 0.7 tunnelled core | | level **5.3 s** after the return, and 2.7 s after the surge | 5, 10 |

`followers-overloaded` is short of processor time, whatever the trees do. At the peak the log has about 830 fragments a second, so a follower takes 200 chunks a second, and a tunnel charges by the send.
