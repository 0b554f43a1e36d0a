# One seal more after a restart

## The problem

A fresh snapshot of a whole disk looks like a disk on which nothing more was saved. Its gateway denies its receipts, and so uses up one of the two liars that a slot bears. Three such holders can lose a saved promise.
Only a restarted gateway can be on a snapshot, and seals say who has restarted. So a takeover could ask for one seal more whenever any is restarted, and one more than a quorum to call a slot unarmed.

## The trial

`16ec358d` does that under version 5, and the next commit takes it back. It was to stay only if no fault test that passed then failed.

| | Six seals (five of seven) | One more if any is restarted |
| --- | --- | --- |
| Model check: three holders of seven witnesses on snapshots | can lose a promise | lose none |
| `a_short_campaign_of_each_mix_keeps_every_promise`, its 48 runs of crashes | seeds 19, 40 and 43 pass | those three never save again |

All three stop in the same way. Two of seven witnesses have lost their disks or been found out of date, which the chain promises to bear, and one of the other five has restarted. Five seals are all that there will ever be, so the
chain waits for a sign-off. The model's run stopped at its first difference, so it says nothing of ten witnesses. Taking the extra seal only there was not tried: by counting, it turns four lost disks and one restart into the same wait.

So the rule trades a loss that needs three operators to restore snapshots of the last seconds for a stop that needs two lost disks and a crash. It was not kept.

## A second trial: trust no restarted witness

`be6e0242` lets a takeover go on only if four of ten witnesses have stayed up (three of seven), so that one of them holds what was saved, or else if every witness is heard. Two lost disks and a restart pass that. The next commit takes it back.

| 20 gateways | Six seals | Four that stayed up, or all ten |
| --- | --- | --- |
| Three holders on snapshots, the other four down for 4 s | 6 of 6 seeds lose a promise | none |
| Six holders on snapshots | not run | none |
| All seven | lose one | 6 of 6 |
| A power cut of all, after which one witness stays dead | goes on | stopped in both runs that ended |
| The short campaign of each mix | passes | had not ended after ten minutes; its 48 runs of crashes pass |

So it works, and moves the bound to the loss of every copy if nobody lies. But after a restart of all, which every upgrade so far has been, each machine that stays down would stop a set of 64 in one case of six, and a set of eight in seven of eight.
The table of faults promises to go on there. The two rows are one view: three restarted witnesses with nothing, three others with nothing, and four silent ones. A rule must wait in both or in neither.
`a_takeover_goes_on_with_three_restarted_holders_and_four_dead_ones` pins the choice.

## The bound that remains

If all holders forget, the run equals one in which nothing was saved, so some number of snapshots beats any rule. With these numbers it is three, less the liars.

| Test | Shows |
| --- | --- |
| `a_saved_fragment_outlasts_two_holders_that_lie_or_are_on_old_snapshots_and_no_third` | For each number of deniers and of unheard holders, the walk loses a fragment only from three deniers on. |
| `fresh_snapshots_of_two_holders_disks_lose_no_promise_and_those_of_three_can` | The same in whole runs, with the other holders down. |
| `five_honest_copies_are_always_found_and_fewer_if_one_is_heard` | A fragment is kept exactly if an honest holder is heard. With two of five copies on liars, a lost zone can hide the rest. |
