# A takeover's witnesses fetched the log again

**How it showed.** In a trace of a takeover at 15,000 transactions a second, the new leader sent each witness a megabyte that it had, and the missing 158 kB two or three times.

**Cause.** The leader sends its witnesses the top of the tail unasked. It did not connect to their logs, so they took it for another branch, and searched for the fork from their last checkpoints. Each tip that a gateway wanted also had its own request for the same page.

**Fix.** A piece that begins above both the log and the last request shows no fork. A want yields once, for 40 ms at most, to a request that is under way.

**Gain.** With a leader that dies in a surge, the p99 fell from 343 to 233 ms, in one run each.

**Test.** `the_top_of_a_tail_makes_a_gateway_fetch_only_what_it_lacks_and_that_once`. It was not run without the fix.
