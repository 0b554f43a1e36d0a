# In a takeover in a far region, the dead leader's neighbours closed their users' streams

**Found by** the tester `record`, a model.

**How it showed.** One zone of four was 280 ms away, and its leader was killed. The others there took themselves for cut off.

**Cause.** They allowed for distance by how late their peers' clocks seemed. A minority keeps time by what it hears, so there that is nothing.

**Fix.** They also allow the round trip to the nearest quorum, as the links have measured it.

**Cost.** A far gateway that is really cut off says so that much later.

**Test.** `a_takeover_between_far_zones_has_no_gateway_take_itself_for_cut_off`.
