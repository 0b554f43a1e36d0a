# A replica that was voted out cannot stand in for one that crashes (open)

**Found by** a model, in a comparison with 0.3.0. [Voting a replica out](../voting-a-replica-out.md) caused it.

**How it shows.** C is cut off for 30 s, and A and B vote it out. B crashes, and C comes back. A and C are a majority, and A knows every block, but nothing settles until B is started, anywhere and on any disk.

**Why no rule is safe with three replicas.** The ledger promises that, once C is voted out, A can restart on an empty disk and go on by B's word. Take two runs.

1. C is dead. A crashes, and after some time starts on an empty disk.
2. B is cut off, which A cannot tell from a crash. C stands in, and A and C serve a block. C is cut off again, A starts on an empty disk, and B is back in reach.

B hears nothing from A for the same time in both, and then meets an empty A. It must go on in the first run, so it does in the second, and signs a height twice. For each replica, either its word is enough for a restart or another can stand in for it.

These ways to tell the runs apart were worked through on paper. None was built.

| Option | Fails because |
| --- | --- |
| C stands in once B's port refuses calls, since only a running B gives its word | A firewall that rejects sends the same refusal while B runs, and nothing authenticates it. |
| C stands in once B has closed its connections, which is authenticated | A crash closes none. It would pass the test, whose stop does close them, and change nothing for a real crash. An orderly stop lets C stand in already. |
| B's word lapses some time after it last heard A, and C stands in only later | A paused machine's clock stands still, so B's word would not lapse. And a restart that takes longer than that time would wait for C, as in 0.3.0. |
| Bind only A | C can then stand in for B, but A can neither restart nor be stood in for. That trades half of this wait for half of a likelier one. |
| Let C back in by the votes of A and C | That is the second run. |

**A second reader,** a model, upheld that for three replicas and refuted it for five, on paper. With D and E voted out, let a quorum be a majority of all five and two of A, B and C, and let only those three stand.
A restart of A then asks both B and C, of which every quorum has one. If B dies, A, C and D go on. Two of the three could no longer restart together, and a candidate must be able to copy a longer log from D.

**A trial,** `de82f10d`, built that quorum and its rule for restarts, without the copying of a longer log. `a_bare_majority_can_restart_together_…` then failed for five: after a power cut, A, B and C waited for D and E.
The trial's own test of standing in failed too, apparently because the step that lets D back in still needed B. That could be mended, but the first failure cannot.
If A, C and D may commit without B, then old disks of A and C, a minority, look the same as a power cut. So five replicas have one ability or the other. The restart was kept, since a crashed B usually comes back by itself. The trial was reverted.

**Test.** `a_replica_that_was_voted_out_stands_in_for_one_that_has_crashed` is expected to fail.
