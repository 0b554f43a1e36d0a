# One rule for the line's rate

**This was built, and [taken out again](#why-the-old-pacer-is-back).** `b13ef17c` has its last form.

## The problem

The pacer guessed the line's rate from delay. Longer routes and hosts that pause also cause delay, so four more mechanisms undid its false cuts, and two more caught the full lines that it missed. On rented machines a false cut turned a hiccup into an overload.
The gate for removing one was that every fault test of whole nodes still passes.

## The rule

The rate is cut to what arrives when most peers have missed datagrams for five periods of 50 ms: over a third, or more than usual beside a queue. If three cuts do not help, that loss becomes the usual one and the rate is restored.
While a cut lasts, parity is planned for the usual loss only, which is what ends the runaway behind a limit on packets.

| Mechanism | Verdict |
| --- | --- |
| Trials that tell distance from a queue | Gone. Nothing is cut for distance, and the case with 180 ms of slow growth now passes. |
| Excuses for hiccups | Gone. A hiccup of 200 ms is over before a cut. |
| The check for overrun | Part of the rule |
| The throttle for each peer, its joint lulls, and its ticks | Gone. Ticks follow the rate. |
| A link's share of parity, the shrinking of its window, and the rule for quiet links' counts | Gone |
| The spacer | Gone. The pacer's lowest tiers space those sends. |
| The choke of `Bulk` | Kept, untried. [It was needed before](finding-a-full-line.md#which-controls-can-go), and followers have no other way to find a thin line. |
| The link's own "peer is down" | Kept, untried. It is ten lines, and bounds the link's own backlog. |
| The probe before a turn | Kept. Without it (`5f02099e`) the test of a thin leader passed eight seeds of eight, but there the gateway's own users fill its line. One with few users, or behind a hub, would find out only by leading. That was not tried. |

## Variants

These are the lab's own tests in `simulate`, with the switches of `4479bdd4`. *Thin* is the worst p99 of any second in ms, beside a gateway on 20 Mbit/s, with a limit of 50. *Slow* is the longest gap in ms with all on 5 Mbit/s, with a limit of 2,000.

| Periods of drops beside a queue; first memory | Thin | Slow |
| --- | --- | --- |
| Before | 34 to 38 | 593 to 1,175 |
| 5; 1 s | 35 to 291 | 1,510 to 2,007 |
| 2; 1 s | 34 to 195 | 798 to 1,884 |
| 2; 8 s | 34 to 35 | 278 to 1,884 |
| 2; 8 s, and a growing delay cuts too | 35 to 38 | 621 to 1,886 |
| 3; 8 s, and one cut makes the rate known (eight seeds) | 34 to 36 | 325 to 2,332 |
| **5; the same (chosen)** | 34 to 36 | 402 to 1,815 |

We had guessed that the speed of the cut mattered, and that a short memory would make false cuts cheap. It was the other way round. With two periods, a delay of 200 ms at 20% loss was also cut by chance.

## What went wrong on the way

- **"Delay never cuts" failed a case.** In `gateway-on-a-full-line-with-a-deep-queue-leads-again` the queue holds a second, and the thin gateway's users waited 30 s. We think that sessions fell silent before enough was dropped.
  So a queue of over 300 ms that still grows counts as dropping, and a long queue keeps a cut from lapsing.
- **Cuts were judged on reports from before them,** and so seemed in vain. Judging now waits a round trip.
- **The usual loss crept up** behind a limit on packets. It now leaves out the 600 ms before a cut, and stands still for a minute after one.
- **Leaving out the worst peers biases a small sample low,** so sending less seemed to help. That comparison now uses all peers.
- **A link never dropped stale messages behind a long one,** since it began each next one before it looked at its age. Late cuts had hidden that.

## The price

- A flood is met later. Lines drop 63,000 datagrams on average over 48 seeds, where four seeds had 13,000 to 84,000 before. Eight of the 48 paused for over 300 ms, and nine may.
- Senders do not slow down for one limited peer. It drops 60% of what it is sent, which are copies, and its p90 stays under 1 ms.
- Behind a limit on packets, fetches no longer have an assured share.
- With a limit on all gateways, the case passes, but the drops do not end. In two runs on crowded cores, 27 and 36% were still dropped 10 to 40 s after the surge, with a p99 of 388 and 887 ms. The throttle had [none, and 70 ms](packet-limits.md#the-real-case).
  The transport's own test does recover, and we have not traced the difference.

## What came back

**The throttle.** The difference was in the test that had been loosened. Behind limits on all gateways, we think that the leader's is the one that overflows. Each sender then sees only one peer miss datagrams, which cuts no rate, and its parity for that peer runs away.
That is the test's row with one limited node, where 60% stayed dropped. The throttle is back as it was, with its tests, and that row asks for under 1% again. No whole-node test failed without it: it is back because the case's p99 had grown at least fivefold. The case has not been run since.
We did not try a mere cap on parity for each peer. It cannot tell a limit from one peer's own loss, and [the earlier versions](packet-limits.md#telling-the-two-apart) show what telling them apart takes.

The two must not both answer the same drops. With the rate also cut for drops without delay (`ddfdb60d`), two of the throttle's tests failed. Cutting for them only on lines with loss of their own mended the limit on a line that loses a fifth, and broke the line that loses half.
So the rate now needs a trace of a queue, and the first of those is an expected failure again.

**A sooner cut in a surge.** In the lab's flood, one to five of 16 gateways had found their line by the first handoff. The protocol's windows back off after two or three periods of drops, so five in a row seldom came, and each new burst overran the line again.
A period now counts three times if a queue drops at over one and a half times the calm load. A host that pauses carries no more than before, so it still needs five.

| Build | A period of a surge counts | Seeds | Pauses over 300 ms | Takeovers | Mean drops |
| --- | --- | --: | --: | --: | --: |
| `dd5b974c` | Once | 18 | 1 | 1 | 65,000 |
| | Five times | 16 | 2 | 0 | 34,000 |
| With `ac2688e1` and the throttle | Once | 13 | 4 | 0 | 70,000 |
| | Three times | 16 | 3 | 1 | 42,000 |
| `ddfdb60d` | The same, and [pages have a head start](bugs/flood-pauses-saving.md#the-longest-pauses) | 8 | 4 | 0 | 50,000 |
| Not committed | Three times, for the first cut alone, on evened reports | 11 | 0 | 1 | 32,000 |

The drops fall by a third or more. So few seeds cannot show that the pauses do. The last row measured a line of 5 MB a second as 6.9 in `a_full_line_is_measured_…`, so we kept the weight for every cut.

## Why the old pacer is back

The gate was the fault tests of whole nodes, and the floods did not pass it. These are all 48 seeds, with hubs and the other changes of the saving path.

| Pacer | Pauses over 300 ms; 9 may | Takeovers; 1 may | Mean drops |
| --- | --: | --: | --: |
| One rule, with the deleted modes of [lines in doubt](lines-in-doubt.md) put back | 12 | 1 | 69,000 |
| One rule, the throttle and the sooner cut (`b13ef17c`, with `53b9d18d`) | 11 | 3 | 49,000 |
| **The old one, which also cuts for delay** | **4** | **0** | **33,000** |

So a flood needs a cut before its drops have lasted, and only delay comes that early. With delay come its corrections: the test for distance, and the undoing of a hiccup's cut. Links that get longer in several steps are a known issue again.
The leaner parity, the fewer acknowledgements and the cure for segmented sends stay, and so does the deletion of the spacer. We had first blamed the deleted modes, but the first row shows that the floods fail with them too.
