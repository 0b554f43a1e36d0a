# A second reading of the simulators' changed checks

A model that wrote none of these changes read them, and asked of each whether a fault that used to fail a test would now pass.

## Four lab tests over 48 seeds (`381e12b6`)

They were looser in one way, which is mended. Nine runs could miss [their limits](tests-over-seeds.md) by any amount, and a takeover counted as no more than a wait of 51 ms.

We ran all 96 simulations on `8b8e3a39`.

| | Median | Seeds beyond the limit | Their figures | Takeovers | Processor time on a busy machine | Memory of a run |
| --- | --: | --: | --- | --: | --: | --: |
| Thin line, worst second's p99 | 36 ms | 4 | 86, 121, 247, 259 ms | 0 | 990 s | 0.6 GB |
| Flood, longest gap | 165 ms | 4 | 327, 357, 653, 951 ms | 0 | 1,340 s | 1.6 GB |

Then we gave the tests those reports, with the figures changed as a regression would change them. No regression was put into the product itself.

| Change | Seed 1 alone | `381e12b6` | Now |
| --- | --- | --- | --- |
| The runs that miss take 3 s more | passes, but fails 8% of other draws | passes | both fail |
| The runs that miss have a takeover | the same | passes | both fail |
| Every gap is 40% longer | passes | fails | fails |
| Every p99 is 15% higher | passes | passes | fails |

The first column is read from seed 1's figures. So a shift of all runs was never the weak spot: a limit on four fifths of the runs is tighter than one on a typical run.

Now only one seed may have a takeover, a p99 of 500 ms, a gap of over 1.5 s or a slow spell of over 6 s. Half must keep the thin line's p99 under 40 ms. All earlier limits stay.

- Allowing none would bring the luck back, since 0.4.0 once had a p99 of 3.2 s. The price is that one run in 48 can still miss by any amount that breaks no promise.
- A limit of 1 s on the gap was too near the 951 ms that we saw.
- A limit on the flood's median gap was tried and dropped. Any that leaves room for luck is passed later than the limit on the nine.

**Is 48 worth its cost?** Yes, while the two faults are open. With 24 seeds a test would fail 4 to 8% of sound changes, which is no better than one seed. On two cores the runs add 15 to 20 minutes, and two go at once, so memory is no trouble.
The trouble was on large machines: 32 floods at once can take 50 GB. Each set now runs eight at a time, which comes to 18 GB at most. These three figures are computed from the table.

## The other changes

These were read, not run.

| Change | Verdict |
| --- | --- |
| A run lists all that it still owes (`fd407ed7`) | Stricter. It waits for the same things. |
| The newest rules by default (`b5e67319`, `a0ecf1bf`) | No limit moved. Scenes that named no version have left version 3, and the loss of a leader's zone has left version 4. Those rest on the campaigns, a quarter of whose plans draw old rules. |
| Scenes look for their seeds (`a0ecf1bf`, `3e3c09bf`) | Sound. The filters see only the schedule, never an outcome. |
| A witness that sat a slot out is an excuse (`1c29d670`) | Sound. It needs too few witnesses left and nothing saved in that slot, and the slots that it may sit out are capped by what was wished for. |
| A proof of two headers is an excuse (`1c29d670`) | Sound. The slot must also have ended without its leader's close, and five clear ticks in it still count. |
| The wait for newer rules excuses a leap (`1c29d670`) | Sound. Only the leap to their first slot is excused, and its test shows both edges. |
| The long slot on the newest rules asks only gateways for readiness (`3e3c09bf`) | The old plan still asks all, so nothing is lost. But the follower that stood still for a second is untraced, and no test holds followers to this on the newest rules. |
| Three API tests expect 7 of 10 witnesses (`99e961c5`) | The same assertions, under the newer rule. |
| The lab's `follower_falling_behind` | It only adds violations. It cannot see a follower that stays far behind without losing ground, or that has a fault of its own. |
| The lanes of CI | Each test program falls into exactly one lane, and a failed step is noted for the run's end. |

Runs with most gateways cut off later showed [what look like false alarms](bugs/lab-blames-nodes-for-what-cut-off-gateways-hold.md) of `follower_falling_behind` and `proof_late`.
