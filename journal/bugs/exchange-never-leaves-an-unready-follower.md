# The exchange admits nobody while its first node is unready

**Found by** the tester `guards`, a model, with the case `exchange-never-leaves-an-unready-follower`.

**How it showed.** The first of two nodes was cut off. The copy went on from the second, but its admission answered 503.

**Cause.** Our fix `2f207d9a` dropped an unready follower's word on where the log ends. Only the first node that answered was ever asked.

**Fix.** Each node is asked, and the copy must keep up with each that counts. Otherwise a gateway that is cut off would vouch for a copy that is far behind.

**Test.** "with several nodes, a copy is current once it keeps up with each that counts" has the rule. Only the case shows that each node is asked.
