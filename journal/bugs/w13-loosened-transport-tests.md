# W13: tests of the transport that were loosened

**Found by** a reading of the history for checks that had been narrowed, which a model did. Each test was run as it had been.

## Packets on duty

The merge `511fc9d` raised four ceilings of packets a second, and lowered those of the waits. As they were, all four fail.

| | Ceilings before: p99, packets | Today | With `cluster.machines=tunnelled` |
| --- | --- | --- | --- |
| Calm | 39, 20,000 | 30.8, 21,998 | 38.8, 19,012 |
| 20% loss | 47.5, 43,500 | 31.6, 55,209 | 43.4, 33,872 |
| Thin lines | 52, 19,500 | 39.2, 20,927 | 46.0, 18,255 |
| A takeover | 116, 20,000 | 81.2, 21,998 | 103.9, 19,012 |

The system is right. It [spends packets only where leaders have cores to spare](../carrying.md#periods), and the tests' machines have. What the merge lost was a test of crowded machines, where packets matter.
There all eight old ceilings held, and `crowded_machines_send_fewer_packets` keeps those of the first two rows.

## Light messages and datagrams

`a5e4ada` loosened these, and `d5ea1cf` one row of them. At 20% loss, of 5,000 messages 2 ms apart:

| Loss | Urgent: datagrams each, and the old ceiling | Its p99 in ms, and the old ceiling | `Fleeting` lost, against 50 |
| --- | --- | --- | --: |
| Single datagrams | **4.05**, 3.2 | 0, 2 | 11 |
| Whole sends | 1.11, 1.3 | 4, 8 | 10 |
| Runs of 4 datagrams | **10.3**, 2.0 | 17, 32 | **434** |
| Spells of 4 ms | 1.32, 2.2 | 18, 20 | **107** |

So the old test fails. It is back word for word, as `small_messages_pass_every_kind_of_loss_in_few_datagrams`, and is expected to fail. Meeting it means undoing a gain in delay, which was not tried.
It pinned a design in which copies rode with later messages. They [leave together](../standing-in.md) since, which halves an urgent message's delay,
and the protocol mends a lost `Fleeting` message with parity of its own. No promise rests on one arriving. The test that replaced it is stricter in sends and delay, and looser in the figures in bold.

That design needs the protocol to be told the true loss, and nothing checked it. `light_messages_are_lost_no_more_often_than_the_protocol_is_told` does. Two ceilings with needless room came down, from 75 to 25 and from 300 to 150.

The row for spells had ceilings of 1.3 sends and 1.5 datagrams before `d5ea1cf`. One order of draws gives 1.22 and 1.32, and another 1.73 and 1.78, so that test was wrong. Its 2.2 is the ceiling from before `a5e4ada`.

## `clocks`

As it was, with exactly two further takeovers in each run, it passes, and is restored. Seeds 2 and 3, which it does not use, take one: there the armed slot had opened before the gateway restarted.
A change in the order of draws can bring that about on its own seeds too.

## The hogs' packets

`hogs_are_served_and_delay_nobody` failed with 56,941 packets a second against a ceiling of 55,000, after [the fix for backups](e8-backups-count-as-liars.md). That change also took one random draw out of a gateway's start.

| Seed | 1, the test's | 2 | 3 | 4 | Mean |
| --- | --: | --: | --: | --: | --: |
| Before | 51,374 | 55,994 | 50,113 | 36,438 | 48,480 |
| After | 56,941 | 47,311 | 57,277 | 35,881 | 49,353 |

So the earlier code broke the ceiling too, on the next seed, and one run cannot tell a change of a tenth from chance. The test holds the mean of those four to 51,900, which is the same 7% above the earlier figure.
Each of the four must keep the old limits on the wait, on the hogs' rate and on takeovers. Why a run's packets vary so much was not traced.

### Four seeds were too few

The test failed again, with 56,881, when new chains got version 5 of the rules. Another genesis draws other leaders and witnesses from the same seed. These are seeds 1 to 16:

| Program | Genesis | Mean of 1 to 4 | Mean of all | Deviation of one run | Mean p99, ms |
| --- | --: | --: | --: | --: | --: |
| `4dcba72` | 4 | 50,239 | 52,324 | 8,600 | 43.4 |
| `b6624104`, with three simulated syncs | 4 | 50,966 | 49,485 | 6,300 | 46.3 |
| The same | 5 | 56,881 | 48,254 | 9,900 | 46.4 |

So the packets had not risen. The mean of four has a deviation of 4,300, and the ceiling was less than half of that above the true mean: any change of the draws had one chance in three to fail it.

The figure is that of the busiest node on duty while the second hog sends. Counts for each node show two causes of its spread. If the hog's gateway happens to be a witness, it is the busiest, with 90,000 to 120,000 datagrams
where others have at most 80,000. And a leader has anything from 50,000 to 107,000, which was not traced.

| Option | Verdict |
| --- | --- |
| Name genesis 4, which gives the old draws | It passes at `b6624104`. But seed 1 alone went from 44,807 to 53,332 by `13eea1ba`, so it stays a matter of luck, on rules that new chains do not get. |
| Hold the mean over the nodes on duty | It varies half as much, but hides a rise on one node. |
| **The same figure and ceiling, for the mean of seeds 1 to 16** | 49,191 at the first run. It takes four times as long. |

With a true mean of 50,000, a rise of a tenth now fails nine times in ten, where it failed three times in four. Chance alone still fails one change of the draws in five, so compare both programs on more seeds before believing a miss of under 5%.

`crowded_machines_send_fewer_packets` has the same weakness. On seeds 1 to 6, `4dcba72` sends 18,899 to 21,238 packets a second and `13eea1ba` 18,061 to 19,943, against a ceiling of 20,000 for seed 1. It passes, and is unchanged.
