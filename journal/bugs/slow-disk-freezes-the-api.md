# A disk that is slower than the log freezes the API

**Found by** an independent test of the store's fixes, which a model ran. The fix of [bug 44](44-catching-up-outruns-the-disk.md) caused it.

**How it showed.** A follower's disk took 1 MB/s while the log grew by 4 MB/s. At `max_unsynced_bytes`, `/healthz`, `/readyz` and `/metrics` went unanswered for 12 to 15 s at a time,
and the log did not name the disk.

**Cause.** The append waited for the disk inside the protocol's turn, under its lock. The status takes that lock on the API's two threads. Those can also take a turn themselves,
and the relay waits for the protocol's lock under its own, which `/metrics` needs.

**Fix.** The wait is between turns. A turn's appends never wait. Past the limit no thread begins a turn: inputs queue, and the pump's own thread logs a warning and waits under no lock.
Meanwhile the node is not ready and names its disk, and its log blames no peer for the silence. A time limit on the status alone would have left the other two ways to block.

**Cost.** Any one turn can pass the limit by its own records. Each turn takes the store's lock once more, and so does each status. The node still answers no peer while it waits.

**Left open.** `/readyz` uses the words for a stalled disk, "its disk is stuck or full". Only the log says that it is slow, and `disk_stalled` stays 0.
A gateway's list of peers shows them as silent during a long wait.

## Test

`a_node_that_waits_for_its_disk_holds_up_no_caller_and_says_why` holds a disk still past the limit, gives inputs, and asks for the metrics and the status.
It was seen to fail with the wait back inside the turn.

The cases `slow-disk-freezes-the-whole-api` and `gateway-exits-while-catching-up` pass, with and without `--control`. In the first, the longest wait of each path rounds to 0.0 s.
The slow disk was tried on a follower only, not on a gateway.
