# Deep checks of 0.6.0

The campaigns, the mutants and the fuzzing all fell short of their aims. The machine, which has IFMA, was shared, at a load average of up to 690 on 32 threads.

## Fault campaigns

The aim was 10,000 seeds of each mix under version 7, which takes about 16 hours of one core. The runs had only idle time, and got less than a third as far.
They are of `97d5cb50`, in blocks of 250 from seed 6100000000. **No campaign ran on the release's code**, which has since got signed appeals and changes to the transport.

| Mix | Seeds | Of those, begun on version 7 | Failed | Seconds of a core for one |
| --- | --: | --: | --: | --: |
| `crashes` | 4,750 | 3,200 | 4 | 0.6 |
| `liars` | 4,250 | 2,882 | 0 | 0.9 |
| `losses` | 4,250 | 2,882 | 1 | 1.3 |
| `denials` | 4,750 | 3,200 | 0 | 1.0 |

The four are [a mistake in the check of fees](bugs/campaign-forgets-a-withdrawn-gateways-fees.md). The fifth is [a wait for a sign-off that nobody ordered](bugs/no-slot-is-named-while-the-last-one-saves.md), and is open.
No other run paused for 10 s. Blocks of that size do not check that every rare path ran.

## An hour's soak

`97d5cb50` ran as 8 gateways, 3 followers and 3 replicas, at 1,500 transactions a second with fees, on four cores that builds shared. It was `soak.toml` with seed 61 and data in memory.
Nodes retained 32 MiB in segments of 8, and replicas kept 128 MiB beside one archive. Cells are the mean over a role's nodes of each one's median.

| Up to minute | 6 | 12 | 18 | 24 | 30 | 36 | 42 | 48 | 54 | 60 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| Gateway, resident MB | 150 | 174 | 185 | 183 | 182 | 184 | 202 | 212 | 266 | 268 |
| Follower | 89 | 98 | 107 | 112 | 113 | 116 | 116 | 116 | 125 | 122 |
| Replica | 101 | 146 | 183 | 199 | 212 | 210 | 210 | 210 | 218 | 210 |
| Gateway, threads | 33 | 33 | 33 | 34 | 34 | 34 | 40 | 40 | 43 | 43 |
| Follower | 19 | 20 | 20 | 21 | 21 | 21 | 21 | 21 | 22 | 22 |
| Replica | 35 | 45 | 54 | 56 | 55 | 53 | 56 | 55 | 56 | 54 |

Open descriptors stayed at about 37, 30 and 24, and the data folders at up to 30, 24 and 8 files. The archive had 4,350 inodes at the end.

A replica's memory rises with its two pools of blocking threads, which have 32 places each, and is level from minute 27. A gateway's is level from minute 15 to 39.
The machine then starved the nodes until minute 51, and **gateways rose by 84 MB and kept that**. It looks like a high-water mark, but we did not find what holds it. So the run shows no leak in calm, and does not show a bound under repeated overloads.

Of 5,399,299 transactions, 2,952 were refused and 6,379 got no answer within 10 s. No saved one was lost. The run **failed** with one `saving_not_resumed`, of 10.5 s.
The lab itself sent nothing in those seconds. They begin with a stretch, so its signer of low priority was probably starved. The run was not repeated.

## Mutants

The old patches all still fitted. There are 41 new ones, for hubs, certificates, seats, fees and withdrawals, and each is now caught. Twelve passed the tests of their own crates at first. The simulator was not tried on those.

| Survivors | What catches them now |
| --- | --- |
| `receipts-of-anyone`, `signer-repeated` | `rules::the_last_receipt_must_be_of_a_further_witness` |
| `receipts-vouch-for-earlier-slots` | `rules::only_a_checkpoint_vouches_for_an_earlier_slot` |
| `receipt-counts-twice` | `safety::a_receipt_that_comes_twice_counts_once` |
| `passed-receipts-unchecked`, `passed-ids-unchecked` | `saving::a_witness_cannot_answer_…` |
| `tag-without-slot`, `tag-without-ancestors` | `saving::a_tag_holds_for_one_slot_…` |
| `marks-only-on-the-first-page`, which pays a withdrawal twice | `inbox::each_page_of_numbers_has_its_own_marks` |
| `lower-total-replaces` | `inbox::an_earlier_total_cannot_be_brought_again_…` |
| `pay-out-of-old-debts` | `inbox::what_only_pays_an_old_debt_…` |
| `open-bills-lock-no-stake` | By reading, a second rule keeps the stake as long. The mutant now removes both, and an old test catches that. |

The script did not run whole. Its patches and first tests ran in parts, on `97d5cb50` and on commits up to `35187290`. Of the 33 old mutants, 19 ran and were caught, and the sound variant passes.
Nine of the simulator's ten did not run, nor the model check's last five.

## Fuzzing

`money` and `packs` are new. `formats` has five more decoders and damages every recorded view, and two new views have appeals. Nothing was found.

| Target | Product | Minutes, and of those on a core | Inputs |
| --- | --- | --- | --: |
| `gateway` | `97d5cb50` | 25, 24 | 70,802 |
| `gateway` | with signed appeals | 17, 10 | 27,186 |
| `formats` | with signed appeals | 21, 12 | 13,973,141 |
| `money` | `97d5cb50` | 30, 12 | 17,620 |
| `money` | with signed appeals | 4, 2 | 2,905 |
| `packs` | `97d5cb50` | 30, 12 | 89,846 |
| `relay`, which has the streams | `97d5cb50` | 30, 3 | 175,814 |

Only `gateway` had half an hour of a core, and the other targets did not run. No target reaches the replica's note of counted files, or the command line's JSON for engines and clients.

## Not done

Three tests that had failed on a starved machine were not traced: `ledger::a_replica_that_only_says_that_it_is_working_…`, `ledger::a_reader_of_single_fragments_…` and `lab::an_equivocator_is_proved_and_slashed`.
