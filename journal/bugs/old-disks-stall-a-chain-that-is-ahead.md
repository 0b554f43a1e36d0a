# Two old disks stall a chain that restarted on fast clocks

**Found by** 10,000 fresh `crashes` seeds from 4,500,000,000, on the product of `f6f5b575`. Seeds 4500002754 and 4500004783 failed.

**How it showed.** Eight gateways all restarted on clocks that were minutes ahead, and leapt to slot 142. Later, in slot 143, six more restarts came, two of them on old disks. In the first seed none of the six ever rejoined.

**Cause.** The two that stayed up wished for slot 144. With only six answers, the horizon is the second highest, so it was 144. A gateway refuses a horizon that no honest peer can have wished for.
It reckoned that limit as 17 slots beyond the clock, and so allowed nothing beyond the running slot of a chain that was ahead. Only those that rejoined could have borne the wish out.

The first guess was [the wait of a gateway that has lost its record](../emptied-gateway-waits.md). That was wrong: gateways with sound disks were stuck too, and 0.4.0 has the same limit.

**Fix.** If the log or three peers are beyond what the clock allows, the 17 slots count from there (`credible` in `rejoin.rs`). The slot that the status names for a sign-off had the same limit.

**Cost.** On such a chain, two liars can keep a restarted gateway out for 17 slots if few others answer, as they always could on a chain that is on time.

**Tests.** `gateways_rejoin_a_chain_that_is_ahead_though_only_two_have_wished_for_its_next_slot` plays the scene without a campaign's draw, and failed before. Both seeds pass.
`a_restarted_gateway_with_a_slow_clock_takes_a_horizon_that_the_peers_clocks_allow` asserted the refusal, with a log 100 slots ahead. It now asserts it with a log that is on time, and has rows for each limit.
