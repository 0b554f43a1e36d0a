# The checks run the newest rules

**The problem.** `Plan::calm` had version 3, the scenes that loop over chains had 2 and 3, and so had most of the model check. Campaign seeds from 1,000,000,000 to 2,280,000,000 were capped at version 5, and
the last large campaign lay in that range. The API's test chain had version 1. So version 6 shipped with a halt that a plain scene shows.

## Which plan a seed gives

| Option | Verdict |
| --- | --- |
| Cap one more range of seeds with each release | This caused the problem: nothing tells whoever picks a range that it is capped. |
| Let every seed follow the newest version | A seed that a test names would play another plan after each release. |
| Let the caller say which it wants | **Chosen.** `Plan::of` always draws up to `LATEST_RULES`. `Plan::recorded`, or `sim --recorded`, gives the plans of 0.4.0 and 0.5.0, whose operators also adopt version 6 and no later one. |

A third of a campaign's plans still start on older versions, and half of those adopt the newest in mid-run.

## What then failed

The model check passed as it was. Of 194 scenes, six failed under version 6 and two more under 7. None lost a promise. We expected faults of the wide quorum. But the duties are drawn from the chain's id, which
hashes the version, so most of these scenes had lost the draw that they were chosen for. They now look for it with `seeds_with`, and so outlast the next version.

| Scene | Cause | Now |
| --- | --- | --- |
| A sign-off after a leader and all its witnesses are destroyed | With 11 of 27 gone, no slot from 2 to 39 had a live leader and seven witnesses. The promises name that wait. | Seeds with a slot to run |
| A repeated takeover beside 25 dead | Its list of the dead now held five witnesses of an armed slot. | The old plans on version 3, and a seed with such duties on the newest |
| A listed leader vanishes | Its turn never came. | Seeds in which it does |
| Two scenes of a long slot | The dead were now five witnesses of the running slot. | The old plan on version 3, and such duties on the newest |
| A restart while the chain is far ahead | It compared two runs that differed from their start, since a fault draws random numbers. | The run without a restart has a fault that strikes nobody |
| A restart adds to the head start, expected to fail | Seed 0 no longer shows it. Three of eight do. | Sixteen seeds |
| Nodes that missed a leap | A fault of the product, below | As it was, since a later change of the draw hid the fault. A test on version 6 is expected to fail. |

The API's tests now use a chain of the newest version, and the vectors keep theirs. Three of 183 failed, since they had five receipts of seven written in.

Two faults of the product came up, and are open. Neither stops saving.

- **A gateway can sit out for 96 s after a sign-off of the whole schedule**, in 2 of 12 seeds under version 6, 3 of 12 under the first draw of version 7, and none of 24 under its last. For a moment few gateways are fit, so four wish for a slot 15 further on. One that
  restarts later must sit out up to that slot. A chain that is ahead of the clock then moves one slot in 6 s, so that a liar cannot drive it on. The cause is that a slot is both a ballot and a time.
- **A follower stood still for over a second** after the chain had leapt from slot 1 to 27 beside six dead gateways of 16, in one of six draws. We did not trace it into the relay.

## The campaign

We ran 10,000 seeds of each of the four mixes from 2,500,000,000 on `a0ecf1bf`. Of each 10,000, 6,757 started on version 7. That commit lacks the last change of that version's draw, and the cure of
[the late proof](bugs/late-proof-while-most-gateways-are-away.md). Three runs failed, each with one kind of violation. **None lost a promise or gave a wrong answer.** All three are open, and the checker excuses none.

| Seed | Violation | Cause |
| --- | --- | --- |
| `liars` 2500005471 | Saving stopped for 10.1 s. | Six of 17 gateways got no message of over 1,000 bytes, and seemed well. Three of them led in a row, and each takeover had 2 s to fail. The next slot had four of them as witnesses. |
| `liars` 2500008912 | A transaction was not ordered again before it expired. | Three of nine gateways had that fault, so no quorum could take the log, and nothing became final for 41 s. Only a checkpoint answers what a takeover has adopted. Four such transactions filled their gateway's window, so it sent nothing more, although slots went on saving. |
| `losses` 2500005844 | The chain ran 177 slots ahead. | An emptied gateway was cut off from its peers, so its status named the end of the schedule, and so did that of its only neighbour. The other 19 named slot 3. The operators signed off the highest. The checker allows that of an honest gateway, but this one had lied earlier. |

Another 1,925 seeds of each mix, from 2,600,000,000, ran on `bf179298`, which has both changes. One failed, and is open. In `liars` 2600000939 **a follower got nothing for over 30 s** while the chain saved. The chain was
ahead of the clock, so one slot ran all that time. The follower asked only five gateways, which all witnessed that slot and so declined. We did not find out why it asked no other, or why the relay did not feed it. A real
follower would also read the settled log from the ledger, which the simulator withholds.

The old campaign from 1,400,000,000 had 19 failing seeds that nobody has named. We replayed only 1,550 of its 40,000 runs. They gave one of those, `losses` 1400000101, which has the same wait for newer rules as 1400000061.

`scripts/mutants` had stopped at its start since before 0.5.0, because three patches no longer applied. On `8d832ab6` it catches all 34 wrong variants, and accepts the sound one.

The first 40,000 runs took 16,300 processor seconds, or 0.41 each. The profile is flat, with nothing over 7%. A build with `-Ctarget-cpu=native` and a profile from 64 runs took 4.1 s where the lab took 5.2 s, on
16 seeds of `denials`. The two differed in their version of the rules too, so that is only a rough figure. It needs `llvm-profdata` of rustc's own version, and is not in the project.
