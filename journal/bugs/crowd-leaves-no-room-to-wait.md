# Thousands of addresses used up the room for submissions that wait to settle

**Found by** the work on [admitted submissions](admitted-submissions-cut-off.md), by a model.

**How it showed.** With 3,000 addresses waiting for a block, a newcomer's only submission was `rate_limited`.

**Cause.** Room for a client's first submission was a sixteenth of the limit, or 2,400 small ones, while a node takes 16,384 connections.

**Fix.** Past that room, a client's only submission takes the 8 KiB that come with its connection. So `connections` bounds those, and every client that has a connection gets one.
Keeping room for all of them within the limit would have refused the load of `testing/cases/overload/many-light-users-get-no-answer-for-ordered-payments`.

**Cost.** Up to 8 KiB for each connection beyond `in_flight_bytes`. A call of over 5 KiB still gets `rate_limited` on a node that full, and can wait for `saved` and then for the entry, as both clients do.

**Tests.** `thousands_of_addresses_leave_a_newcomer_room_to_wait_for_a_block`, which was expected to fail, and `a_client_of_each_connection_has_one_small_submission_wait_for_a_block_and_no_more`.
