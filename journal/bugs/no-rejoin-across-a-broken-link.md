# A replica never rejoined across one broken link

**Found by** the tester `t-ledger`, a model.

**How it showed.** Two followers reached their leader, but not each other. One restarted and never rejoined. When the other did too, settlement stopped.

**Cause.** A starting replica asked the leader for [a new entry](e11-a-restart-beside-a-dead-replica.md#five-replicas) only if a majority had answered it. The commit itself proves that majority.

**Fix.** It asks whenever the leader has answered. That can cost an empty entry which is never committed.

One that cannot reach the leader itself [asks through another](../when-a-replica-may-go-on.md#shorter-and-fewer-waits).

**Test.** `two_followers_that_cannot_reach_each_other_rejoin_through_their_leader`. The case is `replica-never-rejoins-across-one-broken-link`.
