# A proxy on a trusted address lifts all limits in silence

**Found by** a model that put five proxies before a follower (J14; the right column of [its table](a-tcp-forwarder-lets-users-claim-addresses.md)).

**Cause.** Trust goes by the caller's address, and every program on the machine calls from 127.0.0.1. A proxy that named no client in `X-Forwarded-For` was taken for the trusted application itself.

**Fix.** A request that has a proxy's headers and names no client counts as one stranger's. That covers proxies that write only `X-Real-IP`, `Forwarded` or `Via`, or an address that cannot be read.

**Not fixed.** A TCP forwarder, or a proxy that adds no header, sends the very bytes that an application would, from the same address. The node now warns of a trusted 127.0.0.1 or ::1 at its start, and `doctor` has a note with the way out.

| Option | Verdict |
| --- | --- |
| Trust a request only if its `Host` is the node's own | A stranger writes that header, and a forwarder passes it on. |
| Refuse to trust 127.0.0.1 | Every devnet, and every local application of 0.6.0, would have to call from another address. |
| A secret for trusted applications | It is the real cure, and a new feature in the node and all clients. |

**Test.** `a_client_behind_a_trusted_proxy_has_limits_of_its_own`.
