# A crowd of readers held up settlement

**Found by** a model, in a run of 2,000 followers on 251 machines. Followers that had fallen behind read 4.3 GB from the replicas, settlement's p99 rose from 13.7 to 19.1 s, and replicas said that they were in touch with no leader.

## How it showed

`testing/cases/ledger/crowd-of-readers-holds-up-settlement` gives three replicas lines of 100 Mbit/s, a quarter of which the leader needs, and blocks of 2 s. 150 readers at each ask for old pages for 40 s. These are single runs on a busy machine.

| | Settlement, median / longest | Readers, of 37.5 MB/s | Elections |
| --- | --- | --: | --: |
| 0.5.0 | 28.8 / 35.3 s | 31.1 | 0 |
| `55b38be7` | 1.9 / 3.7 s | 11.5 | 0 |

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

Only the last was built. The rate halves while any trip is 20 ms longer than one and a half times its shortest. It grows only while readers use it up, and the setting is now its ceiling.

## Cost and limits

- Readers get less than the line has left: 11.5 MB/s of about 33 above. The round trips are smoothed, so the rate is cut more than once for one queue.
- A replica's first readers start at 4 MiB/s, which takes over a second to reach the ceiling.
- A queue on another replica's line slows this one's readers too. Taking the shortest trip instead would let one dead replica's stale figure hide every queue.
- A line that drops without queueing gives no sign, and neither does a ledger of one replica. There only the setting holds.
- Gateways' reads are not paced, nor are small answers. `simulate` still charges the fixed rate.

## Tests

The case failed on 0.5.0 and passes. `readers_get_most_of_what_the_replicas_own_work_leaves_and_keep_the_queue_short` holds the rule to a model of a line, in virtual time.
