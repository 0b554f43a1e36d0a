# `cluster new` put a thousand stakes on each node's key, and sponsored everyone

**Found by** models that tested 0.6.0 as an operator and as a new user (N1.4, N6.1).

## How it showed

A copy of one `node.key` paid out 1,000 stakes, where the manual gives a founder a tenth of one. The same chain paid for any stranger's bytes, and listened on its hosts' public addresses though it was laid out on private ones.

## Cause

The command shared the devnet's and the lab's set-up, in which nothing is worth anything.

## The fix

Every way to found a chain takes the balance from `Genesis::founders_balance`. Sponsoring everyone is a step of its own, which only the devnet, the lab and tests take.
Nodes listen on their listed address if it is a private one. A name or a public address may belong to a NAT, so those nodes still listen on all. `doctor` tells an existing gateway to move a balance of over a stake.

**Cost.** A new chain serves strangers only its free allowance until its operator chooses whom to pay for.

**Tests.** `tidewater::a_list_of_hosts_puts_little_on_the_nodes_keys_…`, the `doctor` step of `a_running_chain_gains_fees_…`, and the case `cluster-new-puts-a-thousand-stakes-on-each-nodes-key`.
