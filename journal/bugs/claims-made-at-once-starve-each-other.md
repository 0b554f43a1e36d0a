# Claims made at once starved each other

**Found by** the tester "money", a model.

**How it showed.** With the ledger 100 ms away, TypeScript's `claim` for 80 promises got about 30 into the first window. The others waited a day.

**Cause.** A node asks the ledger four things at a time for an address. All claims asked at once, gave up after 5 s and asked again, so those places went to calls that nobody waited for.

**Fix.** Four claims take a step at a time, and a step's timeouts start with its turn. Claims that the ledger has accepted share one further turn. Rust gives such calls 20 s, 16 at a time, and is unchanged.

**Left.** The same tester's lead, 300 withdrawals at once, has the same cause and was not tried.

**Test.** "claims take turns at the ledger".
