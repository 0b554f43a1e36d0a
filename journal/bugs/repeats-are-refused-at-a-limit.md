# A gateway at a limit refuses a repeat of what it has saved

**Found by** a model that read the manual, which gave it as a caveat.

**How it showed.** A saved transaction that was sent again got `overloaded` over a client's limits or with the input queue full, and `unavailable` while the application for admission failed.

**Cause.** The API turned those submissions away without asking the protocol.

**Fix.** It asks first (`api/src/novelty.rs`). A repeat needs no application, so it gets its position. Where there is no room to follow it, a call gets `unknown`, and on a stream [it waits](repeats-are-reported-as-expired.md). JSON-RPC's `rate_limited` stays, since it is no refusal and says nothing of the transaction.

**Cost.** A stream's submissions over the limit are hashed, and each read with some takes the protocol's lock once. Each batch is cloned before it is handed over, which counts a reference for each transaction.

**What stays.** A frame that never arrives whole cannot be recognised, and is refused as `overloaded`.

**Tests.** `api::a_gateway_at_a_limit_refuses_only_what_is_new`, and `cluster::an_application_decides_what_a_gateway_takes_and_nothing_of_its_duties`.
