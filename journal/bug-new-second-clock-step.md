# A second step of the clocks made one slot last minutes

**Found by** an independent test of the last fixes to the chain's time, which a model ran. [The fix of E20](bug-e20-wrong-clocks.md) caused it.

**How it showed.** All gateways' clocks stepped 100 s ahead of the ledger's, which the chain followed, and then to 210 s. The chain fell back to the ledger's time, and one slot lasted 100 s. Saving went on.

**Cause.** `Clock::stand_in` knew two times, the wall clocks' and the ledger's. A log between them had to take one, and whenever it took the ledger's, its slot lasted until that had caught up.

**Fix.** A log that is further ahead of the ledger than failed leaders can put it, 17 slots, goes by the ledger's time plus half a lookahead. That is the most that clocks can lead without being overruled, so the time never falls back,
whether they get there by steps or by drift. Every gateway works it out from the log and the ledger alone, so one that restarts agrees with the others.

| Idea that lost, on paper | Why |
| --- | --- |
| Such a log keeps to the clocks | They take it to the schedule's end, from where it falls back by five minutes. |
| It keeps the lead that it has | Each gateway would remember its own. They would drift apart, and forget it in a restart. |

**Cost.** A chain that was 40 s ahead goes to 150 s with the second step. When the clocks are corrected, one slot lasts that long, as it does after a single step of 150 s.

**What is left.** Gateways that all start on clocks over half a lookahead ahead may leap before they hear the ledger. One slot can then last for as long as they are beyond that limit.

**Tests.** `the_chains_time_never_falls_back_while_the_clocks_get_ahead_of_the_ledgers_by_steps_or_drift`, the simulator's `leaders_keep_taking_turns_after_a_second_step_of_all_clocks`, and `cases/second-clock-step-makes-one-slot-last-minutes`.
`cases/one-slot-lasts-four-minutes-on-clocks-250-s-ahead` used to pass as soon as the chain had not followed the clocks, and so on a stopped chain too. It now always asks for turns and saving.
