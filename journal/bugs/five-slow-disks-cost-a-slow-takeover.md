# Five slow disks cost a slow takeover

**Not seen again.** At `97d5cb50` the three seeds have no takeover, gaps of 196, 192 and 196 ms, and a p99 of 421, 427 and 423 ms, as 0.5.0 had. We did not trace which change cured it.

**Found by** the audit, with five witnesses whose syncs took 200 ms: users waited up to 1.9 s on crowded cores. `tidewater-lab simulate` shows it with this scenario:

```toml
duration_s = 6
warmup_s = 3
cluster = { gateways = 18, zones = 2 }
network = { zone_rtt_ms = [[0, 24], [24, 0]], jitter_ms = 2, loss_percent = 3 }
traffic = { rate = [[0, 1000]], accounts = 20000 }
fault = [{ at_s = 0, offset_ms = 100, target = "witnesses", count = 5, action = "slow-disk", for_s = 2 }]
```

| Longest gap / p99, in ms | Seed 1 | Seed 2 | Seed 3 |
| --- | --: | --: | --: |
| 0.5.0, with no takeover | 188 / 429 | 191 / 427 | 186 / 433 |
| When it was found, with one or two | 592 / 891 | 186 / 372 | 595 / 911 |

**Cause,** argued and not traced. A leader now falls silent as soon as too few witnesses are prompt. With four late ones, the other six can seal at once. With five, the takeover waits for a slow disk too, and more than once.

**What to try.** Fall silent early only while enough prompt witnesses are left to seal.
