# `doctor` found nothing wrong while nothing settled

**Found by** the tester `runbooks`, a model.

**How it showed.** A firewall kept the gateways from the ledger, but not the operator's shell. After 100 s without settling, `doctor` exited with 0.

**Cause.** It tried only its own link to the ledger.

**Fix.** The line `settling` compares the chain's slot with the settled one, and the node's last block with the ledger's. Either may be behind by two blocks and 36 s, which makes the alert's minute by default. Neither reads a clock.

**Cost.** For a block or two after a long stop, `doctor` reports that settling is behind.

**Tests.** The test in `crates/tidewater/src/operator/doctor/settling.rs`, and the case of this file's name.
