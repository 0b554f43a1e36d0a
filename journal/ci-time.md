# A quick and steady CI

## Time

`.ci/run` took over 25 minutes on 32 cores. Cargo runs test programs one after another, and each waits for its slowest test.

| Part | Before | Cause | Change |
| --- | --: | --- | --- |
| Clippy and the tests' build | up to 580 s for the build | They shared a target folder and its lock | A folder for clippy, and all builds start at once (`1dac5e9c`) |
| Demo, guides, web tests, audit | | One after another, though they mostly wait | Side by side from 16 cores on |
| The simulator's runs | 305 s | A test played its seeds on one thread, and an expected failure played on for minutes after it had failed | The same seeds on all cores (`c2e99401`). That one ends at its first violation. |
| The lab's runs | 175 s | One cluster at a time | One for each eight cores |
| Cluster tests, ledger tests | 113 and 108 s | One fault test each that waits that long | None, since their timing is the test |

A runner with a process for each test would overlap those last two. It was not taken: CI must run the README's command, and real clusters would share their cores with the simulator.

A fresh clone of `d9ecee88`, with the Ethereum adapter, passed in 1,333 s on 32 cores. Ten cases ran beside it for most of that time.

## Lanes

That run still had all tests wait for the slowest build, and then go in turn. Now `.ci/lane` is Cargo's runner, and sorts the test programs. The logic crates, the campaigns and the simulations read no clock, so they run beside the builds and each other.
The lab's own tests took 323 processor seconds, nearly all of the wait being for simulations of the relay, and those moved too. Each program now prints its time. The gain has not been measured on an idle machine.

On four busy cores, the tests of `.ci/quick` take 137 s. Its first build took 527 s more, and clippy 154 s.

| Option | Verdict |
| --- | --- |
| A call of Cargo for each group of packages | Each group has other features, and would build anew. Only `.ci/quick` does it, since building all tests takes over 50 processor minutes. |
| A second lane in real time, for the small programs | Built, and taken out in `94bc89e6`. On four overloaded cores they passed, and mostly waited: `api` 43 s, `archive` 32 s, `settle` 53 s. But others burn 30 to 80 processor seconds, which the clusters would feel. It is the next thing to try. |

## A test that failed now and then

A client's test stopped its gateway, and expected that nobody could prove the promise. In CI the promise was proved, and it had a fragment of three entries, where the test had saved one.
Another test's node had been given the freed port, and all tests share a genesis and make the same transactions. With 300 ephemeral ports the old test failed in 1 of 14 runs.
Since `20a9de34` each server that stops has a loopback address of its own.

## Races that load and pauses showed

We ran the suites on an overloaded machine, and with pauses of up to 600 ms.

| Test | What it took for granted | Now |
| --- | --- | --- |
| An election on slow disks | That the new leader is ready at some moment. With syncs of 1.2 s a block took about 5 s, and it is overdue at 5.3 s. The leader was ready in 1 or 2 of 45 samples. | It waits for a block of that leader (`75537b65`). |
| A piece on hung disks | That the leader outlasts the disks' return. Only it has the posting. A forced election gave the state that the failure had shown. | It posts again to another leader, as gateways do. It never uploads again (`75537b65`). |
| Four tests of operators' commands | That the ledger answers within 10 s. Two logs had late blocks and one a stalled disk. The fourth was not kept. | They wait for a block first, and at most twelve cluster tests run at once (`7d89059c`). A later stall of 10 s [failed them too](bugs/a-stalled-ledger-fails-tests-of-commands.md). |
| Witnesses that die or pause | That a slot which has just begun outlasts the signals. This is the likely cause; it was not reproduced. | They check that it did, or else take another slot (`7d89059c`, `7cc0aca9`). |
| A send to six gateways | That each offer arrives before the last is answered | It waits for the count (`7cc0aca9`). |

Tests in real time used to run beside the builds, which had a low priority. But a priority does nothing for syncs, and the Ethereum adapter's tests had the low priority too.
Since `fdaefbbb` all builds end first. To pay for that, three files of web tests run at once, which took them from 216 to 83 s.

## The lanes, measured

The first whole run with lanes shared its machine with eight other jobs, so its wall times say nothing. The processor times of the longest programs do:

| Program | Lane | Processor seconds |
| --- | --- | --: |
| The lab's simulations, with 96 runs over seeds | Virtual time | 2,839 |
| The simulator's runs | Virtual time | 2,165 |
| The lab's own tests | Virtual time | 464 |
| The lab's real runs | Real time | 225 |
| The ledger's | Real time | 138 |

The first three would take three minutes of 32 cores by themselves, which is why they run beside the builds.
