# `config check` passed credentials that stopped the replica

**Found by** a model that saved the files as people do.

**Cause.** The check looked only at the settings' form, and the start refused a byte-order mark without naming it.

**Fix.** The check and `doctor` build the archive's client just as a start does, which makes no call. A byte-order mark is skipped.

**Tests.** `archive::a_bucket_needs_its_host_…`, the doctor's test of archives, and the case `config-check-passes-credentials-that-stop-a-replica`.
