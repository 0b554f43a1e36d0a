# Bug 56: `log` died at the default read limit

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A user who was not trusted printed a log of 130 MB. After 2 s the command ended with `rate_limited`.

**Cause.** It took any failed round of the nodes for the end.

**Fix.** `Client::range` tries each page again for as long as the client's timeout.

**Cost.** If every node has died part-way, the command fails after a minute and not at once.

**Test.** `api::a_range_waits_out_the_limit_on_reads`. I saw it fail with the retry taken out.

**Case.** `testing/cases/reading/log-dies-at-the-read-limit` passes, with and without `--control`.
