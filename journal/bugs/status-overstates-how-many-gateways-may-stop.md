# The status, the metrics and the alerts overstated how many gateways may stop

**Found by** the testers `t-ops` and `queues`, both models, in `doctor`. The fixes for [the zones](doctor-allows-a-stop-that-leaves-no-slot-its-witnesses.md) and for [the muted gateway](doctor-counts-a-gateway-that-only-it-hears.md) mended only that.

**How it showed.** One of eight was down, and a second reached only one gateway. There `gateways_to_spare` was 1, and the stop halted the chain.

**Cause.** A gateway counted the quorum as it heard it, and had no word of what the others hear.

**Fix.** `Margin::of` in `crates/rules` works the margin out, and everything else shows it. Gateways tell each other once a second whom they miss. The node sends that, not the protocol, so no vote can depend on it.

The doctor's own check of the slots had three faults, which went with it. It took duties to repeat once all had led, it looked at each epoch alone, and it gave seats to gateways that were out of touch.

The fewest stops that leave 17 slots in a row unable to run is a covering problem. We search up to two stops, which the alert needs, and beyond that use a bound that errs low.

**Not chosen.** Gateways could read each other's statuses, which 0.4.0 has too. But that is a steady load on every public API, with old or missing answers. The protocol's `Missed` would have changed whom takeovers bench.

**Cost.** One small datagram a second between each two gateways, which 0.4.0 counts as `malformed`. `gateways_to_spare` is much lower for large sets, since it now holds for the worst choice of gateways.
The doctor allows a stop only if any gateway could stop, and no longer asks about its own alone.

**What stays.** 0.4.0 does not say whom it misses. The margin names such gateways as `unchecked`, and only the doctor reads their statuses, which it gives to the same function.
With one of seven such muted, the status had 2 to spare with 7 unchecked, and the doctor 1.

**Tests.** `crates/rules/src/margin/tests.rs`, which compares the count with every choice of stops among 13 gateways, `two_gateways_that_do_not_hear_each_other_count_as_one_everywhere`,
and the case `metrics-allow-a-stop-that-halts-the-chain`.
