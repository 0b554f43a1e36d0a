# What the fixes since 0.4.0 cost, and what their readers said

## `lan`

`8f72f07f` and `1b70a252` ran in turn on an otherwise idle 32-thread AMD EPYC:

```sh
target/release/tidewater-lab run scenarios/lan.toml --set duration=10 --set genesis.block_ms=2000 --seed 11501 --out /tmp/lan
```

| | 0.4.0 | With the fixes |
| --- | --- | --- |
| p50, ms | 7.5, 5.8, 6.0 | 8.0, 5.9, 5.9 |
| p99, ms | 49.5, 40.4, 25.0 | 36.9, 22.6, 30.3 |
| Processor seconds | 248, 235, 230 | 253, 235, 235 |

All was saved and settled in each run, with no violation. The first pair waited 7 s for its host. No difference lies outside the spread.
Three fixes touch the saving path, and were timed only together: the leader's write of each fragment, the check for a late log, and the backlog's room on disk.

`8f72f07f` and `0e14a168` then ran in the same way:

| | 0.4.0 | With the fixes |
| --- | --- | --- |
| p50, ms | 6.05, 6.42, 6.37 | 6.11, 6.38, 6.17 |
| p99, ms | 25.3, 35.3, 37.1 | 31.7, 24.0, 34.7 |
| Processor seconds for a million transactions | 275, 280, 264 | 286, 291, 282 |

There was no violation. The processor time is 4% higher, and outside the spread. Three more fixes touch the path, again timed only together: a thread that writes each promise's record (`c499b6ac`),
a copy of each batch (`42358065`), and an index of what waits (`93fbf992`).

`f6f5b575` adds padded checkpoints (`08da2040`), one more lock on a stream (`c73f4cb2`) and forwarding after an orphan (`d9ecaa24`):

| | 0.4.0 | With the fixes |
| --- | --- | --- |
| p50, ms | 5.93, 6.24, 5.87 | 6.33, 6.64, 6.21 |
| p99, ms | 31.6, 28.9, 24.3 | 21.4, 36.9, **59.9** |
| Processor seconds for a million transactions | 266, 276, 279 | 294, 300, 286 |

Again there was no violation. The median is 0.4 ms longer in each pair, and the processor time 7% higher. One p99 misses the aim of 50 ms. It was not traced.

## Changed tests

Six testers and a reader, all models, each read changes that they had not written. They found these less strict. The other changes that they read were as strict or stricter.
The table is as it stood then. [A later reading](loosened-checks.md) took up each row that was left, but for the flood's.

| Change | Since then |
| --- | --- |
| `Plan::of` gave recorded seeds version 6 | Those seeds have version 5 again. |
| The simulator counted orders that gateways had raised | That went with the raising. |
| Simulated operators give up missing entries unasked | A check that this was needed was added. Nobody else has read it. |
| `a_wait_for_a_core_is_not_taken_for_a_queue` passed without its guard | It fails without it again. Nobody else has read that. |
| `benches_outlast_a_restart`, a new test, had its limit raised from 2 s to 3 s after it took 2.1 s | **Still so** |
| The check that a lost transaction is ordered again excuses any equivocator's slot from one of its rules | **Still so** |
| [The flood's gap](bugs/flood-pauses-saving.md) is held to 400 ms, and its 300 is expected to fail | **Still so** |
| `doctor`'s test lost "calls arrive", with that check | **Still so** |
| No test has the refusal of an early Ethereum nonce before version 6 | **Still so** |
| `vectors/charges.json` has no `claimed` verdict in a slashing's late window | **Still so** |

## Wide quorums, the shared margin and the order of successors

`lan` for 10 s with seed 11501, in turn on 32 cores. No run had a violation. The second commit's medians lie within the first's ranges.

| Commit | p50, ms | p99, ms | Processor seconds a million |
| --- | --- | --- | --- |
| `0b0cc8f2` | 5.68, 7.28, 5.98 | 16.0, 37.0, 24.4 | 283, 291, 287 |
| `3cb09499` | 6.42, 6.19, 6.32 | 34.8, 18.4, 20.9 | 286, 290, 294 |
