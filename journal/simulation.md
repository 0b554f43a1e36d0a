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
| Loose fragments were bounded in bytes only: room for 1.5 million empty ones, all gone through at each checkpoint. | from reading; the stall was not measured | 5fa1777 | `a_flood_of_empty_fragments_is_not_kept_for_a_slot_to_come_and_only_in_part_for_one_that_is_due` |
| A few gateways sealed far ahead when their disks or links came back. The rest counted them as fit, and tried slot after slot that could not be armed, for 2 to 4 s each. | crash seeds 200980, 203302 and 206091 of 6,100 on 72b9243, and 222844 of 5,600 after a first fix | 9273b3d, 8a0c09a | `seeds_that_once_failed_pass`, whose runs have drifted with the code |

No run lost a saved fragment outside the stated exceptions. On d24b55a, with overflow checks on, liar seeds 5000 to 6999
and crash seeds 0 to 999 passed. The 2,000 liar runs had 15,032 faults, 6,449 takeovers, 4,373 slashings and 29,601 paid
claims. In them 50 saved fragments lost to another that their own signer had signed. The other exception, all five
holders failing at once, came 3 times in an early 1,000 runs and not in 10,000 later ones, so the plans barely reach it.

### Many lost disks

The plans above lose two disks at most, so they never need a sign-off. The `losses` mix wipes three to eight at once.

| Code and procedure | Runs | Never resumed |
| --- | --- | --- |
| before a sign-off could pass receipts that nobody holds (520610b) | 400 | about 20 |
| with that; each operator signs the slot that their own gateway names | 800 | 5 |
| gateways also name what restarted peers have learnt | 1,500 | 5 |
| the same code and seeds; all sign the highest slot that any gateway names | 1,500 | 0 |

The last step changes the operators' procedure and not the code. A gateway that cannot rejoin hears of wishes that were never
announced, and those that can have no way to learn of them.

One limit remained. With the leader and all witnesses of a set of 24 destroyed, 1 of 150 seeds did not resume in 40 s, and
two took over 8 s. In that one a ninth gateway was unfit, because its operator had not signed, and none of the next 68 slots
had a fit leader and five fit witnesses. An epoch repeats one duty for each member, so a small set near its quorum can have no
slot that runs. The test of this case has ten seeds, and on one intermediate tree its seed 2 stalled for 13.7 s. That run was not
traced. [Slots that can run](runnable-slots.md) has what became of both.

### Wrong guesses, all in the test bench

- Liar seed 254334 on 9f7e467 reported a wrong index. A silent witness had completed a certificate with a receipt that it sent to
  nobody, so the oracle counted four and did not see a saved fragment lose to its signer's other one. The claim was paid. The
  oracle now reads liars' certificates, and the seed passes on that commit with only this change.
- The first `wild` sent its copy just before the honest message, which then overwrote it. It passed some 4,000 seeds
  without finding the horizon flaw. It now replaces the message half of the time.
- Forged votes were signed with the liar's own key under another number. Damage to the number once made one true, and
  the node was rightly convicted.
- The first test for the second flaw passed without its fix. `scripts/mutants` showed that, so the two flaws that have a
  one-line undo are among its variants.
- A baiting leader served no fragments, so under loss a witness that had missed one never signed, and the lie did not fire.
- The oracle waited for the claim window of a lie about a slot minutes ahead. That window rightly opens only then.

## Cost

The aim was 100,000 seeds of each mix, and a seed took 0.3 to 0.5 s. The hope was a factor of five to ten. It came to about
2.5, because the profile is flat: a run is some 60,000 events, and no function had more than 8%.

