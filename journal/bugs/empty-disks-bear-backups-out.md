# Empty disks and sign-offs bear backups out

**Found by** two independent tests of [the fix for four backups](four-backups-pass-for-moves.md), which models ran.

**How it showed.** In that bug's run, the two real holders came back on empty folders, or stayed down while the operators signed off. Either way the four backups kept their votes, denied their receipts and lost their stakes.

**Cause.** The fix counted every peer in reach, and every answer. A gateway on an empty disk is in reach, and answers after a sign-off, but knows nothing of a later run. And a copy kept its votes whoever gave it its horizon.
We had seen the first gap, and wrongly taken it for one that could not be closed.

**Fix.** A gateway that is starting says whether it has votes, and only then counts as in reach. An answer counts only from one that has the log. A copy that gets a horizon and has not been compared in either way gives up its votes after 2 s.

**Cost.** If most gateways are moved while another has lost its disk, they wait for `vouch`. If their operators sign off instead, they count as empty. A move of all takes up to a second longer.

**Tests.** The protocol's `peers_on_empty_disks_do_not_bear_a_copy_out` and `a_copy_gives_up_its_votes_if_only_sign_offs_give_it_a_horizon`, both seen to fail without the fix. The cases `empty-disks-bear-backups-out`, `four-backups-pass-beside-two-empty-disks` and `backups-slashed-after-a-sign-off`.
In `a_moved_gateway_needs_no_ledger_if_enough_peers_answer` the peers send a presence with their answer, as real ones do.
