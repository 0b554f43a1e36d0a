# A stranger took a newcomer's key

**Found by** the tester `money`, a model.

## How it showed

A newcomer's key was paid its stake, which made the key public. Another gateway's owner ordered `replace-key` with it. `join` then failed, and once the other gateway had lied, the ledger listed the newcomer's key as slashed.

## Cause

The order registered the key at once. The ledger did wait for the key's word before it gave it a seat. But that word names no gateway, and any running node gives it when the ledger lists its key.

## Fix

Under version 6 the order registers a placeholder, which is a hash of the gateway's name and the key behind 16 zero bytes. A node that finds the placeholder for its own key and `name` signs a consent, and only that registers the key (`crates/inbox/src/consent.rs`).
The old key starts to leave with the order, as before.

| Option, weighed on paper | Verdict |
| --- | --- |
| The new key signs the owner's draft | Another file to carry, and the manual's commands change. |
| A key's own registration evicts the stranger's entry | Blocks still list the key, and a running node still agrees to anybody. |
| The last owner to name a key gets it | A thief with a gateway could undo each replacement. |
| **A placeholder, and a consent that names the gateway** | Chosen. It needs no new layout of the state, and readers of the registry need no change. |

Under version 5 the registered key is in each block's state, so it has to stay. The bug is open there, and `under_version_5_nobody_takes_a_newcomers_key` is expected to fail.

For a while the ledger's leader refused a new key that had a balance, which covered the case. The tester `ballots`, a model, then paid each new key a little, and so kept an old one from being replaced
(`stranger-blocks-a-replacement-by-paying-the-new-key`). A thief could have done that, which is worse than a newcomer having to make another key. So that refusal is gone.

## Cost

The new node must have the gateway's `name`, as it does when the manual is followed. It logs a warning otherwise. `owner show` can print a key that has not agreed only if it is asked for that key.

## Tests

`crates/inbox/tests/ledger/consent.rs`, `a_node_gives_its_key_only_to_the_gateway_that_it_is_named_after` in `crates/tidewater/tests/cluster/owners.rs`, and the case of this file's name.
The helper `start` in the inbox's `owners` tests now sends the consent under version 6, as a node does. Their assertions are unchanged.
