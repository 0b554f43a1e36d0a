# The lab reports violations when most gateways are cut off just after a lie

**Found by** a model that tried the fix of [the late proof](late-proof-while-most-gateways-are-away.md).

**How it shows.** A leader equivocates, and 30 ms later it and nine more of the 16 gateways are isolated for 8 s.

```sh
tidewater-lab simulate scenarios/late-proof.toml --seed 2 --set cluster.gateways=16 --set cluster.followers=4 \
  --set duration_s=16 --set 'traffic.rate=[[0,100]]' --set "fault=[
    { at_s = 2, offset_ms = 1000, target = 'leader', action = 'equivocate', for_s = 2 },
    { at_s = 2, offset_ms = 1030, target = 'gateways', count = 10, action = 'isolate', for_s = 8 }]"
```

| Of seeds 1 to 8 | 0.5.0 | A build of about `2d4f2f9e` |
| --- | --- | --- |
| `proof_late`: the connected nodes get the proof as the cut ends | 2, 4 | 2 |
| `follower_falling_behind`, by under 0.05 MB, up to 0.7 s after the cut ends | no such check | 5, 6, 8 |

In the other runs every proof took at most 150 ms. The liar was slashed in each run with a violation.

**Likely cause,** not traced. Both checks seem to ask for what only isolated gateways hold.

- The time for a proof runs from when the second branch was sent, whoever got it. Promise 3 says that both must reach honest nodes, and does not say that those must be connected.
- A follower's lag counts entries that were saved just before the cut. Its check excuses a fault of the follower, and throttled gateways, but no isolated ones.

**Open,** with no test. First trace who held each branch in seed 2: if the connected nodes had both, the proof was really late.

The followers' check now [waits for the chain to save again](followers-blamed-after-a-power-cut.md). These seeds were not run again.
