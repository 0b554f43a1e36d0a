# Bug 47: memory and disk grow while the chain waits

**Found by** the independent test of the storage, which a model ran.

**How it showed.** With three of nine gateways down and no traffic, a witness took 0.1 MB of memory and 0.2 MB of disk a second, without end.

**Cause.** The leader and five witnesses can save without a quorum, but nothing becomes final. The limit of 192 MiB stopped only transactions, and the leader went on signing 40 empty fragments a second.
A review by reading added that after about a day they would be too large for one batch, and could never settle.

**Fix.** After 10 s without finality an idle leader signs one every 0.4 s, and after ten minutes none: under 2,000 in all. Transactions and the closing are signed as before.
It does not stop at once because the others give up on a slot that saves nothing for 0.7 s. A short wait would then always end in a takeover, and would end saving where only checkpoints fail.

**Cost.** A wait of over ten minutes ends in a takeover, and followers are unready from then on.

**What is left.** Takeovers that keep failing still add [an opening each](04-seals-outgrow-their-limit.md), and a few records of votes.

**Test.** `a_leader_that_waits_for_a_quorum_signs_no_more_the_longer_it_waits` in the simulator. It was seen to fail without the fix.

In `testing/cases/disks/memory-and-disk-grow-while-chain-waits` a witness takes 3 MB of memory and 2 MB of disk in 120 s, as in its control. That ends before the ten minutes, which only the simulator has run.
