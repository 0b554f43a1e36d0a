# No block was sealed with a round trip of over 1.4 s

**Found by** a model, as a limit of [the elections' design](../ledger-elections.md).

**Causes.** The library refuses entries unless a majority has answered within its lease, and the same number is how long a follower refuses its vote. And a handshake was given up after 2 s, before any answer could show that the line was longer.
The second showed only when the test still failed with the first mended.

**Fix.** The library's lease is 4.5 s. A follower ends its own after 1.5 s as before, by telling the library of a transfer of the lead to nobody. No read relies on a lease. An overdue handshake goes on beside the next until 3.5 s, to measure the line.

**Cost.** A leader that has lost its majority withholds its vote for 4.5 s. A caller has up to two handshakes out to a silent replica.

**What is left.** A replica gives a handshake 3 s, so that is the longest round trip, by reading. Only 2 s was run, with no load.

**Test.** `blocks_are_sealed_on_links_that_have_grown_to_a_second_each_way`.
