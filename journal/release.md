# Releasing 0.2.0

## The upgrade, tried on a running chain

The programs of `7de8819` ran 16 gateways, two followers and three replicas on one busy machine, with the default genesis. Four binary
streams sent 2,000 transactions a second. That version's TypeScript client sent beside them, and followed the saved and the settled log
throughout. After 30 s the nodes were upgraded to the release's code of that day (`14283a5`), and 20 s later the leader was killed. One run each:

| How the nodes were stopped | Longest gap in saving | Promises, of which before the upgrade | Broken |
| --- | --: | --: | --: |
| All at once, with SIGTERM | 11.2 s | 130,517; 63,327 | 0 |
| All at once, with SIGINT (the changelog's step) | 1.0 s | 126,829; 63,821 | 0 |
| The same, to the later `448b850` | 0.6 s | 132,306; 64,439 | 0 |
| One a second, against the changelog | 6.9 s | 185,657; 63,325 | 0 |

In each run both subscriptions gave exactly the settled log, with no rewind, and no gateway lost stake. The old client's `verify`, `lookup`,
`wait`, `fate`, `claim`, `balance` and `query` answered before and after.

What the trial and a reading of the changes put right:

- **The first draft did not name a signal.** A gateway that gets SIGTERM waits for its duties to end, and they never do when all stop
  together. Each waited out `drain_timeout_ms`, and the client's sends timed out.
- **It had the operator edit and check the settings after starting.** A leftover `direct_bytes` keeps a node from starting, so that step now comes first.
- **It said that existing chains keep their clients.** That ends with the first charge: an old client refuses the unknown item, and a
  proof of the ledger's state cannot leave it out. `formats.md` also still said that only genesis 3 has charges.
- **It said that old programs cannot read an upgraded folder.** A gateway refuses it, but a replica started on one.
- **A replica's status had no version**, so nothing showed one that had been forgotten.

## Trying it as a new user

Thirteen gateways were laid out by `cluster new`, and five witnesses were paused. The status, log, `/readyz`, `sign-off` and the live page
all named the five, and `lookup` showed a transaction as pending. What was missing:

| Did | Got | Now |
| --- | --- | --- |
| asked the TypeScript client where a transaction is | only `lookup`'s null | `stages(id)` |
| sent while the chain stood | "is unknown: outcome unknown: ..." | says it once |
| gave a list of hosts with bare CR line ends | the second host taken for a role | read as lines |

168 reformatted copies of two host lists, a configuration, a genesis and a scenario showed nothing else that was misread.

`tw_lookup` still gives null for a pending transaction. Old clients decode its result as a promise or null, so the stage is in `tw_outcome`.

## The fixture

`0.2.0.tar.xz` (961 kB) is a cluster of genesis 3 with 13 gateways, so that it has ten witnesses and a leader with seven of them is no quorum. Its clock
was set back to May 2025. A killed leader gave a takeover. Later a leader and seven witnesses saved two transactions alone, and a sign-off lost both.
One of the two users' gateways came back and claimed, which opened a charge and was paid. The other never did, so its promise and the slot's
arming votes are only in its `promises/`. The test starts it last, and the fate must turn from `claimable` to `claimed`: a file that merely
opened without an error would show nothing.

## Tests on a busy machine

The tests on real processes were run 13 times, and those of the guides and the web client 4 times, on 32 threads. Other work kept the load
average between 13 and 300. The last five rounds came after the changes below, and passed, as did 18 more runs of the victim's test.

| Failure | Cause | Change |
| --- | --- | --- |
| A gateway never started: "another process is using" its folder | `init` had run in the test's own process. A child that another thread had just forked still shared the folder's lock. | The store unlocks before it closes. |
| The victim's transaction was refused as unavailable | The test takes the quorum away, and must submit before the gateway notices. Syncs were slow, and the submission came too late or met a gateway that was behind. | It picks a slot whose witness is ready, and submits straight after the kill. |
| The same test's `sign-off` was refused | A gateway that had run for under a second did not say yet that it waits. | The test passes `--yes`. Another tests the question. |
| The lab's hog had a rate of 0 | The test asserted a speed in real time. | The rate is asserted on the same scenario in virtual time. |

A wrong guess: reaping the four killed processes was blamed for the victim's delay, but ten took only 0.04 to 0.14 s at the same load. That test
still needs the machine not to stand still for over a second at that moment.

The failure "waited in vain until the newcomer leads" had been put down to the draw (`97a7fca`). It did not come back in 24 runs, twelve at a time,
nor in any run of the whole suite.
