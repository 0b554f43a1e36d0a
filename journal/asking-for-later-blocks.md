# Asking for later blocks before a stopped ledger starts

Every replica that had a block can be restored from an older backup. Nothing on their disks shows that, so only others can stop them from
[signing its height again](bugs/restored-replicas-fork-before-anyone-shows-a-block.md). [The manual](../docs/internals/base-ledger.md#later-blocks) has the rule.
The time limits below now hold only for folders that [show no sign of a restore](noticing-a-restored-replica.md).

## Options

All that lost were only argued.

| Question | Chosen | Lost |
| --- | --- | --- |
| How to ask a gateway | A random question beside the answer to its clock report, which comes each second anyway | Calling its API: gateways choose those URLs, and many are private. Polling by gateways: twice the idle calls. |
| What ends the wait | Signed answers, tied to the question | A fixed pause slows every start. Unsigned answers let one liar speak for all. |
| How long the silent get | 3 s once a quorum had followed the ledger to the replicas' last block, otherwise 20 s | Any quorum with blocks, as in `a1b08578`: [emptied gateways made one](bugs/emptied-gateways-cut-the-wait-for-later-blocks.md). 20 s always: one of 64 is always down, and saving may need the ledger within 10 s. For ever: the ledger must start with no gateway. |
| Who may skip it | A starter for whom a running ledger commits an entry, or that a replica in every quorum vouches for | Trusting "I lead": a deposed or paused leader says that too. |
| How old an answer may be | Younger than every other replica's process | Once for each start: a starter that was cut off could go on by answers from before the last blocks, and then vouch for the rest. |
| An archive's mark | It stops only a start with no leader, and is not stored | Storing it: one restart with another ledger's archive would stop that replica for good. |
| Evidence that comes after the start | It is stored, and stops the next start | Stopping a running ledger: the first height is signed at once anyway, and after an agreed fork any holder of an old block could stop it. |
| A first start | The same rule, but no longer than the chain is old, and at least 3 s | No check, as before: `init` on emptied replicas founded a second ledger beside running gateways. |

## Cost

Seconds until the replicas were ready, with three replicas and eight gateways as processes on a busy machine, in one run each.

| Start | 0.6.0 | `a1b08578` |
| --- | --: | --: |
| The first, of all nodes | 2.2 | 0.5 |
| One replica beside two that run (three tries) | 0.2 to 1.8 | 0.2 to 1.9 |
| All nodes after a kill | 2.1 | 3.0 |
| The same with one gateway down | 2.0 | 5.1 |
| The same with every gateway down | 2.0 | 21.9 |

The first row differs by the chance of an election. With the stricter quorum (`d0dbb42e`), on a busier machine, the rows were 3.3, 0.6 to 2.6, 3.3, 7.0 and 22.1. Each gateway and follower also replaces one small file for each block, in the background. A replica that restarts beside a leader has it commit one empty entry.

## The model

`crates/ledger/src/raft/model/gateways.rs` adds blocks and eight gateways to [the model of rejoining](when-a-replica-may-go-on.md#the-model). Any number of replicas may forget anything. Each block
reaches three gateways, and the 20 s never run out. The inquiry is the product's code. Archives and followers are left out.

| Rule | Result |
| --- | --- |
| The product's | No height is signed twice in 60,000 runs, which served 310,399 blocks and refused 36,578 starts. CI makes 1,000. |
| Go on without waiting for answers, as 0.6.0 did | Signs a height twice at seed 380 |
| Ignore what gateways show | At seed 8 |
| Ignore the other replicas' files of blocks | At seed 18,168 |
| Compare only heights, as `a1b08578` did | At seed 46,228 |

The model first had no files of blocks, and forked at seed 18,168. A false word of an operator was blamed for that, wrongly. All replicas had gone back a few terms and lost no block. One later got its newer folder back, whose log had a higher term
and fewer blocks. The product's older check of the others' files refuses that log, so the model got that check too. Its operators give only true words.

Seed 46,228 was a hole in the product. A backup had the signatures of a block that was never committed. The ledger went back further, served another block of that height, and was then restored from that backup.
A start now compares the shown block with its log's last. It compares no earlier one, since after an agreed fork any holder of an old block could then stop every start.

The model cannot show why answers must be younger than the other processes: its restarted replica never counts itself as bound, where a real one reads that from its snapshot.
