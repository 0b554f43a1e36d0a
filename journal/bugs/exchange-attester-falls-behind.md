# The example's attester falls behind for good

**Found by** a model that tested the money: `exchange-with-many-accounts-never-catches-up-as-an-attester` (K75).

**Cause.** Each report sorted and hashed all accounts, and eight such trees were kept. The same mistake was in three more places. Each proof of a withdrawal hashed all of them. The first report, and the state file, were each one string, which Node.js limits to 512 MiB.
The Ethereum adapter's first report also held all withdrawals, as a tree of JSON values.

**Fix.** From version 8 the state root is that of [a tree which follows the changes](../exchange-state-root.md). Attesters must agree, so earlier rules keep the old root. Proofs use the roots of runs of 1,024 withdrawals. Reports of both programs, and the state file, are written in pieces.

**Left.** `tidewater attest` still reads the first report as one line, and keeps about 110 bytes for each withdrawal.

**Tests.** The case, in which a withdrawal was payable in 19 s beside 1.5 million accounts. `examples/exchange/test/attester.test.ts` counts the rows that a report and a proof read, and pins the root of 0.6.0.
The adapter has `a_report_is_read_from_the_engine_no_faster_than_it_is_written`.
