# A follower that has just restarted gets a proof late

**Found by** a model, in [simulated runs of the relay](../relay-thin-and-lossy.md#a-proof-for-a-follower-that-has-just-restarted). The proof took 788 ms, which is within the promised slot.

**Cause.** A new follower is in nobody's sample, so the flood misses it. It waited up to 400 ms to compare headers, and as long again for its peer to repeat the proof.

**Fix.** The peer answers at once, to at most four callers in each period. The first wait stays. The runs were not repeated.

**Cost.** For 10 s after a lie, such callers get the proof twice.

**Test.** `a_follower_that_the_flood_has_missed_gets_the_proof_as_soon_as_it_calls`.
