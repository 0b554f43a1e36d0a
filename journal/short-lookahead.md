# Whether a chain needs a lookahead of 34 slots

Seed 1400009017 of the mix `crashes` stops saving for over 10 s. Its lookahead is 4 slots, three restarted gateways sit out all that is published, and the next two leaders are cut off. A model that traced it proposed to refuse any lookahead below 34, which is twice the lead that takeovers can gain.

We played that plan, which has version 5, on 48 seeds with each of five lookaheads.

| Lookahead | 4 | 8 | 17 | 34 | 150 |
| --- | --: | --: | --: | --: | --: |
| Runs with a violation | 1 | 0 | 0 | 0 | 0 |
| Median of the longest gap, in s | 4.0 | 4.1 | 4.3 | 4.3 | 4.1 |

The one failure is the original seed, and another lookahead gives it another draw. So this shows no threshold, at 34 or elsewhere, though it is too small to rule one out. A short lookahead costs a wait and no promise, the default is 150, and
only an edited genesis or a quorum's vote gives less. We added no rule.
