# Readers never get on under a low read limit

**Found by** the tester `libraries`, a model, on 0.4.0.

**How it showed.** With `client_read_bytes_per_s` at 2 MiB, all five readers stopped for good at a deposit or at a new epoch. Neither feed could resume from a lost cursor.

**Cause.** A page overdraws the limit. The node then refused the small call that the reader needs to check or finish that page, so the reader dropped the page and read it again.
The search for a lost cursor's block read several pages with no leave to wait, and began again at each refusal.

**Fix.** `tw_epoch`, `tw_messages` and `tw_block` may overdraw the limit by 16 MiB. They still count, so the rate holds. The search lets the node slow it down, for 15 s a page.

We first meant to have the clients wait and repeat the call. But a lying node could then hold a client that should move on, a subscription's next page would race the repeat,
and the clients of 0.4.0 would have stayed stuck.

**Cost.** A client can burst by 16 MiB more. Below about 70 kB/s a page takes over 15 s, and the search still begins again.

**Tests.** `feed::a_page_that_overdraws_the_limit_…` and `feed::a_lost_cursor_is_resumed_at_a_node_that_limits_reads` failed before the fix. TypeScript's search has only the case.
`readers-never-catch-up-under-a-low-read-limit` and `feed-never-resumes-from-a-lost-cursor-under-a-low-read-limit` came out right.
