# Ethereum's admission passes hundreds that one payment funds

**Found by** the tester "wallets", a model.

**How it showed.** 300 rivals of one nonce all passed, and so did 300 nonces that each spent the whole balance.

**Cause.** Each was judged against the log, and not against those just admitted.

**Fix.** What passes has its nonce and its cost set aside for 2 s, or until the log shows it. A rival must offer a tenth more tip, and four may. With no such count, tips from one wei up would pass about 200.
Asking again does not renew the 2 s, or a stranger could hold a nonce with entries that have expired. Copies of one transaction still pass until the log shows it, and each adapter knows only what it has admitted itself.

**It came back for early nonces**, as the tester "b2", a model, found. The log showed an entry and the engine skipped it within milliseconds, which freed its nonce and cost, so over a hundred passed in 6 s. Now an early nonce is judged against all that was admitted in the last 2 s, whatever became of it.
A transaction whose turn has come is judged as before. It pays for itself, and a stranger's stale copy must not hold it up.

**Tests.** The last three in `evm/adapter/src/pool/admission/recent.rs`, and `admission_frees_nothing_for_an_early_nonce_when_the_engine_skips_another`.
