# Replicas with slow disks never elected a leader

**Found by** an independent test of the replicas' fixes, which a model ran.

**How it showed.** Syncs on the two followers took 1.2 s, and the ledger settled. After one pause of the leader for 1.5 s no block came, and the term rose from 2 to about 50
in 75 s. The released programs get through that case, presumably because their leader does not fall silent when it has lost its majority. But they too stop if the leader
is killed and one follower is slow, or if it is paused and all three take 0.7 s.

**Cause.** Two fixed limits were shorter than a sync. A vote is answered after its sync, and the call for it ended after 0.5 s. And a candidate or voter stood again
after 0.5 to 0.9 s, while five or six syncs follow each other up to a new leader's first commit.

**Fix.** The call for a vote may take a minute, as long as the other end shows that it is alive. After each change of its vote a replica holds back its own candidacy: for 1 s,
twice as long for each further term that commits nothing, and at most a minute. A second commit in the current term ends the wait, so the first election after a working leader begins
as early as before. The vote is read from the journal's memory, since Raft's metrics show it only after the sync. The wait is not taken from the replica's own sync time,
since the slow disk may be another's.

**Cost.** A second term begins after 1 s rather than 0.5 to 0.9 s. After many terms in a row that failed for any reason, the next may be up to a minute away. No format or message changes.

**Disks that are all slow unseated their leader.** That was a suspicion at first. With `MODE=all SYNC_MS=4000` and `--control`, the term rose to 8 in 75 s, and no block came. In a longer run it rose to 15, and nothing settled in 240 s. A block takes several syncs to apply, and a replica that had applied nothing for 4 s
took its disk for hung and gave up the lead. A longer limit would only move the stop, since no replica can tell a hung disk from a slow one. But it can tell whether another does better. So replicas tell each other the last entry that they have applied, and one gives
way only after another has been ahead for 4 s. It still says that it is not ready. The call for an append may take a minute, like that for a vote, where it had 3 s.

With that fix the same run stayed in term 1 and made blocks, but settled nothing within the case's 75 s, at a load of 500. Given longer, and with the disks slow from the start, it settled after 96 s, in term 2. With syncs of 2 s both programs settled after about 40 s.
The test is `a_leader_whose_disk_is_no_slower_than_the_others_does_not_give_way`, seen to fail without the fix. The cost is one more field in the replicas' pings.

**Syncs of 0.7 to 0.85 s still left no leader.** An independent test of this fix, which a model ran, killed the leader beside two such disks. The two won by turns, one term every 4.4 s, and no block came in 120 s. 0.2.0 does the same.
The cause was worked out from the code and the statuses. A winner commits its first entry just as its lease, which runs from the sending, ends. It then falls silent for 1.8 s, and the other stands. That one commit had ended the wait, so it never doubled.
Only a second commit of the same leader ends it, so each term either carries an entry of the ledger's or doubles the wait. The cost is that a leader that dies before its second commit counts as a failed term.
`a_majority_whose_syncs_take_almost_a_lease_elects_a_leader` was seen to fail without the fix. `the_wait_doubles_while_each_leader_commits_only_its_first_entry` checks the rule on a made-up clock.
`no-ledger-leader-after-a-crash-beside-two-slow-disks` is right: settled after 26 s, and after 38 s with `SYNC_MS=850`, in one run each at a load of about 100.

**With syncs of 20 s nothing settled**, though blocks came. A piece takes two syncs or more, and its call ended after 30 s. Each of three attempts wrote the file anew, and the piece then left the stage. That call has no limit while the other end shows that it is alive.
By itself that would have let one hung disk hold a piece for good, after the third replica had been away for a moment. So while any disk is at work, the replicas that have failed are tried again every 5 s.
With that alone the case settled after 471 of its 480 s. The leader gave up on each proposal after 5 s and made it again, so a slow commit sealed a pile of blocks, each of which takes about six syncs. It waits until the proposal or its term has ended.
It then failed in four runs of four, so the first pass had been luck. A block's files were written one after another, and in one run an election never ended, since its syncs outlasted the longest wait.
So the files are written side by side, and a replica holds back its candidacy for at least eight of its own syncs (`the_wait_lasts_for_an_election_on_the_replicas_own_disk`). The case settled after 251, 400, 400 and 420 s.
A fifth took 460 s. None of those runs had an election.
The tests are `a_piece_is_kept_however_long_the_disks_take` and `no_pile_of_blocks_is_sealed_while_a_commit_takes_long`, and the case `nothing-settles-when-every-sync-takes-20-s`.

**An election on such disks still took minutes.** With syncs of 10 s and one pause of the leader, a transaction settled within 240 s in one run of two, and in neither of two before these fixes, at a load of about 250.
The wait of eight syncs was the attempt. It counts only once two writes have been slow, so the first terms still end each other. An election that comes by chance also fails the case above, as it did one run of its control.
`testing/cases/ledger/ledger-election-takes-minutes-on-very-slow-disks` shows it.

A later attempt (`4df8902e`, undone) counted a sync that is still under way, since a candidate seemed to stand again the moment that its vote was synced. In five runs each, side by side on four shared cores, a block came after
118 and 147 s and three times not within 170 s. Without it, one came after 127, 127, 128 and 149 s, and once not. With no election a block took 69 s, so even the quickest run missed the case's 110 s.
Going by one slow sync was not tried: it would hold up every election after a passing hang.

**The fix for that** replaced all of the waits above, and their unit tests: see [the ledger's elections](../ledger-elections.md). They had guessed how long an election takes, while each replica knows whether it is syncing a vote.
Its tests are `a_majority_whose_syncs_take_fifteen_seconds_elects_a_leader`, `no_vote_counts_before_it_is_on_the_disk` and `only_a_new_vote_waits_for_the_disk_and_it_does_not_age_meanwhile`.

**Tests of the first fix.** `a_majority_of_slow_disks_elects_a_leader`, seen to fail without the fix. `a_majority_with_one_slow_disk_elects_a_leader` passed without it in its one run, so it only guards that variant.
`the_wait_doubles_with_each_failed_term_and_ends_with_a_second_commit` checks the waits on a made-up clock.

**Cases.** `no-ledger-leader-on-slow-disks` is right in one run of each variant, at a load of about 90 on 32 cores. The times are until the first promise after the fault had settled.
The 2 s that a dead leader costs on sound disks were not timed by themselves.

| Variant | Settled after |
| --- | --- |
| `--control` | 11 s |
| As written | 21 s |
| `MODE=all SYNC_MS=700` | 19 s |
| `MODE=kill` | 15 s |
| `MODE=kill SYNC_MS=2500` | 39 s |
| `MODE=kill SYNC_MS=0` | 11 s |
