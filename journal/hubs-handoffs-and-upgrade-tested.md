# Hubs, handoffs, followers and the upgrade, tested

A model that wrote none of the code ran real programs under faults, and checked the clients' records against [the promises](../docs/promises.md). [The audit's table](../testing/audit/README.md#the-promises) lists each promise and its check.

**No run lost a saved promise, gave a wrong answer, broke a connection's order or slashed an honest gateway.** The programs were the release build of `9423d5a3`, and of 0.5.0. Later changes were **not** run.
All nodes shared four cores of a busy machine, so loads were 100 to 1,500 a second, and the waits say little. Two runs that adopt rules used a later debug build of the lab.

| Tool | Scenario, seed | Transactions | Result |
| --- | --- | --: | --- |
| lab | `hubs`, 81002 | 66,086 | Held. The cores were full, and a third was refused. |
| lab | `hubs` with 18 gateways, 81015 and 81016 | 61,506 | Held. Both overloaded, with 10 to 14% refused; see below. |
| lab | 18 gateways whose witnesses die, pause, go mute, stutter and lose power, 81013 | 35,061 | Held, and all were saved |
| audit | The same faults, 81006. Little may have been pooled. | 32,059 | Held; money unchecked |
| audit | `one-way-cuts`, 81007 | 32,261 | Held; money unchecked. A mute gateway ended its users' waits within 0.4 s, and then refused at once. |
| audit | `followers-all-behind`, 81009 | 19,847 | Held |
| audit | `deep-trees`, 81011, beside a compiler | 6,298 | **Failed** three limits on followers' time |
| audit | The same seed, without the compiler | 27,570 | Held |
| audit | `upgraded-chain`, 81003; `upgraded-halfway`, 81005 | 28,980 | Held |
| audit | `old-chain-liars`, 81004; `liars-across-new-rules`, 81010 | 17,035 | Held. In the second, version 7 was ordered; we did not confirm that it began. |
| recorder | `upgrade` from 0.5.0 and on to version 7, 81008 | 44,529 | Held |
| lab | `upgrade` from 0.5.0, 81001, twice | 450,762 | **Failed** both times; see below. All were saved and settled, with no takeover. |
| lab | `crashes` with 12 gateways, 81018 | 43,796 | Held, but starved from the start: under half were saved. So small a set also lost its quorum, and waited 25 s. |
| lab | `liars` with 16 gateways, 81017 | 27,853 | As starved. Promises held, and three liars were slashed. **Failed** since two lies found no occasion. |
| case | `replicas-restart-in-turn-as-soon-as-each-is-ready`, 1 | 27,132 | Held through 28 restarts |

## Bugs

- [A gateway with a stated line declines for good](bugs/a-stated-line-declines-for-good.md).
- [Five slow disks cost a slow takeover](bugs/five-slow-disks-cost-a-slow-takeover.md).
- [The lab could not adopt new rules](bugs/the-lab-cannot-adopt-on-version-6.md), which failed the first `upgrade`.
- [The audit could not read the state of a chain with fees](bugs/the-audit-never-reads-the-state-of-a-chain-with-fees.md), which left money unchecked in two runs.

## What starvation may explain

The lab runs followers at niceness 15 once they outnumber the cores. Beside other work they then took up to 9 s to print their first line. In both `upgrade` runs some fell behind. In the second, one got SIGTERM before it had begun, which the lab
counts as a death. Version 7 did begin in that run, and all followers drew level. Its longest gap was 285 ms, against the script's limit of 150.

`hubs` with seed 81015 and lines stated as 150 Mbit/s kept up until three gateways were throttled, and then saved half of its load to the end. Leader after leader declined for good, and the machine stuttered. `simulate` saves all with the same settings.
We did not separate those two causes.

## Not run

`scripts/test-upgrade`, `liars` and `crashes` at their own sizes and rates. They need more cores.