| Step | Commit | CPU seconds for crash seeds 0 to 39, before and after |
| --- | --- | --- |
| Share an empty fragment's receipts only after traffic; sorted deques in the watch; a tally that forgets; one check of a message for all its receivers; a heap for the agenda | 8e46b6f, 9d8f7fb | 13.0 to 8.3, and 14.9 to 10.4 in a second pair |
| Those, built with a profile, fat LTO and `target-cpu=native` | build flags | 11.4 to 6.2; with liars 19.4 to 13.1 |
| Huge pages and no purging (`MIMALLOC_ALLOW_THP=1 MIMALLOC_PURGE_DELAY=-1`) | environment | 7.3 to 6.3 |

Each pair ran side by side on a 32-thread AMD EPYC that was busy with other work, so only the ratios mean anything. With
presence every 1,050 ms as well, campaigns of thousands took 0.13 to 0.15 s a seed with crashes and 0.15 to 0.18 s with liars.
A plain release build gives the same results more slowly.

The first step is the product's gain too. An idle leader signs 40 empty fragments a second, and each witness sent its
receipt for each to the six others: 42 messages a beat, against 14 for the fragment and the leader's receipts.

Not done: shorter timeouts, a slower beat or fewer slots, which would test another protocol. Fewer large clusters would
have saved a third at most (a run with 64 gateways takes ten times as long as one with 9), and the time after healing is 7%.

## Second reading

Reading the simulator and four tests that their authors had changed after a failure showed these gaps.

| Gap | Now |
| --- | --- |
| The 10 s for saving to resume ran from the end of the tenth slot, however early the last fault ended. | Every stretch with no fault is held to it, and stalls of over 5 s are counted. |
| No liar offered a bad entry under a true header, and the oracle never checked an entry's signature. | `wild` does, by three routes. Two more wrong variants cover the outline's checks. |
| A node was polled after every input, and a real driver polls after many. | Most plans have busy nodes. |
| The twin's test passed if one run in three had a slashing. | Each run must have one. |
| The liars' coverage test excused lost disks as having tests of their own, but none had a liar in it. | One has. |
| The test of per-address delay passed if every address got the longest. | The near ones must arrive first. |
| The page's test accepted any leader in a handoff event, and any change of slot. | Both are held against the schedule and the node. |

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

On 9f7e467, after the work on cost, the script caught 18 of 19. Two are new, and both fail the simulator's tests: an outline's own
entries unchecked, and a copy unchecked. The survivor was "no proofs for callers", whose test had come to pass without its fix.
Without a follower in the plan, 6 of 30 seeds fail under that variant, and the test now has three of them.

## 64 gateways and 2,000 followers

`cargo run --release -p tidewater-sim --example fleet`, seed 1, on 5fa1777: four zones 12 ms apart, about 250 transactions
a second. Times are simulated and include no CPU. Each case takes about two minutes and 6 GB.

| Failure | Violations | Takeovers | Longest gap in saving | Slowest answer | Slowest proof |
| --- | --- | --- | --- | --- | --- |
| the leader dies at 1.9 s, and its successor has been deaf for 290 ms | 0 | 1 | 113 ms | 125 ms | |
| two fragments go to halves of the followers | 0 | 1 | 34 ms | 74 ms | 20 ms; 3 claims paid |
| 20% of messages are lost | 0 | 2 | 156 ms | 4,487 ms | |

On f41b343, with fewer followers at each gateway, there was again no violation. The gaps were 96, 48 and 187 ms, the slowest answers
149, 160 and 1,763 ms, and the slowest proof 19 ms. On 1034547 the gaps were 106, 36 and 210 ms.

An earlier commit gave gaps of 184, 37 and 183 ms, and 6,964 ms as the last case's slowest answer. That case is far harsher
than 20% packet loss: whole messages vanish, as if the transport repaired nothing. The likely cause of its slow answers is
that a gateway asks a leader what it lacks at doubling intervals, and each try needs three messages to arrive.

## Fuzzing

Each target ran on one core of a busy machine, with debug assertions, and none crashed.

