# Are the loosened tests as strict as they were?

Many tests and checkers were changed on the way to 0.4.0 and after it, most with no second reader. A model that wrote none of the changes read each diff beside the code of `2b24cc99`.
A verdict comes from reading unless it gives a run. The mends are in `88c2ab85`, `5b7ee510` and `ad32e487`.

## The cases that left the default schedule

Fourteen cases got a short schedule when a chain began to wait out its schedule after a quorum's loss of disks (`370e798b`, `9eed0981`, `25581058`). With `FULL_SCHEDULE=1` they have the default again,
and only the wait that a status announces is taken off their deadlines. They ran so on the programs of `f3a07319`.

| Cases | On the default schedule | Verdict |
| --- | --- | --- |
| Eleven, on forks, lost entries, slashing and wrong clocks | Right | The short schedule hid nothing. |
| `sign-off-after-disks-lost-before-the-start-time-stops-saving`, `sign-off-refuses-the-slot-that-the-status-names` | Saving resumes after 287 and 294 s. They allow 15 and 26. | **Weaker.** The first was written against a wait of 56 s, and a longer one is back. It is the price of [reusing no forgotten slot](bugs/e9-sign-off-and-forgotten-votes.md), and the promises name it. No fix was tried. |
| `saved-promise-paid-at-the-signed-rate` | Right once. Once nobody was slashed within 20 s of its report. | Not traced, since that run did not print the report's answer. Its forged header is no rival if the promise is in a slot's first fragment, which would explain it. |

Their deadlines also grew by the ledger's grace period, which did not exist before. `honest-gateways-slashed-after-a-sign-off-ahead-of-the-clock` has a lookahead of its own, and was not rerun on the default.

## Checkers

| Change | Verdict | Reason |
| --- | --- | --- |
| "Ordered again": three excuses (`ff529037`) | Sound | Each needs an event that the simulator itself caused. No honest node can earn one by failing to send. |
| The same: any equivocator's slot | **Was weaker; narrowed** | It also excused a slot that ran to its closing. Now the slot must have ended in a takeover, or not at all. |
| Order and latency skip successors that may have waited (`f143e53b`) | As strict for plain transactions | Only a transaction that names a predecessor is skipped, and a third of the plans have none. The skip did hide [overtaking](bugs/successors-wait-in-too-many-places.md), and went with that fix in most runs. It stays in any run with a liar or a sign-off. |
| Latency behind a waiting successor (`93fbf992`) | Looser by design | It is the cost of that fix, and the excuse ends 550 ms after the successor came. |
| The wait after a lost quorum (`fd168269`) | **Wider than the promise; left** | It counts each gateway that ever had an old or empty disk, also one that has long rejoined. It excuses no loss. `a_sign_off_by_a_bare_quorum_…` holds the gap to a window of 5 s, with a lost quorum and without. |
| A log beyond the sign-off's floor (seed 820001415) | Sound | Only a certified end above the signed-off slots is passed over, and that must settle. |
| A refuted disk is no record (`bc6012a6`), nor is a liar's | Sound | The gateway's word counts only if the simulator has rolled its disk back, or made it lie. |
| Operators give up missing entries unasked | Sound | It is a violation if an honest node in reach has that log. Copies that only witnesses hold fall to `missed_sign_off`. |
| A second sign-off in `losses` (`9cf92618`) | **Weaker, and listed** | The seeds pass because the operators do more. `one_order_is_enough_though_…` still shows the bug. |
| Audit: a range for signed payments (`42282cd3`) | Looser by need | The amount stays exact unless the pool runs short. No record then shows which gateway claimed. |
| Audit: no stranger's sign-off | Sound | The method is gone, and `strangers_order_nothing_…` tests the ledger in its place. |
| Recorder: no runnable slot | Sound | It works the runnable slots out itself, and allows the promised 10 s. |
| Recorder: unready when cut off or on a new key; calls before an upgrade | Sound | The first goes by the links that it cut, and the second ends a slot after the key enters. Those calls went to an earlier release. |

## Tests and other cases

