# A lost epoch passed for an outage

**Found by** the tester "ledger", a model.

**How it showed.** A follower came back after two days, and the archive had lost the one epoch in which it had stopped. It retried for ever, and never skipped ahead.

**Cause.** A page is checked against its epoch. The client turned "lost" for that epoch into a failed try at the page.

**Fix.** The page is then lost too, so the node sets its own copy aside and goes on. Checking the page against the node's own epochs would spare that copy, and was not built.

A returning node also fetched its epochs one call at a time, and kept none until it had the last (the tester "core"). It now fetches nine in two round trips, and keeps each run.

**Tests.** `reads::a_page_whose_epoch_is_lost_…`, and the case `follower-never-goes-on-once-the-archive-has-lost-one-epoch`.
