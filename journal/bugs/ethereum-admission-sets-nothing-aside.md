# Ethereum's admission passes hundreds that one payment funds

**Found by** the tester "wallets", a model.

**How it showed.** 300 rivals of one nonce all passed, and so did 300 nonces that each spent the whole balance.

**Cause.** Each was judged against the log, and not against those just admitted.

**Fix.** What passes has its nonce and its cost set aside for 2 s, or until the log shows it. A rival must offer a tenth more tip, and four may. With no such count, tips from one wei up would pass about 200.
Asking again does not renew the 2 s, or a stranger could hold a nonce with entries that have expired. Copies of one transaction still pass until the log shows it, and each adapter knows only what it has admitted itself.

**Tests.** The last three in `evm/adapter/src/pool/admission/recent.rs`.
