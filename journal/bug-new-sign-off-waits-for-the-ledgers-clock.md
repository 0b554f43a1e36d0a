# A sign-off of lost disks is refused when only the ledger's clock is off

This bug is open. **Found by** an independent test of the last fixes, its find 1, which a model ran.

**How it shows.** Six of eight gateways lose their disks, and the replicas' clocks are 2 s ahead. Every gateway refuses the sign-off until those clocks are mended. 0.2.0 goes on at once.

**Cause.** [The bound on forgotten votes](bug-e9-sign-off-and-forgotten-votes.md) rests on the gateway's clock, so the sign-off is refused on any `clock_warning`, in either direction.

**Why that fix stays.** Without it, slow clocks get an honest gateway slashed. This bug only costs time, and the refusal names its cause.

**Not tried.** Take the bound from the later of the gateway's clock and the ledger's time, so that nothing need be refused.

**Test.** `cases/sign-off-refused-when-only-the-ledgers-clock-is-off`, which is expected to fail.
