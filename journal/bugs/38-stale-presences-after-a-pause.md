# Bug 38: nothing is saved for 31 s after a pause ends

**Found by** the independent test that checked a record of clients' requests, which a model ran.

**How it showed.** Three of eight gateways were paused for 35 s. Afterwards the chain ran 17 slots behind the clock for 30 s, and refused what clients sign.

**Cause.** A presence was dated when it was read. Those of the pause's first second had waited in the socket, so most peers seemed to have clocks 35 s behind. The woken gateways
took that time, and then held the true one off as a jump of the median. By the same mistake a peer that had died during the pause looked alive and fit for 2.4 s.

**Fix.** The protocol notes a gap of half a second in its own running. For 2.4 s after one, a presence whose time is behind the gateway's own is dated back by that much, but not to before the gap.
Its clock is read as of that moment too. So an old one counts for nothing, and a fresh one is unaffected.

Stamping datagrams on arrival would not do: the kernel's stamps are of the wall clock, and a message also waits in the node's own queues.

**Cost.** After a pause, a peer whose chain time is truly behind by seconds is not counted for 2.4 s.

**Tests.** `what_has_waited_through_a_pause_shows_neither_the_time_nor_a_live_peer`, and `saving_resumes_at_once_after_a_long_pause_of_a_blocking_minority` in the simulator. Both were seen to fail without the fix.

`testing/cases/saving/nothing-saved-for-30-s-after-a-pause-ends` saves 0.3 s after the pause, and its control is right.
