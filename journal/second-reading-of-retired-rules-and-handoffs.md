# A second reading of retired rules and handoffs

A model that wrote none of these changes traced the runs that new duties had made fail, and read the tests that changed between `f35243aa` and `309f5301`, apart from those of fees and Ethereum.
It read the cases, the audit and the recorder, and did not run them. It changed no node's code.

## What new duties showed

[Fees](fees.md#checks) dealt new duties, and the tests that then failed were put back on their old ones. The runs below are on `309f5301`, or just after it.

| Run | Cause | Verdict |
| --- | --- | --- |
| A final entry is lost with six disks | The other two gateways had been off since slot 1, and the ledger had the log up to slot 5. So slot 7 was on no disk. | **A loss, within [the stated bound](../docs/promises.md#sign-off).** The simulator never excuses a lost final entry, so the test passes only where the ledger happens to have them all. It still relies on its seed. |
| A pause after a power cut of all | For their first 1.2 s, gateways choose among the next three slots only (`is_starting`). Slots 6 to 8 had dead leaders. | **A delay, open.** The pause is 2.2 s with the cut's 0.7, in 3 of 100 seeds. The others take 0.9 to 1.5. A cure would change timing. |
| The same seed's 4.3 s, with slots 9 to 12 never opened | Which four witnesses die depends on timing. If 17 and 35 are among them, slots 9 to 11 or 12 cannot run, yet each is sealed and given its time, until the dead have been silent for 2.4 s. From the code: a gateway counts as up for two periods of presences and the detector's patience, and both grow as a takeover drags on. | **A delay, open**, of up to 2.4 s more. Nothing is lost. Our wrong guess was that it had been cured, since none of the 100 seeds shows it. |
| Two sign-offs | There was one. The test counted *openings* on a sign-off, and the leaders of slots 8 and 9 both opened, 13 ms apart. | **The test was wrong.** It now also counts the ledger's sign-offs, on the new duties. |
| Waits of 129 ms | A successor is held while any repeat of its missing predecessor is, and each repeat gets its own half second. One was refused after 822 ms, and its connection waited behind it. | **A delay, open**, in 5 of 24 seeds. Four show such a repeat, and we did not trace the fifth. The manual says half a second. The code bounds it only when it is overdue, in a later turn. |
| A lying hub costs 366 ms | It is now 222 at most, against a limit of 350. | The test is back on the new duties. |
| 25 of 64 die, seed 5, and nothing is saved for 11.6 s | No slot from 4 to 24 has a live leader and seven live witnesses. Slot 25 opened as soon as it was within 32 s. | **A stated wait.** The lab does not know that excuse, and reports `saving_not_resumed`. |
| The same, seed 3 | Five witnesses of the running slot died. | A stated wait, which the lab excuses. |

The three open delays have tests that are expected to fail: `gateways_that_have_just_started_pass_over_three_dead_leaders_at_once`, `a_long_takeover_tries_no_slot_that_needs_those_who_have_died_during_it` and `a_successor_holds_up_its_connection_for_half_a_second_at_most`.

## Tests and checkers

| Change | As strict? |
| --- | --- |
| `a_lying_leader_cannot_drop_a_tail_…` allowed any head start on the clock | **No. Restored:** it allows no violation, and passes. The head start of 18 slots no longer shows, with or without fees. Nothing set out to cure it, so it may return. |
| The count of unclaimed promises leaves out those that are kept late | **Not quite. Mended.** It went by transaction and slot, so a kept promise could hide a broken one for another index. It now goes by index too. |
| No follower was judged in a long slot any more | **No. Restored**, on the newest rules. |
| The loops over two chains lost the one with seven witnesses | **No**, and sets of 8 to 10 still have seven. A new test pins their three numbers. Their sign-offs and liars are left to the campaigns and to other tests on small sets. |
| `straddled-seven` is deleted | Yes. With ten gateways or fewer, its two sides cannot both go on. |
| The liar withholds `Placed` | Yes, and more. The same stronger liar plays in the two tests in which two liars must lose nothing. |
| The audit lets a joiner say `unknown` | **Looser, and rightly.** Members and late answers are still reported. But "prompt" means as late as a refusal may come, which is seconds. And a joiner whose status never shows its epoch stays excused. |
| `follower_falling_behind` waits for the chain | Looser, only during a stall and the 2 s after it. Its unit test pins that. |
| The checks of dropped tails, of head starts and of the time to resume | Stricter, since their excuses for old rules are gone. |
| Hubs' lies, and `no_liar_off_duty_…` | Yes. The limits are the same, and `the_checks_catch_a_lying_witness_…` still shows that reordering is noticed. |
| A stopped child gets 4 to 6 windows, for 5 to 9 | Yes. The doubled window is gone. |
| Pinned seeds play version 6 | **No.** They have other duties, and nobody has shown that any still meets the bug that it was kept for. They are now ordinary random runs. |
| 25 of 64 die, on new seeds | **No.** The limits are the same, but seed 6 was passed over for missing one, with a lag of 260 ms against 170. That is not traced. `gateways_keep_up_…` also fails on `309f5301`, with 140 against 90. |
| The releases' tests start every gateway | A little looser. An old chain no longer goes on with one away, which is the [stated cost](retired-rules.md). |
| `fleet.toml` | Harder at its worst, with a surge and 600 followers that return. But it is half as long, and its leader is down for 6 s, not 10. Its runs do not compare with earlier ones. |
| Deleted tests of versions 1 to 5, of 0.4.0, and of the old hubs' insides | Agreed, by their names and openings. `backups-borne-out-…` guarded a lost promise on real processes, and has no twin on version 6. |

## Cores for the lab's clients

`ea417ed3` **does ease `lan`**: it alone takes the p99 from about 24 ms to 9. It is fair all the same, since the load and the checks are unchanged, and real clients do not take half of a gateway's core. `peak` is not affected.

The danger is in comparisons. `scripts/benchmark` runs each build under its own lab, so against 0.5.0 it would show a gain that no node has made. The yardsticks' clients get no such cores, though they do not run in real time either. etcd was not run again.
[The entry](the-tail-on-one-machine.md) that quotes the new figures says where they come from. The lab's page only said that the cores exist, and now gives the effect. The manual's figures for `lan` are from before the change.
