# Join and doctor

A trial of 0.3.0 as a new operator needed five commands in a fixed order and about twenty concepts. A wrong step after a failure, such as `init` on a lost disk or a start on an unmarked copy, could
cost stake or votes. The options below were weighed and not built, since none is a matter of speed.

## Paying once, with no notes

`join` must survive being killed between sending the stake and hearing of it.

| Option | Verdict |
| --- | --- |
| Note the order's id in the folder first | The ledger forgets verdicts in the end, and the note then blocks every retry. It is also one more file to lose. |
| Read the balance from a block, and pay the rest | A block is up to 12 s old, and the first payment may still be on its way. |
| **Read the payer's nonce, try to register, and pay what the refusal says is missing, under that nonce alone** | Chosen. An earlier payment has either arrived before the refusal, or competes for the same nonce. |

The ordinary way of placing an order signs it again under each new nonce, which is just wrong here. With it, six overlapping joins paid two or three stakes, in three runs of three.
My first test of that passed with either way, since the syncs of new folders kept the runs apart. It now holds the ledger still while they start.
A retry with *another* paying key can still overlap with the first payment. The surplus then stays in the gateway's balance.

The folder is prepared before the registration. Afterwards an empty folder could be a lost one, so a `join` that finds its key registered never prepares it.

## Reachability from outside

No machine can test that alone, and `doctor` may contact only the chain's own nodes.

| Option | Verdict |
| --- | --- |
| A request that has a peer call an address back | A new service on every gateway that sends datagrams on a stranger's word |
| Ask peers whether they hear the node | They do, through the sessions that it has opened itself. A gateway on the wrong port becomes ready, and only followers miss it. |
| **Call the published address under a throwaway key** | Chosen for a running node. It finds a wrong name, port or local firewall, but not one further out. |
| **Listen on the port of a stopped node** | Chosen too: its peers keep calling. A node that starts in those seconds finds its port taken. |

Whether a node holds its folder is read from `/proc/locks`, since trying the lock could make a starting node fail.

`doctor` names a sign-off only on its own gateway's word, only if that hears a peer, and only as `--dry-run`, after the advice that loses nothing. In the trial a firewall made a gateway say that it waited for
a quorum and missed all eleven others. `doctor` named the firewall.

## What the trial found

The tests of `4d65d3bc` passed. I then followed the manual on a loaded chain, with a firewall, a full disk and wrong input, and ran odd spellings of each file through both commands. `a3c190b0` mends these:

- `join` took a configuration for unedited if writing its values again gave the same text. So it **replaced one in which only a value had changed**. The file now has a checksum.
- It copied the genesis file before it had reached the ledger. After one try with a wrong file, it refused the right one.
- It read the port in `http://host:99999` as none, and so as 80.
- `doctor` took any datagram for a call, and passed a stopped node behind a firewall. Those were peers still sending in sessions that the node had opened.
- Nine syncs in a row gave medians from 0.1 to 182 ms on one shared disk. A slow round is now repeated for 5 s.

## The proxy and the dashboard

The node trusts loopback, so an nginx file without `X-Forwarded-For` works perfectly and lifts every user's limits. `scripts/test-deploy` fails without that line, the upgrade header,
the body size or the limit on connections, and on a misspelt metric or label in the dashboard. Each was tried. Grafana itself has not been run on the file: only its queries have, in Prometheus.

## Trials from the manual alone

The trial above was by the commands' author. A second model then followed the old manual, and found two wrong answers of `doctor` (mended in `a9710cac`). It passed a replica whose archive had failed, since such
a replica is still ready. And it told a node that was set up to replace a key to `join`, which would pay a second stake. That trial's record was never checked.

The manual was then written afresh, and a third model, which wrote none of it, followed it. Each of 12 gateways, 3 replicas and a follower had a network namespace of its own, with the default ports.
All shared four cores with builds and tests, in the dev profile. Four TypeScript clients sent about 100 transactions a second and noted each answer. At the end, each promise's index, id and payload were held against the settled log
of several nodes. A log with one changed id failed that check.

| Step | Seen | Longest wait for a promise |
| --- | --- | --: |
| Independent operators found a chain, and another joins with an owner | The newcomer was ready a minute after it registered | 98 ms |
| `replace-key`, signed with no network, and a vote on the stake | Both applied from the next epoch, and the old key had left the registry at a later look | 133 ms |
| A move to another address | `doctor` passed 2 s after the start | 45 ms |
| 17 nodes upgraded in turn, and one taken back and forth | The builds differed in little but their version | 48 ms |
| A killed replica replaced at another address | Ready in about a second | 112 ms |
| A founder's named owner votes on the lookahead and the claim window, leaves and withdraws | The node's key was refused, and the stake came after 16 minutes | 131 ms |
| nginx, admission, a deposit and every example for users | All worked | 131 ms |
| 16 nodes upgraded again | Every wait over 150 ms began in the restarted load's first 1.3 s, as the first gateway stopped. The two causes were not told apart. | 928 ms |
| One gateway's disk lost | Ready in a second | 25 ms |
| Five disks lost at once, and a sign-off | The chain went on 5 s after the eighth order | The chain stood for 49 s |
| A second chain (`2665d8d2`), from `cluster new`: each node restarted in turn | | 54 ms |
| One of two archives unmounted, and later emptied | `doctor` named both. Nothing went into the mount point, and all 358 files came back. | 130 ms |
| Five disks lost, and a sign-off | The chain went on after 7 s | The chain stood for 24 s |

All 213,172 promises of the first chain and all 33,308 of the second settled at their index, and no stake fell. Sends failed only while the chain waited for a sign-off. Those 2,124 were all reported as unconfirmed,
and 266 of them were ordered later, so that answer has to be taken at its word.

The first chain ended at a third upgrade. `22703ace` had added a field to the unreleased snapshot, and the first replica could not read its own. That is allowed before a release, and is just what
[the contract](rolling-upgrades.md#when-releases-may-differ) forbids after one. The manual's order of steps caught it: `doctor` failed, so no second replica was touched, and users noticed nothing.

What the trial had to mend was mostly the author's own knowledge, left out:

- A move needs the genesis file too, and the Ethereum adapter needs a key made first.
- Thirteen alerts had no steps.
- Pages that each worked alone clashed over one devnet folder. Admission stayed switched on, and refused the first page's `hello`.
- `doctor` told a gateway that had left that it could stop, and in the same report to wait until it was ready (`0bafbbfa`).

Two things mislead and remain. `rules show` lists a replaced key under its old release until its lock ends. And on a folder that a move has left behind, `doctor` says to make sure that the node runs nowhere else and then
to start it, though peers could tell it that the node is up.

The systemd steps, a bucket, a full disk and a wrong clock were not tried, and Grafana still has not drawn the dashboard.
