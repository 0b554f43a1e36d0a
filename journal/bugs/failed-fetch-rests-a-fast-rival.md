# Two ways in which a client misjudged its nodes

**Found by** an independent test of the clients and the API, which a model ran. Both were leads from reading, and tests confirmed them.

| Cause | Fix | Test |
| --- | --- | --- |
| A rival whose fetch failed at once rested as if it had fetched until the step's end, which can be 13 minutes. | Both clients count the time that it fetched. | `a_rival_rests_only_for_the_time_that_it_has_fetched`, and its namesake in TypeScript |
| TypeScript's `lookup` and `stages` used a copy of the nodes' order, so each call waited for the same silent nodes again. | A node that gives no answer goes to the back of the client's own line. | "a node that fails a lookup goes to the back of the line" |

**Cost.** Rivals that are dropped come back sooner, and take up to about a twentieth of a slow line.