| Change | Verdict | Reason |
| --- | --- | --- |
| `chain-waits-when-five-witnesses-die` | Accepts the wait, which is listed | It also demands that four deaths are borne, that the five are named, and that every promise settles. |
| `sign-off-after-all-disks-are-lost-…` | Sound | Nothing can keep an entry that is on no disk. It demands that one disk is enough. |
| Fresh snapshots, the longer rival, five copies | Weaker promises, exact tests | Each pins both sides of its bound, so a change either way fails it. |
| A lying witness and a connection's order | **Weaker** | It passes on another workload. Plain transactions can still be reordered, as promise 7 says and `the_checks_catch_a_lying_witness_…` asserts. |
| `saving-pauses-on-very-slow-lines` | **Was weaker; restored** | It played only seed 1. It now plays eight, and fails at the third with 10.3 s. |
| Isolation of 11.5 s for 5.5 | As strict | The holders must stay away through the grace period, or nothing is lost for the test to judge. |
| The clock test: one or two takeovers | As strict | It names every slot that opens, where it had only a count. |
| Two old disks | Stricter | The wait counts only if both disks were refuted, and six new runs forbid it. |
| Three liars | As strict | Seeds and count are the same, and two liars must lose nothing in the same plan. |
| Over 4 plans of each older version | **Was weaker; restored** | It passes with 10. |
| `backups-borne-out-by-peers-that-were-cut-off` on version 4 | Sound | From version 5 its witnesses are benched, so it cannot set up. |
| The cases of moves run `move` first | Weaker, and listed | Unmarked copies lose their votes by design. The diffs of the single cases were not read. |
| `settlement-falls-behind-on-an-old-kernel` is deleted | Sound | The ledger's links no longer use TCP. |
| `cut-off-follower-does-not-say-so` | Narrower, and hides nothing | Cut while running, in three runs, both followers were unready and said that they lack three parents. The case looks for the words "no parent". |
| `gateway-claims-too-slowly-…` | As strict | The sign-off was not removed. It comes before the ledger stops, since it needs the ledger. |
| `owner-replaces-keys-under-load` | Sound | Its promise is only signed, and so is due 1/10,000. |
| `gateway-without-users-stays-unready-…` | Stricter for users | One slow disk may no longer delay them at all. |
| The lab's hogs: 16 seeds | As strict | The ceiling is the same, and a true rise fails it more often. By [its own figures](bugs/w13-loosened-transport-tests.md), one change of draws in five fails it too. |
| `a_wait_for_a_core_…` | Sound | Its rounds are full and slow, so only `has_drained` keeps the window from the cut that it forbids. |
| `benches_outlast_a_restart` | **Was weaker; narrowed** | The restart explains 300 ms, not a second. The limit is 2.3 s, and each seed must take over without the benched. |
| `doctor`: "calls arrive" | Sound | The check [killed starting nodes](bugs/doctor-kills-a-node-that-is-starting.md). The test demands that it is not tried. |
| An early Ethereum nonce before version 6 | **Was missing; added** | `an_early_nonce_is_refused_before_version_6_…` |
| `claimed` in a slashing's late window | **Was missing; added** | `vectors/charges.json` has it again. The TypeScript client and the audit agree with it. |

## Loosened by later fixes

Readers that had not written these changes, all models, found them less strict. Each is still so.

| Change | What it lets pass |
| --- | --- |
| The cluster tests' harness repeats a command after a stall (`6e24dfeb`) | A ledger that stalls for up to 90 s, even by the product's fault |
| The simulator excuses an old chain's wait for version 6 | Every stall until that begins, also after a witness has returned |
| The simulator does not count a liar that says it has no record | A wait for slots that were wished for by then |
| The simulator's limit on a save, behind a successor that waits | Up to 550 ms more |
| `one-empty-disk-in-an-early-slot-needs-a-sign-off` has one more gateway up | The old case was right, and is now the expected failure `one-empty-disk-stops-a-bare-quorum`. |
| `emptied-disks-that-ran-once-bear-backups-out` has a new set-up | It may have lost its trigger, and was not run without its fix. |
| `distance_is_not_taken_for_a_slow_line` sets its own allowance | A wrong default |
| `a_sign_off_is_named_only_where_it_would_help` is handed its remedy | A node that picks the wrong one |
| `what_may_run_code_overfills_no_slot` calls a contract that burns its gas | Cheap calls, which another test has |
| Before version 6, the simulator and two of its tests allow a wait for the next epoch after a sign-off of the whole schedule | Up to 63 s where about 12 s were allowed. That is a real cost of the fix. |
| The simulator counts a lead from the slots that had to be signed off | A chain that is up to six minutes ahead after that |
| `victims.rs` has a schedule of 28 slots | That nobody takes a turn for five minutes after such a sign-off |
| The simulator does not count a convicted leader's slot as a chance (`7b6a2670`) | A lost transaction that only that slot could have ordered again |
| A new disk may hold up to three archived pieces (`91d46804`) | The old skipping too, if the others have pruned all. A seeded test pins the new rule. |
| `two_liars_cannot_make_the_status_name_a_slot_far_ahead` is unchanged | One liar can now do that, by posing as an emptied gateway. |

## The modelled operator's waits

`10b2feb0` changed `replacing_disks_and_archives_by_the_manual_loses_nothing` after seed 91 had failed. A wait of at most 1,000 blocks became one of at most the chain's height, and the
scrub was slowed before each loss. A model that had written neither worked the bound out, after it had printed each wait of seeds 0 to 99.

A far archive takes 0.2 s for a call, and a block comes each second. A block has 2.77 files on average.

| Step | Time for each block | Wait, at height H |
| --- | --- | --- |
| Copying to a new archive | four calls for each file, eight at once: 0.28 s | The scrub follows it, after its first round of 64 blocks, or about 20 s. |
| Reading that back | the block, and then its files at once: 0.4 s | T = 20 + 0.4 (H + T), so T = 2H/3 + 33 |
| A new disk that fetches all | one call for each file, in turn: 0.55 s | 0.55 H |

The longest waits fit: 0.66 H at a height of 807, 122 at 160, and 0.57 H for a disk. Each change of archive makes the chain two thirds longer, so no constant bounds the next one. The run with most of them
reached a height of 1,637, and then waited 1,054 blocks. **So the old bound was wrong, and the new one was half again too wide.** It is now 2H/3 + 40, which is stricter than the old one up to a height of 1,440, and than the new one from 120 on.

The slow scrub is harder on the rule against loss, but the restart that came with it is not. So a third of the seeds, 91 among them, also run the old workload. Seeds 0 to 299 pass.

## A slow disk that no longer stalled its replica

`a_leader_whose_disk_is_no_slower_than_the_others_does_not_give_way` gives every disk syncs of 1.2 s, and waits for the leader to report a stall, which takes 4 s without a block. It passed one whole run and timed out in the next, with all
replicas ready and making blocks. [Packs](packs.md) take one sync for a small file where a loose one takes two, so we infer that a block now seldom takes that long. The test now founds its chain on version 6, as it did before packs.
Its timing and assertions are unchanged. No test shows the same rule on packs.