| Target | Seconds | Inputs | Edges |
| --- | --- | --- | --- |
| `formats` | 60 | 3,485,839 | 12,344 |
| `gateway` | 120 | 12,771 | 6,164 |
| `handshake` | 60 | 18,361 | 1,005 |
| `net` | 60 | 336,363 | 360 |
| `relay` | 60 | 314,325 | 1,973 |
| `replica` | 120 | 127,222 | 5,989 |
| `store` | 120 | 3,663 | 2,358 |
| `stream` | 60 | 1,632,082 | 453 |

The first minute of `store` tested nothing: libFuzzer starts with short inputs, and at 22 a second it never reached the
13 bytes of one edit. `testing/fuzz/run` now turns that off. `gateway` and `store` are slow, and deserve hours.

## An earlier campaign

On `e7c3ad8`, from seed 100,000: 4,000 runs with crashes and 3,000 with liars. One failed, for lack of progress at one node. In crash
seed 102,634 two gateways left the set while cut off together, and then fetched only from each other. A gateway that hears no quorum
now asks any member.

## 100,000 seeds of each mix

| Commit | Seeds of each mix | `crashes` failed | `liars` failed |
| --- | --- | --: | --: |
| aef367c | 1,000,000 to 1,043,699 | 0 | 6 |
| 9bfd685 | 1,043,700 to 1,099,999 | 0 | 5 |
| ca70191 | 6,900 of those again | 0 | 0 |

The first two rows took 10 thread-hours. All 11 seeds pass on ca70191, but the 200,000 have not all run on any one commit.

| Seeds | Cause | What changed |
| --- | --- | --- |
| 1083061, 1086753 | Nodes keep one proof against each gateway. A newcomer's first was about a slot before it joined, which the ledger refuses, so its later equivocation went unpunished. | The product, ca70191. |
| 1068631, 1081966 | A takeover skipped four slots or more, and nodes forgot the liar's headers before two conflicting ones had met. | The product, 8eecb3e. |
| 1007794 | With a liar hiding its seals and a gateway restarted, each takeover needed the grace period and was given up just as it ended. | The product, 92274c2. |
| 1006081, 1024034, 1026077, 1026963 | A liar went on hiding its seals after its lie had ended. In the first, the rest were no quorum; the others were not traced, and pass once it stops. | The liar stops after 3 s of a stall. The wait is now among the stated ones. |
| 1032191 | For 8 s every published slot had a slashed leader. | The oracle does not count that time. The wait is now among the stated ones. |
| 1080692 | A cut-off leader and five witnesses went on saving, two of them lied, and the rest were unheard through the grace period: a stated exception. The oracle allowed it only for fragments 1.5 s older than the opening. | The oracle measures back from the opening. |

The last three changes make the checks looser, and mend nothing in the product. Each flaw about proofs showed in 2 runs of
100,000, so others as rare are likely to remain.

| Path | `crashes` | `liars` |
| --- | --: | --: |
| adopted tail | 98,572 | 134,638 |
| answer from the log | 3,827,363 | 3,996,741 |
| censor | 0 | 23,902 |
| claim paid | 0 | 1,621,920 |
| claim paid for a saved promise | 0 | 1,790 |
| close-early | 0 | 17,298 |
| copy lacking | 141,982 | 152,622 |
| dawdle | 0 | 14,934 |
| empty disk | 52,101 | 4,214 |
| equivocate | 0 | 30,481 |
| equivocate-saved | 0 | 30,324 |
| equivocator exposed | 0 | 56,646 |
| false seal | 0 | 222,585 |
| false vote | 0 | 293,659 |
| faults | 700,544 | 749,760 |
| fetch from disk | 1,012,819 | 432,747 |
| fork | 0 | 125,209 |
| fragment rejected | 166 | 40,354,462 |
| junk | 0 | 61,247 |
| late seals | 47,475 | 18,497 |
| liar stopped hiding its seals | 0 | 52 |
| outline | 1,299,185 | 1,128,535 |
| quarter second with only slashed leaders to come | 0 | 101 |
| rewind | 0 | 2,229 |
| runs with 64 gateways | 498 | 495 |
| saved branch beat a longer one | 0 | 1,255 |
| saved fragment lost to its signer's other one | 0 | 1,732 |
| saved fragment lost with all five holders | 0 | 193 |
| set change | 45,872 | 61,170 |
| skipped slot | 106,088 | 177,913 |
| slashing | 0 | 216,096 |
| slots opened | 846,033 | 901,547 |
| stale disk | 36,282 | 4,491 |
| stall of over 5 s with no fault | 9 | 6 |
| takeover | 189,000 | 311,222 |
| transactions settled | 47,431,480 | 52,175,459 |
| twin | 0 | 18,103 |
| wild | 0 | 115,564 |
| withhold | 0 | 49,277 |

