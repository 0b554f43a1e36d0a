# `send` failed while its address read the log

**Found by** the tester `t-guards`, a model.

**How it showed.** Under a low `client_read_bytes_per_s`, with two subscriptions catching up, every `tidewater send` from that address failed.

**Cause.** Signing needs `tw_status`, which was refused while the read rate was overdrawn. Two subscriptions keep it so.

**Fix.** `tw_status` may overdraw the rate by 16 MiB, as the calls that finish a page may. Dozens of subscriptions of one address can still use that up.

**Tests.** `rates_are_limited_and_say_when_to_retry` in `crates/api/tests/api/limits.rs`, and the case of this file's name.
