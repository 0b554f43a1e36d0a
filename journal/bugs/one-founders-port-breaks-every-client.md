# One founder's mistyped port breaks every client

**Found by** the tester `guards`, a model, with the case `one-founders-mistyped-port-breaks-every-client`.

**How it showed.** `genesis` took an API port of 80100. Then `--failover` failed, and so did a client that was given no nodes.

**Causes.** Only `join` checked a URL's port and password. And both clients gave up on the whole list for one URL that their user had not written.

**Fix.** Founding, `join`, `gateway register`, `gateway update` and `replace-key` share one check. Clients leave out a gateway's malformed URL, so chains that have one work.
The tester also saw an error show part of a query that had an `@`. It no longer does.

**Tests.** `client::urls`, `a_gateway_cannot_move_to_addresses_…`, and "one founder's malformed URL is left out". Only the case was seen to fail without the fix.
