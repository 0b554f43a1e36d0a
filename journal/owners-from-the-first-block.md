# Owners from the first block

## The problem

Owners came with version 5, but the genesis had no place for one. So every founder began without, and the unencrypted key on its server could
leave and withdraw the whole stake. `join` took `--owner`, but went on without it. `doctor` gave a note and ended with "Nothing is wrong".
A design review found this by reading the code.

## Options

| Option | For | Against |
| --- | --- | --- |
| The node orders `name-owner` at its first start, from a setting | No format changes | The stake is open for the 15 minutes of that order, in which a thief can name another owner. A new loop would also fight `--take-back`. |
| Owners in the file, but outside the chain id | Old clients read the file | Replicas with different files would agree on the id and disagree on who owns what |
| **Owners in the genesis and its id** | In force at once, and every founder can check them | Clients of 0.5.0 cannot read such a file. They cannot follow a new chain's rules either. |
| Commands make the owner's key if none is given | Nothing to type | The key would lie beside the node's, and protect nothing |

Only the chosen one was built. `owners` uses the marked layout that epochs and blocks have, so a genesis without it keeps its bytes, its id and its snapshots.

## What follows from it

- No command makes an owner's key as a side effect. Those that put up a stake take the public form or `--no-owner`, and the refusal gives the one command that makes a key.
- `owner new` refuses a folder with a `node.key`, and `doctor` finds the owner's key among the `.key` files beside the node's key or configuration. Neither can see a copy elsewhere on the machine.
- Whoever assembles the genesis could now name itself as another's owner, or drop an owner. So `init` prints the owner, and refuses a founder that has none.
  `cluster run --init` does not ask again, since one operator has made that choice in `cluster new`.
- The devnet and the demo have no owners. All their keys are in one folder, so an owner would guard nothing, and would turn each trial of `rules adopt` into three commands.
- `doctor` takes `--no-owner` as a flag. A setting would have kept 0.5.0 from reading the configuration after going back.
