# Which fixes of the ledger need version 6

A chain of version 5 must run beside replicas of 0.4.0, and be able to go back to them. Each replica applies every entry and signs the block. So under version 5 nothing may change in what an entry does, and no new kind of entry may be stored.

Two places are free to change. Only the leader decides what enters the log, and only a command decides what it asks for. Each fix was put there if it could be.

| Bug | Under version 5 | What needs version 6 |
| --- | --- | --- |
| [A replaced key stays](bugs/replaced-key-stays-while-another-gateway-is-down.md) | open | The members of an epoch |
| [A charge keeps it slashable](bugs/a-charge-keeps-a-replaced-key-dangerous-for-a-day.md) | open | Locks, and which proofs slash. A leader that refused them alone would protect nobody from the next leader. |
| [A stranger takes a key](bugs/stranger-takes-a-newcomers-key.md) | Nothing. Refusing a funded key let strangers block replacements. | The registered key, and a new entry |
| [Votes to keep outlast their order](bugs/keep-votes-undo-a-change-once-a-gateway-leaves.md) | open | The count of votes |
| [A late vote](bugs/owners-late-keep-undoes-a-scheduled-change.md) | The command checks it. | A new entry |
| [A higher stake raises charges](bugs/a-higher-stake-raises-the-charges-of-older-gateways.md) | open | A charge's rate |
| [Clocks before the genesis](bugs/nothing-settles-while-clocks-are-before-the-genesis.md) | open | Whether a block is due |

None of these changes the snapshot's layout.

## How it was checked

One run on real processes, whose script was not kept, began with eleven nodes of 0.4.0. With one replica upgraded, votes from both releases' commands raised the stake, a late `keep` was refused, and a key was replaced.
An order for version 6 then waited for the nodes of 0.4.0, and took effect once all were upgraded. After that a vote by 0.4.0's command was refused, and a key was retired in 36 s with two of eight gateways down.

The tests of each fix were seen to fail in a build that had the fixes switched off. The leader's refusal of the old form of a vote was left on in it.
