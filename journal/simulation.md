# Simulating liars, and checking the checks

## The problem

The promises matter most when a gateway lies at a handoff. Crash runs cannot show that they hold then, and a simulator
that finds nothing shows little until it is known to find something.

## How a liar is built

| Option | For | Against |
| --- | --- | --- |
| switches inside the gateway | reaches any state | lying code in the product; each new rule needs a switch |
| a separate dishonest gateway | free to do anything | a second implementation, which must play honestly for most of a run |
| a wrapper with the node's key (built) | the same code in the simulator and in real processes; the product gained one accessor | can only react to what the honest node says |

The wrapper keeps a second branch that shadows the honest one fragment by fragment, so a lie carries real users'
transactions and leaves real losing promises. Liars have no channel between them. A lying witness signs for any fragment
that it hears of, and a forking leader drops every seal that the shipped rule lets it drop. So if the rule is weakened,
the attack grows to fit.

## What the runs found

| Flaw | How it showed | Fix | Test |
| --- | --- | --- | --- |
| A restarted gateway with few answers believed the highest. One liar could name the schedule's last slot, and the gateway then sat out six minutes and passed the figure on. | suspected from reading; a plan made for it stopped the chain in 6 of 120 seeds, and in 0 of 400 after | d10064d: a horizon must fit the clock, or have three peers behind it | `liars_cannot_talk_restarted_gateways_out_of_voting` |
| A lone follower, or a gateway that had left the set, was in nobody's sample and got proofs only from the ledger. | 4 of the first 1,000 seeds | 2965167: proofs also go to the nodes that call | `a_gateway_that_has_just_left_the_set_gets_the_proof` |
| A gateway with any sample never compared headers with other gateways. One had only the equivocator to talk to, by its trace. | 1 of 5,000 seeds | 10cb0a1 | the random plans only |
| A header's first index plus its count could overflow, and the promise reached a user. | a panic under `wild` | f72d1f2 | `a_header_whose_indexes_overflow_is_refused` |
| Loose fragments were bounded in bytes only: room for 1.5 million empty ones, all gone through at each checkpoint. | from reading; the stall was not measured | 5fa1777 | `a_flood_of_empty_fragments_for_a_slot_to_come_is_not_kept` |

No run lost a saved fragment outside the stated exceptions. On d24b55a, with overflow checks on, liar seeds 5000 to 6999
and crash seeds 0 to 999 passed. The 2,000 liar runs had 15,032 faults, 6,449 takeovers, 4,373 slashings and 29,601 paid
claims. In them 50 saved fragments lost to another that their own signer had signed. The other exception, all five
holders failing at once, came 3 times in an early 1,000 runs and not in 10,000 later ones, so the plans barely reach it.

Wrong guesses, all in the test bench:

- The first `wild` sent its copy just before the honest message, which then overwrote it. It passed some 4,000 seeds
  without finding the horizon flaw. It now replaces the message half of the time.
- Forged votes were signed with the liar's own key under another number. Damage to the number once made one true, and
  the node was rightly convicted.
- The first test for the second flaw passed without its fix. `scripts/mutants` showed that, so the two flaws that have a
  one-line undo are among its variants.
- A baiting leader served no fragments, so under loss a witness that had missed one never signed, and the lie did not fire.
- The oracle waited for the claim window of a lie about a slot minutes ahead. That window rightly opens only then.

## Cost

A run takes 0.40 s of CPU with crashes and 0.51 s with liars (100 seeds, AMD EPYC, every hardware thread busy). The profile
is flat: hashing 12%, copying 8%, the watch for contradictions 9%. mimalloc and a boxed process brought no gain that
stood out from the noise, and the liars' checks added work. Seeds are independent, so a large campaign wants many cores.

## The model check

The takeover rule is a pure function, so it is called on every case and needs no second model. Two reductions keep that
to 5.8 million walks and a few seconds. Witnesses are alike, so a case is a multiset. And nothing is enumerated for a
witness that is not heard: a fragment counts as saved whenever it could be. Arming is checked apart, by counts, and there
the shipped rule itself says how many votes let a slot run.

## Wrong variants

From `scripts/mutants`. The simulator's column is its fixed tests, which hold about 100 random seeds.

| Variant | Model check | Simulator |
| --- | --- | --- |
| four seals on the fast path | caught | missed |
| eight witnesses, five receipts | caught | fails, but its clusters of eight no longer fit |
| most holders before longest | caught | missed |
| settling on receipts | does not apply | caught, as a batch that the inbox should refuse |
| checkpoint votes after sealing | does not apply | caught |
| receipts in a slot that is not armed | caught | missed |
| a bare majority as quorum | caught | missed |
| an overlap of three | caught | missed |
| empty unless the seals show it armed | caught | missed |
| a floor in the slot being opened | caught, by a test of that refusal | missed |
| the floor not a candidate | caught | caught |
| highest by log index | caught | missed |
| passed-on reports left out | caught | missed |
| arming votes must name the running slot | caught | caught |
| the leader's closing without receipts | does not apply | caught, by `close-early`, which was added for it |
| any horizon believed | does not apply | caught |
| no proofs for callers | does not apply | caught |

All are caught, but a hundred random runs miss nine of the flaws in the rule. That is why the model check exists.

## 64 gateways and 2,000 followers

`cargo run --release -p tidewater-sim --example fleet`, seed 1, on 5fa1777: four zones 12 ms apart, about 250 transactions
a second. Times are simulated and include no CPU. Each case takes about two minutes and 6 GB.

| Failure | Violations | Takeovers | Longest gap in saving | Slowest answer | Slowest proof |
| --- | --- | --- | --- | --- | --- |
| the leader dies at 1.9 s, and its successor has been deaf for 290 ms | 0 | 1 | 113 ms | 125 ms | |
| two fragments go to halves of the followers | 0 | 1 | 34 ms | 74 ms | 20 ms; 3 claims paid |
| 20% of messages are lost | 0 | 2 | 156 ms | 4,487 ms | |

An earlier commit gave gaps of 184, 37 and 183 ms, and 6,964 ms as the last case's slowest answer. That case is far harsher
than 20% packet loss: whole messages vanish, as if the transport repaired nothing. The likely cause of its slow answers is
that a gateway asks a leader what it lacks at doubling intervals, and each try needs three messages to arrive.

## Fuzzing

Each target ran on one core of a busy machine, with debug assertions, and none crashed.

| Target | Seconds | Inputs | Edges |
| --- | --- | --- | --- |
| `formats` | 60 | 3,485,839 | 12,344 |
| `gateway` | 120 | 12,771 | 6,164 |
| `net` | 60 | 336,363 | 360 |
| `relay` | 60 | 314,325 | 1,973 |
| `store` | 120 | 3,663 | 2,358 |
| `stream` | 60 | 1,632,082 | 453 |

The first minute of `store` tested nothing: libFuzzer starts with short inputs, and at 22 a second it never reached the
13 bytes of one edit. `fuzz/run` now turns that off. `gateway` and `store` are slow, and deserve hours.

## The last campaign

On `e7c3ad8`, from seed 100,000: 4,000 runs with crashes and 3,000 with liars. One failed, for lack of progress at one node. In crash
seed 102,634 two gateways left the set while cut off together, and then fetched only from each other. A gateway that hears no quorum
now asks any member. The aim of 100,000 seeds of each kind, about 25 core-hours, has not been reached.
