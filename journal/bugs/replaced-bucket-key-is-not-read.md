# A bucket's new key was never read

**Found by** a model that tested the ledger (N5.1).

**How it showed.** The operator replaced a revoked key in its file, as `doctor` said, and the replicas went on with the old one.

**Cause and fix.** The file was read at the start. Now each call reads it, on the archive's threads. A file that is missing or malformed is an outage that names it.

**Options that lost.** Reading again after a 403: that needs state, and the old key would be in use until it fails.

**Tests.** `archive::a_key_that_is_replaced_in_its_file_is_used`, and the case `archive-never-resumes-with-new-credentials`.
