# Restarted gateways with sound disks are listed as missing

**Found by** an independent test of the operator's tools, which a model ran, as a lead. It was shown in a test, and not on a running chain.

**How it showed.** While too few gateways were up for any to get its horizon, each named all others as `missing`, and so hid which ones the operators had to bring back.

**Cause.** Every gateway that was starting counted as missing.

**Fix.** One that says that it has its log is left out, unless no other is missing. **Cost.** None.

**Test.** The protocol's `gateways_that_start_on_sound_disks_are_not_missing_while_they_wait_for_others` was seen to fail without it.
