# Moving gateways in turn stopped the chain

**Found by** a second independent test of the operator's tools, which a model ran.

## How it showed

Four of eight gateways moved as the manual says, each after the one before was ready. Nothing was saved for up to 48 s
(`testing/cases/backups/moving-four-gateways-in-turn-stops-the-chain`).

## Cause

Gateways learnt addresses only from epochs, which come every 64 s. One mover works, since it dials the others. Two movers each dial the other's old
address.

## Fix

Each gateway reads the whole signed registry after each block, where it read only its own entry, and those addresses go before an epoch's. `gateway
update` returns once a block has the new address. So a gateway that moves later knows where the earlier ones are, and dials them.

Reading the registry alone would leave a gap of one block, 12 s, for moves that follow each other quickly. The report's other suggestion, to be
unready until an epoch has the address, needs a node to know its public address, which it does not.

Gateways that move at the same time, or while the ledger is down, still find each other only at the next block. Followers go by the epochs.

## Cost

`gateway update` takes up to a block. Run before the stop, it adds nothing to the time for which the node is down. A gateway reads all entries of the
registry for each block, at most every 3 s. No format changes.

## Tests

`gateways_that_have_both_moved_find_each_other_before_the_next_epoch`, in `crates/tidewater/tests/cluster/hosts.rs`, seen to fail on the program
before the fix. The case passes with and without `--control`: the longest time with nothing saved was 0.1 s in both.
