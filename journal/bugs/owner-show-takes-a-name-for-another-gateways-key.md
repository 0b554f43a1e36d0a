# `owner show` took a name for another gateway's key

**Found by** the tester `runbooks`, a model.

**How it showed.** A gateway joined under a name that was another's public key. Asked for that key, `owner show` showed the newcomer, and `owner draft` would have drafted for it.

**Cause.** The last entry won whose name or key matched.

**Fix.** What reads as a key is only ever a key. Merely preferring the key would still show the stranger once that key has been replaced.

**Cost.** A gateway whose name is 64 hex digits has to be given by its key.

**Tests.** `an_owner_is_told_only_what_the_ledger_knows_of_the_gateway_that_it_means` in `crates/tidewater/tests/cluster/owners.rs`, and the case of this file's name.
