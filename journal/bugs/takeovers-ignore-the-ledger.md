# Takeovers allowed no time for the ledger

**Found by** a stress test of 0.5.0, which a model ran.

**How it showed.** With 13 of 20 gateways up, a takeover needs the ledger's list. Beside a ledger 370 ms away, saving paused for 31 to 38 s. With the ledger down, the gateways
sealed for every usable slot of the next 32 s. A gateway that then returned had to sit those out, and saving resumed after 23 to 27 s.

**Cause.** An attempt had 2.6 s at most, whatever it waited for. Listing took three calls in a row, and the witnesses' reading a fourth.

**Fix.** Suppose that under two thirds are up and the coming leader has been heard. Each gateway then reads the list itself, one call after another, and the attempt's time begins with the fifth answer. A far ledger so gets
longer, and an absent one stops the clock. A leader that only pretends to wait gains five calls, and one that dies misses the liveness round as before. A gateway that cannot reach the ledger follows once three
peers have moved on, or it could hold a bare quorum for ever. A leader also posts its votes without first reading the list, which saves a call.

| Option | Why not |
| --- | --- |
| A longer fixed time | It slows the passing of every liar, and an absent ledger still uses up slots. |
| The leader says that it waits | A liar holds the chain. When we made the wait endless, a leader that was cut off from the ledger stopped saving for 14 s, until its fault ended. |
| A multiple of a measured call | The first call after an outage lasts as long as the outage. |
| Let the old leader go on meanwhile | Not built. It would hide most of a far ledger's pause, but make one turn as long as an outage. |

**Figures.** Each is one run of its case at 20 gateways, with both parts of the fix. We did not measure the saved call by itself.

| Case | 0.5.0 | Now |
| --- | --: | --: |
| `saving-stops-beside-a-far-ledger-once-a-third-is-down` | 31 to 38 s | 2 s |
| `takeovers-without-the-ledger-use-up-the-slots-that-can-run` | 23 to 27 s | 2.2 s |

**Limits.** Liars that send presences and withhold their votes make the set look wide, and attempts then get their old time. The dead count as up for 2.4 s, which can cost a slot or two.

**Tests.** `testing/sim/tests/runs/far_ledger.rs`. Our first test of a far ledger, with calls of 1.5 s, passed without the wait: the simulated leader makes only two calls, and begins them before the old slot ends.
