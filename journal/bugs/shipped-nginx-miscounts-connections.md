# The shipped nginx counted dead streams, and gave an IPv6 client any number

**Found by** the tester "ledger" of 0.6.0's bug round, a model.

**How it showed.** After a NAT forgot 100 streams, its address got 429 for an hour. And one /64 held 400 streams, where a node allows 100.

**Causes.** nginx probed no silent connection, and counted by whole address.

**Fix.** TCP keepalive after 30 s, as the node has, and a key of the IPv4 address or the /64. The keepalive is in a server block of its own: nginx takes a port's
socket options only once, and two older cases match the first block's `listen` lines by their text.

**Options that lost.** A shorter `proxy_read_timeout`: streams may idle, and have no heartbeat.

**Tests.** `check_counted_connections` in `scripts/test-deploy`, and the cases `vanished-streams-lock-…` and `one-ipv6-client-takes-…`.
