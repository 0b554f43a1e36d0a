# A saved predecessor is called missing during a takeover

**Found by** the tester "record" of 0.6.0's bug round, a model. With zones 200 ms apart, a leader died just after it had saved a transaction. Other gateways refused its successor as `predecessor_missing`.

**Cause.** A gateway took its log for whole unless it had been behind for a second. A successor waits for half a second, and a far takeover lasts longer.

**Fix.** The refusal is `unavailable` if the log has stood still within that wait, if the gateway lacks a quarter of a second of the log that it knows of, or if an adopted tail awaits its checkpoint.

To go on waiting through the takeover would spare the user a resend. But the successor holds up its connection, and on lossy links the log stands still so often that a lost predecessor would do so for seconds.

**Cost.** A predecessor that is really missing gets `unavailable` for half a second after a gap of 80 ms.

**Tests.** `no_predecessor_is_called_missing_around_a_stall`, and the case `saved-predecessor-is-called-missing-during-a-takeover`.
