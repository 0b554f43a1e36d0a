# A crowd of readers held up settlement

**Found by** a model, in a run of 2,000 followers on 251 machines. Followers that had fallen behind read 4.3 GB from the replicas, settlement's p99 rose from 13.7 to 19.1 s, and replicas said that they were in touch with no leader.

## How it showed

`testing/cases/ledger/crowd-of-readers-holds-up-settlement` gives three replicas lines of 100 Mbit/s, a quarter of which the leader needs, and blocks of 2 s. 150 readers at each ask for old pages for 40 s. These are single runs on a busy machine.

| | Settlement, median / longest | Readers, of 37.5 MB/s | Elections |
| --- | --- | --: | --: |
| 0.5.0 | 28.8 / 35.3 s | 31.1 | 0 |
| `55b38be7` | 1.9 / 3.7 s | 11.5 | 0 |
| `2d4f2f9e`, with the second rule below | 2.4 / 3.9 s | 11.4 | 0 |
| 0.5.0, at 20% loss | 7.3 / 13.3 s | 26.7 | 0 |
| `2d4f2f9e`, at 20% loss | 2.9 / 4.1 s | 11.6 | 0 |

The case has never shown a lost leader. Four more runs, made two at a time, overloaded the machine and gave no result. Two of them had 400 readers at each replica.

## Cause

Readers shared a fixed pace of 128 MiB/s, which holds nobody back on a line of a gigabit or less. A page also gave up its turn before it was sent, so about 100 could be on their way.
Each has its own connection and controller, and a batch's copy is one more among them. It got about that share of the line.

## Options

| Option | Why, or why not |
| --- | --- |
| A lower default | No number is right for both 100 Mbit/s and 10 Gbit/s |
| A port for Raft alone | It spares the socket and not the line, and every operator's firewall must change |
| Only a few pages on their way at once | Far or slow readers would hold those places, and a replica would serve a few MB/s on any line |
| No page while a batch is copied | At the peak, on lossy links, one always is |
| **The rate follows the round trips to the other replicas** | Chosen. It needs no knowledge of the line, and a full processor lengthens those trips too. |

Only the last was built. The rate halves while one trip is 20 ms longer than one and a half times its shortest, and all who answer are delayed too. It grows only while readers use it up, and the setting is now its ceiling.

**The first rule was wrong.** It cut the rate when any one trip was long. A model that tested it stuttered one replica and then killed it. Its last, long trip stood for a minute, and the readers of the two sound ones got 1 MB/s where 0.5.0 gave 75 to 110.
A replica now counts only while it answers, and a queue only if all of those meet it.

## Cost and limits

- Readers get less than the line has left: 11.5 MB/s of about 33 above. The round trips are smoothed, so the rate is cut more than once for one queue.
- A replica's first readers start at 4 MiB/s, which takes over a second to reach the ceiling.
- A line that drops without queueing gives no sign, and neither does a ledger of one replica. There only the setting holds.
- Gateways' reads are not paced, nor are small answers. `simulate` still charges the fixed rate.

## Tests

The case failed on 0.5.0 and passes. `readers_get_most_of_what_the_replicas_own_work_leaves_and_keep_the_queue_short` holds the rule to a model of a line, in virtual time. `a_slow_or_dead_replica_neither_slows_the_readers_nor_hides_a_queue` covers the second rule.