On 9bfd685 the run with 64 gateways and 2,000 followers had no violation, and took 30 to 50 s a case. The dead leader cost a gap
of 86 ms. The equivocation cost 35 ms, with the slowest proof at 20 ms. With 20% of messages lost the longest gap was 213 ms and
the slowest answer 1,669 ms.

## Excuses that need their condition

Six liar seeds above passed only because checks were loosened. An excuse that is wider than the design hides flaws, so each was
removed or tied to what really happened in the run (39eb722 and the commits after it).

| Excuse | Was | Is |
| --- | --- | --- |
| A liar stops hiding its seals | after 3 s of any stall | only if the others are no quorum for an armed slot, or too few of its witnesses |
| Only slashed leaders are published | that time was not counted | gone: the ledger no longer lets a short schedule end on one (af37d13) |
| All five holders fail | 1.5 s of any trouble each, with overlaps counted twice | no half second of contact with any honest sealer in its grace period, and a lying holder's seal in the opening |
| A saved fragment loses to its signer's other one | always | only if a witness or a following leader lied or had a fault too |
| A sign-off loses a fragment | if each holder had any trouble | not if an honest holder with its disk has a seal in the opening |
| Order of a connection | not checked in any run with a lie | checked unless the overtaker's leader, or its own gateway, had lied |

The six seeds, on ff7fb23 with the new checks:

| Seed | Trace |
| --- | --- |
| 1006081 | Of 8 gateways one hid its seals. Two had made up wishes under `wild`, so after a restart their disks looked old. Five are no quorum. |
| 1024034 | The same among 10, with five witnesses restarted. Seven are a quorum, and the oracle found too few witnesses for an armed slot. |
| 1026963 | Of 8 gateways one hid its seals, one was wiped and one rolled back. |
| 1026077 | Passes with no excuse. |
| 1032191 | Failed, with a gap of 16 s, until the ledger's change. That change also gave the seed another schedule. |
| 1080692 | The condition held for all 237 fragments. |

The half second is a choice. A holder that returns must still rejoin, seal, spread its report and serve its fragments, so some margin
is needed. The random plans reach this exception in very few runs, so a plan was aimed at it: a cut-off leader and five
witnesses go on saving, then one or two lie and the rest are away for 1 to 3 s. Of 400 such runs 29 lost fragments, and in each the
holders were away for 1,998 ms or more. Of 900 in which they only lost half of their messages, none lost any.

| Found | Where | Change |
| --- | --- | --- |
| A stall of 5.6 s with no fault (liar seed 3000192 on 39eb722). Gateways asked only the running slot's set whether a slot could be armed, and sat out an attempt at one whose own, smaller set could not. | the product | each slot is held against its own set |
| Two of the first 300 liar runs broke a connection's order. In both the user's own gateway was `wild`. | the promise's wording | it names an honest gateway |
| Once witnesses passed fragments on, a liar took those for its own and plotted about other leaders' slots. | the liars | it plots only where it leads |
| `losses` seed 3000378 never resumed. Seven of 17 disks were lost, but the leader was still saving when the operators looked, and no status named a slot. The first guess blamed the plan, and let them look again (1a853be). Then in seed 3200184 the leader saved empty fragments for ever. | the product | a status names the impasse once nothing has become final for 3 s, and the operators look once |
| The first oracle missed a leader's own arming vote and seal, which it sends to nobody. | the oracle | it reads votes from disks, and takes the opening's time for that seal |

