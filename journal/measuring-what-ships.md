# What kept the lab from measuring what ships?

The [runs on 64 machines](shapes.md) showed five gaps in the lab itself. The saving path is to be rewritten and judged by the lab, so these came first.

## Stages from plain nodes

Only wrapped nodes left the marks that split a wait into stages. So `lan`, and every run whose delay came from a real network, said `untraced`: the runs that count most
explained least. [The profile](profile.md) needed a patch of its own for that.

| Option | Why not |
| --- | --- |
| Always wrap the nodes | The figures would no longer be those of the program that ships. |
| Histograms in `/metrics` | They exist, and give each node's means. They cannot say where the slowest 1% waited, since one wait crosses three nodes. |
| Events in the log | Each is formatted on the protocol's thread, and they would drown the log. |
| A ring that the API serves | A new route to guard, and a killed node takes its last marks with it. |
| Calls in the driver | I wrote this first. It is shorter, but changes five files of the threads that are about to be replaced. |
| **The lab's wrapper of the state machine, moved into the node** | |

It reads the marks off the protocol's inputs and outputs, so it knows no thread. `log.marks_file` turns it on. It costs an entry in a table for each transaction and a place in a queue for each mark, and
wakes nobody: a thread empties the queue 20 times a second. That cost was not measured, since it is below what runs on a shared machine can show. Wrapped and simulated nodes use the same code.

## Reading the log back

Each of 64 hosts read the whole log from the ledger: 20 GB after 40 s at the peak. One of them also checked every signature.

Giving each host only a share does not work. A host needs every id, to show that a refused transaction is nowhere in the log. Sending the records to one place would move more bytes than the log has.
So each slot falls to one host, which reads it from the ledger and checks every signature. The others copy it from their own gateway, over loopback. The headers must still make one chain up to the ledger's block, so a
wrong copy is a violation. Pages leave out the empty fragments at their ends, and those gaps come from the ledger too, as does everything if the gateway is down.

With eight hosts and 219,578 entries, the ledger gave 219,578 in place of 1,756,624. It serves whole pieces, so its bytes fall by somewhat less.

## Small parts

Up to two thirds of the hosts' parts could not be collected within 64 MiB. A part is mostly lists of numbers, which JSON spelt out with their names. They are now columns of differences, deflated.

These are one gateway's parts, from 40 s at 625 tx/s each, which is the mean at the peak. All eight were always on duty, so they have six times the marks that one of 64 has.

| | `part.json` | With gzip |
| --- | --: | --: |
| Before | 1,880 to 2,190 KB | 224 to 293 KB |
| Histograms and samples packed | 1,290 to 1,310 KB | 172 to 193 KB |
| The marks too | 150 to 177 KB | 86 to 113 KB |

So 64 gateways write about 10 MB, and a host with no gateway 7 KB. I had guessed that the histograms were most of it. It was the marks.

## Ports

In one series a follower did not start, because its control port was taken. The cause was not recorded. That port is the first that a wrapped node opens, and every run used the same ones, so a
node of the run before that had not ended yet is the likely cause. Hosts do not talk, so they cannot agree on free ports. The ports now follow from the start time, and repeat after 50 minutes with one node
on a host, or sooner with more. A host checks and claims them before it starts a node. Runs on one machine already claimed their ports.

## Followers

A running follower without the settled log was a warning, so a run in which followers fell 17 s behind could have ended that way and passed. It is a violation now.

## The syncs of `simulate`

Its costs were measured before the store confirmed each sync with a second, and it never had the gateway's sync of its promises. It now makes all three. These are p50 / p99 in ms, for 16 gateways in four cities at 10,000 tx/s.

| | One sync | And the confirming sync | And the promise's |
| --- | --- | --- | --- |
| Quiet costs | 25.7 / 30.1 | 26.9 / 31.5 | 28.0 / 33.3 |
| The same at 20% loss | 25.9 / 30.8 | 27.2 / 32.5 | 28.3 / 34.4 |
| The same on lines of 250 Mbit/s | 26.2 / 37.5 | 27.5 / 38.9 | 28.6 / 40.4 |
| Tunnelled costs | 31.1 / 37.8 | 33.7 / 41.1 | 36.1 / 45.4 |
| The same at 20% loss | 32.5 / 42.2 | 35.1 / 45.1 | 37.4 / 48.8 |

So each costs the median 1.2 ms on quiet disks and 2.5 ms on crowded ones, and one sync would give back twice that. The model leaves out the hop between the two threads that write and sync promises. `costs` halves the time of the journal's two
syncs, which narrows their spread a little.
