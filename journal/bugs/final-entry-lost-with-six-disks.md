# A final entry is lost with six disks of eight, and its test passed by its seed

**Found by** a model that read the journal (J3).

**How it shows.** Two gateways are off. The other six, a quorum, make an entry final, and all lose their disks before the next batch reaches the ledger. After a sign-off another entry has that index.
It happens in 2 of the seeds 0 to 15 on the default chain, and always if the ledger is down before the loss.

**No fix is possible.** In each such run the checker finds the lost fragments on no disk and not in the ledger, so no node can know that there was an entry. Only a larger quorum for checkpoints, or waiting for the ledger, puts it elsewhere first.
The first would stop finality with two gateways of eight down, and the second is the level `settled`. It is [the same bound](final-entries-go-with-all-disks.md) as with all disks, since two that are off hold nothing new.

**The test was wrong.** `no_sign_off_makes_gateways_contradict_…` ran one seed without fees, on which the ledger happened to have everything. It now runs 16 seeds of the default chain. Its plan lets a sign-off drop final fragments
only if no disk has any of them, and every other check stands. No other plan has that excuse. `the_checks_excuse_the_loss_of_a_final_fragment_only_if_no_disk_has_it` shows that one surviving disk ends it.
