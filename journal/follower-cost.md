# Five hundred followers on one machine

## The problem

`followers` failed: lag p99 12.8 s, a proof after 4.4 s. The guess was a fetch storm. That was half of it. The other half
was that 500 followers at 0.04 core each do not fit on 16 cores at all, whatever they fetch.

All runs here are on one 16-core, 32-thread AMD EPYC VM that other work shared, one run each, at 2,000 transactions a
second and 20% loss. CPU includes the lab's emulation of the network.

## Where the time went

A follower's threads were scheduled 540 times a second. The profile was flat: no function of ours had over 2%, since with
hundreds of processes every wake-up starts with cold caches. The cost follows the number of messages and of fragments,
hardly that of bytes.

| Each second, at a follower (mostly by arithmetic) | Before | After | How |
| --- | --: | --: | --- |
| Bundles | about 20 | about 10 | The leader hurried for the last 450 ms of each slot, now 120. It publishes every 125 ms, not 100 |
| Shards of each | 5 | 3 | Bundles up to 96 KiB are cut in two, plus parity |
| Acknowledgements | up to one a shard | none | The other stripes make up for a lost shard |
| Answers to lease renewals | 5 | 0 | Only a change is answered |
| Header comparisons | 10 | 2.5 | The relay shows a follower the saved branch anyway |
| Fragments to verify | 330 | about 150 | While under 4 KiB is ready, the leader cuts less often. That adds 2 ms to the median wait |
| Timer wake-ups | over 30 | about 0 | Reviews ride on shards, and a receding deadline moves the timer |

## The runs

The middle four are shortened to 14 or 22 s, which makes the restart of 100 followers a larger share of the samples.

| Code | Cores each | Lag p50 / p99, ms | Proof, ms |
| --- | --: | --- | --: |
| 2cf0cb0, the whole scenario | 0.04 | p99 12,800 | 4,400 |
| 370f508: no acknowledgements, lanes, calmer fetching | 0.045, saturated | 2,933 / 6,717 | 2,179 |
| 94c005a: three shards, fewer fragments, relay waits that follow the load | 0.026 | 103 / 733 | 369 |
| b8357fb: peers decline | 0.022 | 92 / 668 | 110 |
| b8357fb, while a soak test took 7 of the cores | 0.028, saturated | 5,030 / 7,881 | 3,181 |
| a35e642, the whole scenario | 0.022 | 90 / 319 | 122 |

[The latest run](../docs/performance.md) had a p99 of 514, so the target of 250 is still missed. The tail is the restarted followers.

So the cost halved, where severalfold was the aim, and a machine that is short of cores still breaks `proof_late`. A proof
has its own thread, but there that thread waits among 1,500 runnable ones. The gateways went on saving (p99 223 ms).

## The storm

Four loops fed it, found by reading and by tracing one follower's requests.

- Every answer prompted a new request, so each retry started a chain of its own that never ended.
- A late copy of an answer moved the point to resume from backwards, and the node fetched again what it held.
- When all parents were slow, a follower asked for shards after 40 ms and changed parents after 100, which costs handshakes.
- A follower that trailed the settled tip by 0.3 s read the same entries from the ledger as well.

[The rules now](../docs/relay.md#fetching) have one request under way, and waits that grow with each late or needless answer.

## Wrong turns

- **Asking at once on a restart** made things worse (lag p99 541 to 2,171 ms). The likely cause: a 2 MiB page took longer
  than the 80 ms retry, so it was asked for several times. A follower that is far behind now waits 0.7 s, which is bearable
  only because a peer that cannot help says so.
- **Caution outlived its use.** A slow page raised the waits, and after a refusal the follower sat them out, 0.3 to 0.8 s
  at a time, waiting for a relay that could not fill its gap. Such pauses were in five of seven traces.
- **Three shards on three paths** failed the test in which 25 of 64 gateways die: 1.5% of bundles were missed, since all
  three spreaders of a group were dead. Among gateways they now take five paths. That costs the leader 12 times a thin
  stream, in place of 9.7.
- **Patience measured by the fourth shard** let two slow parents pass for a slow network. With 220 KB bundles and a fifth of
  2,000 followers slow, the simulated p99 was 301 ms. The second shard sets it now, and the p99 is 129.

## Not built

- **Verifying only a bundle's last header.** The hashes would vouch for the rest, and signatures were a fifth of the profile.
  But a lying leader could then have every follower store, and serve, headers whose signatures fail.
- **Whole bundles on two stripes** would save one more message of three. By arithmetic the gain is under 1 ms a second, for
  a third more bytes and no way to ask for what is missing.
