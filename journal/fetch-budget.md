# A budget for fetching

## The problem

In overloads on one machine, gateways fetched 400 to 690 Mbit/s from each other beside a log of 50 to 64. Among 64 gateways that is a tenth to a fifth of the log for each, so the sum is large and no one node's part is.
A backoff with five constants slowed fetching after late or needless answers. It did not count bytes.

## Options

| A budget for | Verdict |
| --- | --- |
| All that a node fetches | Not built. Below the log's rate, a gateway that is behind never catches up. Above it, the budget never binds. |
| The same, only while the node's users wait long | Not built. A gateway that is behind takes no transactions, so its last wait stays long for good. |
| All that a node serves | Not built. A quarter of the log at each of 64 gateways is more than the worst run fetched. |
| **What comes twice** | Chosen. A page that is needed replaces the relay's bytes, so only the rest is extra work. |

Missing copies, gap fills and appeals do not draw on it. Users wait for each of them, and each has a bound of its own. They are counted in `repair_bytes_total`.

## What changed

- `repair/budget.rs` replaces the backoff.
- **A late relay was never caught up with.** Once a gateway had fetched ahead of it, its bundles brought nothing new, so it counted as silent and the gateway went on fetching. Such a bundle now counts as a sign of life.
  The budget alone cannot end this, since no wait may grow without bound.
- **A page that was whole, and waited to be checked, counted as lost.** `fetching.rs` now asks whether any of it has come since the request. Its special case for slow lines is gone.
  That file stays, since on a slow line twenty pages would be under way before the first could be charged.
- The relay's lane has the same priority as the fetches'.

## Results

In `repair::tests::a_gateway_gets_little_of_the_log_twice_however_late_its_relay_is`, under a quarter of the log comes twice.

The budget did **not** lower the fetching of whole nodes on a shared processor. There, 32 gateways on four simulated cores got a surge of 2 s at twice their capacity, and six of them returned after 4 s.
They fetched 290 Mbit/s at `0a29658c`, and 292 at `8d08cde4`, of about 1,500 sent. The p99 was 6.6 and 5.2 s, and both had drained the backlog about 6 s after the surge. These are single runs, from before a late relay counted as alive.
