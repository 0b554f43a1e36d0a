# A gateway with a slow disk delayed every promise, and stayed ready

**Found by** an independent test of the fixes, which a model ran. [The fix of E15](e15-promise-leaves-before-its-record.md) caused it.

**How it showed.** One gateway's syncs took 300 ms. Its users waited 316 to 623 ms at the median, and `/readyz` was 200 (`testing/cases/disks/slow-disk-delays-every-promise-of-a-ready-gateway`).

**Cause.** One thread synced, so an answer waited for the running sync, then its own, and in a new slot for the folder's too. Readiness knew only a disk that is stuck for a second.

**Fix.**

- A batch starts its syncs side by side. Halfway through, one more batch starts beside it. [At first there were up to 64](syncs-pile-up.md). Answers leave in order, each after all earlier syncs.
- The gateway is not ready once, for 2 s and three syncs, its journal's syncs and its answers' waits have both been 50 ms longer than a transaction's trip. One sync on time ends that, and the journal syncs each second without users.
  It refuses nothing, keeps its duties, and its subscriptions are told that it is ready.
- Both clients leave a node that is not ready when they ask it for the slot, which a sender does every 4 s.

A trip includes the witnesses' syncs, so slow disks everywhere leave all gateways ready.

| Idea that lost | Why |
| --- | --- |
| A fixed limit on a sync | With all disks slow, a load balancer would have no gateway left. |
| Only the answers' wait against the trip | An append syncs metadata and the journal does not, so it can be slower on every gateway. |
| Only the journal's sync against the trip | At a high load, a checkpoint's sync is long on all that are no witnesses. |
| Whether its checkpoint vote came after the quorum's | Those votes are spread over 300 ms. |

**Cost.** One more hand-over between threads for each batch. A gateway that has had no users yet stays ready. If the node after an unready one is silent, a sender loses a second every 4 s.

**What is left.** Writing a file again, after a failed write or a lost fragment, takes two syncs in a row, and answers wait behind that.

**Tests.** `an_answer_starts_all_its_syncs_beside_a_slow_one_and_leaves_after_all_earlier_ones`, those in `slowness.rs`, `a_client_leaves_a_gateway_that_is_not_ready`, and "a send leaves a gateway that is not ready".
In the case `/readyz` is 503.

This fix has since been removed, as [saved answers no longer wait for the disk](../answer-before-the-sync.md).
