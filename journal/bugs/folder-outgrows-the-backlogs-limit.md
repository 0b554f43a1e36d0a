# A gateway's folder outgrew `max_backlog_bytes`

**Found by** a model, in [a long outage of the ledger](../lookahead.md).

**How it showed.** Under a light load, a backlog of about 200 MB took 1,660 MB on disk. So the disk could fill long before the gateway refused anything.

**Cause.** The backlog counted only fragments. Each small one also brings votes, a certificate, and padding up to a block of the disk.

**Fix.** The backlog is at least the size of the finished segments that lie wholly above the settled log. The metric shows the same number.

**Cost.** Gateways refuse sooner while the ledger is down. Each append adds up the sizes of those segments, of which there are few while the ledger runs.

**What stays.** A chain that refuses transactions still stores its empty fragments until its schedule ends.

**Test.** `a_backlog_of_small_syncs_weighs_what_it_takes_on_disk`.
