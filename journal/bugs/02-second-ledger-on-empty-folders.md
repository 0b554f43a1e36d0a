# Replicas on empty folders founded a second ledger

This is the replicas' side of the bug. Nodes also refuse blocks and epochs that contradict their own.

**Found by** the independent test of the operators' tools, which a model ran.

## How it showed

All three replicas were started once while their volumes were not mounted. They signed another block 1 and other epochs, and were ready.
Gateways kept those epochs, so the true ledger later refused every batch: 1,935 entries were promised and 114 settled.

## Cause

A replica's `init` only made the folder. Empty folders on all replicas were therefore what a first start looked like.

## Fix

`init` writes a journal that holds nothing but its owner, and refuses a folder with a journal or blocks. If no replica has a log, a ledger begins only when
a majority has such a journal. Otherwise all wait, and `waiting_for` says to check the data folders.

One mark would be too few. A replica can answer the others at the founding and die before it writes an entry, and it then keeps its mark for good.
So does one that is given `init` by mistake on a new machine. Asking for every mark would let one disk, lost between `init` and the first start, block
a chain that has nothing to lose.

A folder that has run has a log, and needs no mark.

## Cost

An earlier program's `init` left no mark. A chain that it initialised and that never ran needs `init` again on its replicas, after their `node.key.chains`
is deleted. The journal's format is the same.

## Tests

`replicas_on_empty_folders_found_no_second_ledger` in `crates/ledger/tests/ledger/founding.rs` failed with the rule taken out.
`a_disk_that_is_lost_before_the_first_start_does_not_prevent_it` holds the other side.
The case `second-ledger-starts-on-empty-folders` passes, with and without `--control`.
