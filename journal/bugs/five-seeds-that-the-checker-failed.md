# Five seeds that the checker failed wrongly, and two that it failed rightly

One model traced these and proposed excuses. Another, which had written none of that, replayed each seed and held it against [the promises](../../docs/promises.md). To see one, run
`tidewater-lab sim --recorded --mix MIX --seed N --trace` at `1c29d670`, or at its parent for the failure.

| Seed | What happened | Verdict |
| --- | --- | --- |
| `crashes` 1400008392, `liars` 1400008247 | One slot opened before the transaction expired. Some of its witnesses were away, and one more had to sit it out after a restart, so it saved nothing. | Allowed. Promise 9 holds "until it expires", and no gateway can know that a promise has lost before a later slot saves. **Narrowed:** the proposal also excused a slot that did save without that witness. |
| `liars` 1400005046, 1400006487 | The only slot was over within 45 ms. Its leader, a twin or one that misorders, had signed two branches. | Allowed, as for any other equivocator. Taken as proposed. The slot must end in a takeover, and the time in which it saved still counts. |
| `losses` 1400000061 | A chain of version 4 waited for version 6 to keep a tail, and resumed in that version's first slot, 32 beyond the sign-off. | Allowed: the promises name both the wait and a lead of six minutes. **Narrowed:** the proposal also excused any early slot of the old rules. |
| `liars` 1100008229 | Seven of eight gateways were convicted, and saving stopped for 14.9 s. | **Not excused.** The table of faults names this wait, but promise 10 does not allow it. It stays a known issue. |
| `crashes` 1400009017 | With a lookahead of 4 slots, three restarted gateways sat out all that was published. Saving stopped for 10.2 s. | **Not excused.** The product accepts that lookahead. The same faults stop saving for 3.5 s with 34 slots, and 3.6 s with the default of 150, though those draw other duties. |

For the last, the proposal was to refuse a lookahead below 34. That would turn a rare pause into a refusal of chains that run today, and of most tests of a change of the set. So it stays a known issue of short lookaheads.

## Is the checker as strict?

We took each transaction whose promise had lost in 300 fresh runs of `liars` and `crashes`, and judged it as if it had never been ordered again. Of 3,697 such planted violations, the checker caught 3,642 both
before and after the change. The rest had no chance under either. A mutant of the product that never recovers a lost saved promise was caught by neither in 120 runs of `liars`, so it showed nothing.

Each narrowing has a test beside the nearest run that must still fail: `witnesses_that_sit_a_slot_out_excuse_it_only_if_…` and `a_wait_for_newer_rules_excuses_only_the_leap_…`.
