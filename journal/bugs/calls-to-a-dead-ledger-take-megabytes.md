# Each call to a dead ledger took megabytes

**Found by** a tester of 0.4.0, a model.

**How it showed.** With all replicas killed, 64 waiting `tw_ledger` calls took a gateway of 0.4.0 from 85 to 519 MiB.

**Cause.** A dead replica refuses at once, so calls dial again and again. Each dial makes a QUIC endpoint, which lingers for seconds with 3 MB of buffers for receive offload.

**Fix.** None of its own. By our reading, the socket that 6040f9e7 put beneath each endpoint, against jitter, has made those buffers small. At 02ae95b0 the same calls take the gateway from 77 to 99 MiB, and 800 at once to 111.
Only 64 are at the ledger at a time.

**Test.** `calls_to_a_dead_ledger_take_little_memory` in `crates/tidewater/tests/cluster/waiting.rs`.
