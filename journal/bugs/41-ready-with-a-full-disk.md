# Bug 41: a gateway with a full disk is ready

**Found by** the independent tests of the storage and of the operator's tools, which models ran.

**How it showed.** `/readyz` was 200 in every look, while no certificate had the gateway's signature and its peers called it unfit. The manual tells operators to go on to the next disk then.

**Cause.** Readiness and the fitness that a gateway tells its peers had a rule each, and only the second asked about the disk.
The same gap left it ready while it refused everything as `backlog_full`, and while it sat out a slot that it had signed off. A follower asks for no syncs, so it never noticed its disk at all.

**Fix.** Readiness includes fitness, from [one list of reasons](40-unready-under-a-sound-leader.md). The store's word that it cannot write goes to the protocol, on followers too.

**Cost.** A follower with a full disk answers 503, though it still serves from memory.

**Tests.** `a_gateway_whose_disk_takes_no_sync_is_not_ready` in the simulator, seen to fail without the disk among the reasons, and `gateway/tests/fitness.rs` for the follower, the backlog and the sign-off.

`testing/cases/disks/gateway-ready-while-disk-is-full` is ready in 0 of 100 looks. It and `ready-with-a-full-disk-and-no-vote` are right with and without `--control`.
