# Followers that nobody can call

**Found by** an independent test, which models ran: 24 followers behind NATs, and 8 places at the gateways in each stripe.

**Cause.** Every follower claimed that it could relay its stripe. One behind a NAT kept a high place on that claim, was named to every searcher, and never got a child.
A callable follower had the same rank, so it could not displace it. Those left over fetched, were ready, and logged nothing.

## Who should find out

None of the losers was built.

| Option | Against it |
| --- | --- |
| The parent calls back from another port | A handshake for each applicant, on a gateway. A NAT that filters by address alone lets it in. |
| The parent demotes a child that it has often named in vain | Searchers take one of four names, so sound children would be demoted by chance |
| **The follower notes whether anyone has called it** | chosen: peer samples already make followers call each other, so it costs no message |

A call through a hole that the follower had opened proves nothing. So it counts only if neither side remembers traffic with the other in the last 5 minutes; the caller says so by a flag in its hello,
which covers the follower's restart. If both have forgotten within a NAT's two minutes, the follower wrongly keeps its claim, as all did before.

A new follower claims a relay's place for 10 s without proof, so a start of many callable followers goes as it did.

## Result

`testing/cases/network/followers-behind-nat-fill-the-relays-places --open=2`, in which every second follower can be called. Two runs each, in turn, on a machine with a load average near 30, so the lags are rough.

| | Followers with under four parents | Lag p99, ms |
| --- | --: | --: |
| `4dcba72` | 1, 2 | 248, 307 |
| `90527b23` | 0, 0 | 129, 126 |

**With nobody callable this gains nothing**: 40 places cannot give 24 followers four each, and the lag's p50 was 353 ms. The case then passes only because they say so.

## Saying so

A follower with no parent for 10 s answers 503, so that a load balancer prefers others; its subscribers are still told that it is ready, since it does serve. With one to three it only warns.
Time is counted in steps of at most half a second, so a node that was paused does not blame the network.

## Left

A callable follower adds 8 places and each follower takes 4 or 5, so about half must be callable. Hole punching, with the referring parent telling both sides to dial, would lift that for most
home NATs. A follower that lies about being callable is not caught.
