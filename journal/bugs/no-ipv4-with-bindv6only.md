# Replicas and APIs took no IPv4 where `bindv6only` is set

**Found by** a model that tried other projects' faults on 0.5.0.

**Cause.** With `net.ipv6.bindv6only=1`, a socket on `[::]` takes IPv6 alone unless it clears that option. Only a gateway's UDP port did. A new ledger whose replicas are named by IPv4 addresses never started.

**Fix.** The ledger's socket and the API's listener clear it too.

**Test.** The case `replicas-and-apis-take-no-ipv4-where-bindv6only-is-set`. The setting needs a network namespace, so CI has no test of it.
