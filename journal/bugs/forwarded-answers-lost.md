# A replica forwarded along a way that lost the answers

**Found by** an independent test of the replicas' fixes, which a model ran. [The fix for unreachable leaders](09-leader-that-takes-no-calls.md) was incomplete.

**How it showed.** Sixteen gateways reached only one replica, and large packets from the leader to that one were lost. A way through the third replica was sound. The gateways
got no epoch, and refused everything once their schedule ended.

**Cause.** A way counted as proven once this replica's large probe had arrived. The answer to a probe is small, so nothing showed that large answers came back.
The property test missed it, since its poster only uploads and an epoch of eight gateways fits one packet.

**Fix.** A way is proven only while the probes of both ends arrive, as a link already was.

**Cost.** A replica whose own port is closed has no proven way, and forwards straight to the leader that it knows.

**Test.** `the_way_leads_to_the_newest_leader_through_a_replica_that_takes_calls`, seen to fail without the fix. `chain-stops-when-forwarded-answers-are-lost` is right, with and without `--control`.