Tests that named a seed had stopped reaching their flaws, since any change of timing gives a seed another run. Three are now unit
tests, each seen to fail without its fix, and the two exceptions have scripted plans on both sides of their limits.

`scripts/mutants` caught 19 of 19 on 08264c0: twelve by the model check and seven by the simulator's tests.

## The campaign under those checks

Seeds 2,000,000 to 2,099,999 of `crashes` and of `liars`, and the first 2,000 of `losses`, first ran on 7dd8592. Five failed.

| Seed | Cause | Change |
| --- | --- | --- |
| `losses` 2000636 | After a sign-off the new leader opened on the first quorum of seals, 12 ms in. The one witness that was left was not among them, and its saved fragment was lost. | The product: it waits up to 1 s for every gateway's seal. The test fails without that. |
| `losses` 2001624 | A few gateways had sealed far ahead and six had no record. The rest could arm slot after slot but were no quorum to speak, and tried each for 4 s: 22 s in all. | The product, cc9ba7f: such slots are skipped. |
| `crashes` 2084264 | The same for witnesses. Two had sealed far ahead, and five were needed: 23 s. | The product, da2f244. |
| `liars` 2050661, 2096671 | A transaction lost its place in slot 3, and the next slot to run was 24, started early and after its expiry. The oracle took 20 slots for an expiry that no run reaches. | The oracle, d4c28a3: excused only if the next slot in the log is past the expiry, as promise 9 says. |

That campaign had 17 runs with a stall of over 5 s and no fault. One is seed 2084264 and three went with its fix. Seven of the
others were looked at, and seed 3301006 on 9068147. Two causes showed, and neither is mended. Each costs one attempt of 3 to 4.6 s.

| Cause | Seeds | What would mend it |
| --- | --- | --- |
| A leader opens its slot in vain, on a closing that is never saved or on a false parent. Gateways then seal for that same slot, which it cannot open twice. | `crashes` 2019028, `liars` 2035500 and 2078943 | A leader that has opened a slot could say that it is no longer fit for it. A liar would not. |
| Gateways restart during a takeover. Their seals count only when late, and it takes another attempt and another grace period. | `crashes` 2080534 and 3301006, `liars` 2004557 | By reading, a restarted gateway starts no grace period for a slot that it had already sealed. It could. |

The cause in `liars` 2005671 and 2096348 was not found. Six more `liars` runs stalled for 5.1 to 5.3 s, as in the first row, and were not traced.

After those changes, about 65,000 of the same seeds ran on da2f244 with no failure, before the machine was shut down. The campaign was then made
whole on c969d6c, with seeds from 3,000,000 on: 100,000 each of `crashes` and `liars`, and 2,000 of `losses`. None failed, and seven of the first 200,000 had a stall of over 5 s.

On b19a0ef `scripts/mutants` caught 18 of 19. `no-proof-for-callers` passed, since in the simulator's test the proof now arrives some other way too. A unit test
catches it, and the script runs those as a third stage.

## Two campaigns compared

`c969d6c` passed 100,000 seeds each of `crashes` and `liars`, and 2,000 of `losses`, from seed 3,000,000. Four saved fragments were lost with all five holders, which is an exception to the promise. On `cf954a5`
there were 48 in 35,000 seeds of `liars`. All lay between seeds 9,030,000 and 9,032,499, so they are probably one run's. The exception's condition held for each.

A fixed test failed on the way there, when the order of a fragment's pieces changed. A liar had sent a piece with a false end, the slot had started 16 early, and after the lie its own users waited half a minute
for the next leader. A gateway now starts its stream again after 2 s in which nothing is taken.
