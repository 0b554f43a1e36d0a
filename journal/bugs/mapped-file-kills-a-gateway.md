# A mapped file kills a gateway on a full disk

**Found by** the tester `upgrade`, a model, on 0.4.0.

**How it showed.** On XFS, a gateway died of SIGBUS if its disk filled after `cp -a` had copied its folder. A frozen file system could also hold up its loop.

**Cause.** It [copied each saved promise into a mapped file](../answer-before-the-sync.md) before it answered. The copy had shared the file's blocks, so a store needed a new one, and a store cannot return an error.

**Fix.** Nothing is mapped. A thread of its own writes the record, with no sync, and then gives the answer out, so a crash still loses no record. A failed write holds nothing up. If one has taken 50 ms, another thread lets
the answers go, and none waits until a write has been quick again.

Writing on the protocol's thread would let a hung disk stop the gateway's duties. Waiting there for the other thread would cost the loop its core twice for each fragment. Neither was built.

**Cost.** A saved answer takes a thread's wake-up and a write more. When a disk hangs, the first answers wait up to 100 ms, and a crash loses the records of those that leave meanwhile.

**Tests.** `answering::a_gateway_outlives_the_loss_of_the_blocks_of_its_recent_file`, the two beside it, and the case `gateway-dies-of-sigbus-on-a-full-disk-after-a-backup`.
