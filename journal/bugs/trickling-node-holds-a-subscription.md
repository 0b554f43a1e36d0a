# One trickling node held a TypeScript subscription for minutes

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** One of two nodes answered with a space every 2 s. After 115 quiet seconds, an entry that was final at the sound node came 114 s late.

**Cause.** Each quiet second gives the next node a turn. [The time for a page](53-slow-line.md) doubled at each turn that ran out, up to 8 minutes,
whether or not there was a page to send, and no other node is asked during a turn.

**Fix.** A node gets more than 15 s only if it first proves that it has the next entry, or if the last turn of every node ran out of time.

**An idea that I dropped.** Resetting the time whenever another node answers "nothing new" would let one withholding node starve a reader on a slow line.

**The last 15 s.** A trickling node still delayed an entry by up to 15 s (12.7 s in the case), in Rust too, since neither client asked anybody else during a step. Both now race:
after 1.5 s (2 s in Rust) they ask one more node each second, and take the page of whichever delivers first, or move to one that proves a fragment final.
Leaving the slow node on another's proof alone would never finish a page on a slow line, and so would dropping the winner's page and fetching it again.
Two pages at once halve a slow line, so the head start grows to one and a half times a step that a rival could not beat.

**The race starved slow lines.** That was found by an independent test of these fixes, which a model ran: at 1 Mbit/s with eight honest nodes, no entry came in 90 s. One more download began each second, and the head start grew only after a success.
I had run the slow line's case, but its reader has one node. Only one rival fetches a page at a time, and after a shared step that fails, the head start is twice that step. A slow line still loses up to one step to learn that,
and two nodes that both trickle hold a reader as long as one did before. The test is "one rival at a time fetches a page, and none once that has been in vain"; in Rust only
`testing/cases/reading/subscription-starves-on-a-slow-line-with-many-nodes` shows it.
That fix [kept a reader with two slow nodes](subscription-stays-with-two-slow-nodes.md), so each rival has a head start of its own.

The tests are "a node that trickles is overtaken, however much time it has left" and `api::a_subscription_overtakes_a_node_that_trickles_before_it_gives_up_on_it`. I saw both fail without the race.

**Cost.** One more call in a turn that follows a slow one. On a line too slow for one promise in 15 s, the time grows only if every node times out.

**Test.** "a node gets more time only for an entry that it proves, or if all nodes are slow". I saw it fail before the fix, with the time doubling.

**Case.** `testing/cases/reading/subscribe-held-for-minutes-by-a-trickling-node` passes, with and without `--control`, in one run of each.
