# A steady, slow subscriber is cut off as stalled

**Found by** the tester `strain`, a model, on 0.4.0.

**How it showed.** A reader that took 25 kB a second, with no pause over 0.1 s, lost its connection after 10 s.

**Cause.** A blocked write waited until the socket was writable. Linux says so only once a third of the buffer is free, and that grows to 4 MB.
The binary stream waited in the same way.

**Fix.** Both try the write again once a second. It succeeds as soon as the reader has taken anything.

Two settings of the socket were weighed, and not tried. `TCP_NOTSENT_LOWAT` would take the kernel's buffer away from clients that send much before they read.
`TCP_USER_TIMEOUT` would also end idle connections in any outage of 10 s.

**Cost.** A reader that takes nothing can stay a second or two longer than `stall_ms`. TCP shows progress in steps of about 64 kB, so the slowest reader needs that much in each `stall_ms`.

**Test.** `slow_readers::a_subscriber_that_reads_slowly_and_steadily_stays` failed before the fix. The binary stream has no test of its own. The case
`steady-slow-subscriber-is-cut-off-as-stalled` came out right.
