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
