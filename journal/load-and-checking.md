# Load and checking

The lab shares a machine with up to 520 nodes, and has to measure waits of a few milliseconds without being the cause
of them. Unless said otherwise, figures are from a 32-core virtual machine that was also busy with other work (load
average 60 to 90), so they are upper bounds.

## Signing ahead

Drawing and signing a transaction costs 13 to 14 µs of CPU, key derivation included. At 600,000 a second that is 8 cores,
so all traffic is signed first. The price is memory, and a start that has to be guessed: an expiry is at most 30 slots
ahead. Starting early would have every transaction refused and starting late costs only margin, so the lab signs for the
earliest start, and signs again if the cluster is over 30 s slower. The second signing was added for `followers`, where
519 nodes took 38 s to be ready.

## Sending on time

Each thread owns the connections of some gateways and sleeps in `ppoll` until the next transaction is due or an answer
arrives. A profile at 40,000 tx/s put 87% of its CPU in system calls, half waking up and half writing. Its cost
therefore follows the number of wake-ups and not the rate, and transactions due within one round share a write.

Lateness is taken after the write, for the oldest transaction of each round. Against gateways that only answer:

| rate | threads | round | priority | p50 ms | p99 | p99.9 |
| --- | --- | --- | --- | --- | --- | --- |
| 40,000 | 2 | 60 µs | nice -15 | 0.065 | 0.58 | 3.6 |
| 40,000 | 2 | 60 µs | real-time | 0.069 | 0.15 | 0.23 |
| 600,000 | 4 | 150 µs | nice -15 | 0.20 | 0.80 | 3.9 |
| 600,000 | 4 | 150 µs | real-time | 0.20 | 0.28 | 0.38 |

A low nice value was the first guess (7cb4c48), and left the tail to the scheduler. With real-time priority the
generator and those mock gateways together took 1.9 cores at 600,000. The round at high rates was then cut to 100 µs.

Restarting a node was a hidden stall. Making a child die with the lab needs code between `fork` and `exec`, and a
test program with 2.5 GB in memory took 80 to 88 ms to `fork`, against 0.5 to 0.7 ms for `posix_spawn`. So the lab
spawns a fresh copy of itself, which sets the parent-death signal and becomes the node.

## Retrying without causing the collapse

The first client (bbfc742) sent any transaction again after 1 s, and dropped a connection with 64 MB unsent onto the
next gateway. On gateways short of CPU, at 400,000 tx/s, all 5.6 million measured transactions were retried, the dropped
connections cascaded, and the generator fell 5 s behind. Part of that collapse was the lab's own.

Now a client tells a slow gateway from a failed one. It retries only if the connection broke, the gateway is silent, or
it has answered later transactions and not this one. In a similar run at 200,000 tx/s, 16% were retried. The gateways
still collapsed, with a mean of 5 s in their queues, and that finding was now theirs.

A failed gateway gets a copy of some transaction four times a second, and its senders return when one is saved. Returning
after a fixed time would make a batch of them wait out the silence again on every round.

## Follower lag

Subscribing to 500 followers would wake each for every fragment, about as much work as the relay that is being
measured. The lab asks 500 times a second in all, at random moments, how much a follower holds. For a steady stream, the
age of the first missing entry has the same distribution as the entries' lags: a constant delay gives that delay in both,
and a stall of length L gives 0 to L evenly in both. It gives 20,000 samples in 40 s, enough for a p99 and not for a
maximum.

500 followers did not fit on the busy machine. In a run with 30, each took 0.065 of a core at 2,000 tx/s and 20% loss, so
500 need about 32 cores before the gateways get any. At equal priority the gateways were starved into takeovers before
the traffic began. The lab now lowers the priority of followers that outnumber the cores. In the one run with that, the
followers were starved instead and never all became ready, so it moves the shortage and does not cure it.

## One design for one machine and for a thousand

Records are too large to collect, and hosts have no channel for orders. So everything that hosts must agree on is
derived from the seed and one start time: keys, genesis, arrivals, targets. Each host checks its own record against the
ledger, and gives out only what can be added up: histograms, a bit for each millisecond in which someone waited or was
answered, and times of proofs. `run` is that code with one host, so the many-host path is tested by every run.

One input is not derived: which slot is running. Hosts ask their own nodes 60 ms before a fault. At a takeover in those
very milliseconds two hosts could pick different leaders, so each reports only the nodes that it really hit.

## What the checker believes

- A lost saved promise is excused only by a settled header of the same position. A rival lower in the slot is not
  enough: the takeover rule promises a chain that reaches the position.
- Equivocations come from the signed headers that leave each node, honest or not, and are verified. The liar's own
  account is used only to tell whether a lie that signs nothing was ever told.
- A claim counts as paid when the sender's proved balance holds it, and not when the ledger's record says so.
- `stalled` needs both a reason in the faults and a chain that has in fact stopped. It first ignored faults with an end,
  and would have blamed the system for a quorum of wiped disks, which the design says it waits for.

Not covered: when every ledger replica is down for good, there is no log to hold the record against, and the report says
so. Wiped or rolled-back nodes are compared with the ledger in full only if they are the most-hit of their role.
