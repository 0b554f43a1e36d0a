# A second step of the clocks made one slot last minutes

**Found by** an independent test of the last fixes to the chain's time, which a model ran. [The fix of E20](e20-wrong-clocks.md) caused it.

**How it showed.** All gateways' clocks stepped 100 s ahead of the ledger's, which the chain followed, and then to 210 s. The chain fell back to the ledger's time, and one slot lasted 100 s. Saving went on.

**Cause.** `Clock::stand_in` knew two times, the wall clocks' and the ledger's. A log between them had to take one, and whenever it took the ledger's, its slot lasted until that had caught up.

**Fix.** A log that is further ahead of the ledger than failed leaders can put it, 17 slots, keeps about its lead: a multiple of 50 s, up to half a lookahead. That is the most that clocks can lead without being overruled,
whether they get there by steps or by drift. Every gateway works it out from the log and the ledger alone, so one that restarts agrees with the others.

**A regression.** At first such a log went to the whole half lookahead. A further independent test, which a model ran, stepped the clocks by 45 s and then by a day. The chain leapt to 150 s,
which halved the schedule's reserve and made one slot last 150 s after the correction (`testing/cases/clocks/clocks-a-day-ahead-push-the-chain-150-s-ahead`).

| Idea that lost, on paper | Why |
| --- | --- |
| Such a log keeps to the clocks | They take it to the schedule's end, from where it falls back by five minutes. |
| It keeps exactly the lead that it has | Each gateway would remember its own. They would drift apart, and forget it in a restart. |
| The log's lead is rounded up | Each early slot would raise it for good. |

**Cost.** The rounding moves the chain's time once, by up to 16 s forward or 36 s back. So one slot can last about as long as after failed leaders.

**What is left.** Gateways that all start on clocks over half a lookahead ahead may leap before they hear the ledger. One slot can then last for as long as they are beyond that limit.

**Tests.** `the_chains_time_never_falls_back_while_the_clocks_get_ahead_of_the_ledgers_by_steps_or_drift`, `clocks_that_are_overruled_leave_the_chain_about_the_lead_that_it_has`, the simulator's `leaders_keep_taking_turns_after_a_second_step_of_all_clocks`, and `testing/cases/clocks/second-clock-step-makes-one-slot-last-minutes`.
`testing/cases/clocks/one-slot-lasts-four-minutes-on-clocks-250-s-ahead` used to pass as soon as the chain had not followed the clocks, and so on a stopped chain too. It now always asks for turns and saving.
