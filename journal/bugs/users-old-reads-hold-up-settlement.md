# Users' reads of old entries at gateways held up settlement

**Found by** the tester "ledger", a model.

**How it showed.** About 33 old promises a second, asked of gateways, filled the replicas' lines. Entries took up to 22 s to settle with blocks of 2 s.

**Cause.** A replica paces no read of a gateway, and a gateway fetches a whole piece for each such call.

**Fix.** A gateway leaves its key out of the hello on the links that it uses for users. Replicas then pace those reads as they pace followers', and so do those of 0.6.0. A new kind of request lost, since those would refuse it.

**Cost.** Old reads at gateways share the followers' rate.

**Tests.** The last lines of the test of paced readers in `service.rs`, and the case `readers-of-old-entries-at-gateways-hold-up-settlement`.
