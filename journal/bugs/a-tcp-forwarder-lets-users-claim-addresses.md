# A TCP forwarder before the shipped nginx lets users claim addresses

Found by a model that put five proxies before a follower. Each user sent 60 requests, at a limit of five a second.

| Before the node | No `trusted` or `monitors` | `trusted = ["127.0.0.1"]` |
| --- | --- | --- |
| `deploy/nginx.conf` | Each user has limits. No metrics. | The same |
| That file of 0.5.0 | All share one client's limits. No metrics. | Each user has limits. No metrics. |
| A bare `proxy_pass`, or a TCP forwarder | All share one client's limits. No metrics. | No limits, and the metrics are public |
| A TCP forwarder, then `deploy/nginx.conf` | **A user who claims addresses has no limits.** No metrics. | No limits. No metrics. |

The right column is what an operator gets who keeps a file from 0.5.0's `config defaults`, or who trusts a local application. Neither `doctor` nor the log mentions it.

**Cause.** The file had `set_real_ip_from 127.0.0.0/8`, so that a local HTTP balancer worked with no change. nginx cannot tell that from a forwarder.
It is no worse than 0.5.0, which trusted every such user, and the file's comment warns of it.

**Fix.** The file believes one address, 127.0.7.1. A forwarder calls from 127.0.0.1 unless it is told otherwise, so a local balancer has to opt in, as nginx itself does towards the node.
Any unused loopback address would do. This is the one from which the balancer in `shipped-nginx-behind-a-load-balancer-takes-100-users` calls, so that case runs unchanged.

**Test.** `tcp-forwarder-before-the-shipped-nginx-lets-users-claim-addresses`. Before the fix, 200 of 200 requests were served, and 6 in its control.
