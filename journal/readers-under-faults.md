# Shared pages and the readers' pace, under faults

A model that wrote neither tried both on real processes: eight gateways, three replicas and a follower, on a busy machine.

## Shared pages

Three runs of 45 to 100 s mixed transactions of 10 bytes to 100 kB. Every 6 s a node that was being read was killed, paused or had its files damaged, or the leader was killed. The follower pruned its log in the longest run.
Two readers asked for random indexes at random levels. Twelve subscribers, half of them slow, resumed at random places. The Rust client followed the log and the feed, and in two runs so did the TypeScript one and both of 0.5.0, on a chain of version 6.

All 62,836 fragments that the pollers and subscribers got were those of the settled log, at no lower a level than asked. The clients agreed with an undisturbed node.

- None of these runs had a rewind. We made kept pages outlive rewinds, and no test of reading failed. `pages_that_others_have_read_stay_true_…` now does.
- With payloads of one byte, reading 150,000 entries in every way raised a gateway from 31 to 110 MiB, and one of 0.5.0 to 61. That is 49 MiB more, where 32 were meant. `1e9a461d` then counted the entries' ids, and we did not measure again.

## The pace

One reader at each of two sound replicas asks without pause. The third is paused for 150 ms in every 250, and then killed. The figures are MB/s for each reader, over 5 s.

| | Calm | It stutters | It has been dead for 5 to 25 s |
| --- | --: | --: | --: |
| 0.5.0 | 81 to 115 | 68 to 104 | 90 to 111 |
| `55b38be7` | 69 to 89 | 2.5 to 91 | **1.0 to 1.2** |
| `2d4f2f9e` | 44 to 60 | 46 to 85 | 44 to 63 |

The dead replica's last round trip was long, and went on being read as a queue. `2d4f2f9e` fixed that. The machine's load differed between the rows, so compare within a row.
With the fix, a new follower had 60 MB of history in 3 s, beside one replica that was dead and one that had restarted. Far replicas and a gateway that catches up from the ledger were not tried.
