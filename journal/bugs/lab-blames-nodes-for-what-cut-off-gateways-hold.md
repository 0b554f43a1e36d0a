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

**Cause.** The time for a proof ran from when the second branch was sent, whoever could get it. In seed 2 the proofs came after the cut's end, and 7,971 to 7,996 ms after the lie.
So the lie came after the cut had begun, when the liar was already behind it. The followers' check blamed them for what only cut-off gateways held.

**Fix.** For a lie behind a partition, the time runs from the partition's end, unless the liar was on both sides. Seed 2 then has its slowest proof after 50 ms.
The followers' check already [waits for the chain to save again](followers-blamed-after-a-power-cut.md), and seeds 5, 6 and 8 no longer fail it.

**Test.** `an_equivocator_must_be_proved_in_time_…` has both sides of the new limit.

## A wait for a slot that can run

When 25 of 64 gateways die with seed 5, no slot from 4 to 24 can run. The chain waits for 11.3 s, as the promises say, and the lab reported `saving_not_resumed`.
It now works out the first slot whose leader and witnesses have outlived the faults, and counts its 10 s from when that is within 32 s. The same run then has no violation. Faults that end excuse nothing more than before.

**Tests.** `a_chain_may_wait_until_a_slot_that_can_run_is_within_32_s` and `saving_is_owed_once_a_slot_can_run`.
