# A test of full buffers failed now and then

**Found by** a run of the API's tests, by a model.

**How it showed.** `readers_that_fill_the_buffers_wait_their_turn_and_leave_room_for_small_pages` failed in 10 of 253 runs on a busy machine, each time with `client_read_bytes_per_s`.

**Cause.** The test was wrong. It read large pages until any error came, and took that for full buffers. If it had read 40 MiB by then, the error was its own rate limit, which rightly refused its small page too.

**Fix.** It waits for the error that names `buffer_bytes`, and reads the small page from another address. No limit has changed.
