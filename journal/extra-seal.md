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

## The bound that remains

If all holders forget, the run equals one in which nothing was saved, so some number of snapshots beats any rule. With these numbers it is three, less the liars.

| Test | Shows |
| --- | --- |
| `a_saved_fragment_outlasts_two_holders_that_lie_or_are_on_old_snapshots_and_no_third` | For each number of deniers and of unheard holders, the walk loses a fragment only from three deniers on. |
| `fresh_snapshots_of_two_holders_disks_lose_no_promise_and_those_of_three_can` | The same in whole runs, with the other holders down. |
| `five_honest_copies_are_always_found_and_fewer_if_one_is_heard` | A fragment is kept exactly if an honest holder is heard. With two of five copies on liars, a lost zone can hide the rest. |
