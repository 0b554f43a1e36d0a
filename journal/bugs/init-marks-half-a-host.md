# `cluster run --init` marks half a host

**Found by** an independent test of the store's fixes, which a model ran.

**How it showed.** With a gateway's folder on a file system without direct I/O, `--init` marked the host's replica and then refused the gateway. Every later `--init` was refused for the replica.

**Cause.** Direct I/O, the folder's lock, write access and a replica's place in the genesis file were checked only while marking, one node after another.

**Fix.** All of those are tried for every node before any is marked, and so is writing a file beside the key.

**Cost.** A few more small writes for each node. A refused attempt can leave empty data folders.

**Left open.** A full disk, a crash or a fault that begins during the marking can still leave some nodes marked, and so can two nodes that name one folder. `init` then marks the others one by one.

## Test

`no_node_is_marked_if_a_later_one_cannot_be` locks the second node's folder, and repeats the attempt once it is free.
It was seen to fail without the fix.

The case `cluster-run-init-marks-half-a-host` passes, with and without `--control`.
