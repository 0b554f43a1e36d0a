# What sign-offs and stakes cannot get before version 6

Every replica applies each stored command, and must reach the same state. A chain below version 6 may still have replicas of 0.4.0, and its stored logs must replay. So without a version, only what nodes send and what the ledger's leader proposes can change.
Each row was read for such a way. None was built, and `doctor` tells these chains to adopt.

| Known issue | Decided by | Why nodes and the leader cannot mend it |
| --- | --- | --- |
| A sign-off drops the entries of a very slow line | The count of ticks | The leader could withhold ticks while an upload is awaited. A false uploader would then stop the chain for good, since the order to give up is a command that 0.4.0 cannot decode. A notice before the quorum's order is refused by every replica. |
| A false uploader delays a sign-off by 23 minutes | The same | The leader could drop repeated notices. It cannot tell them from those of a slow line, whose entries it would lose. |
| A replaced key stays slashable | The published set, and the lock in the state | The leader could refuse proofs against that key. It keeps its seat, so its thief would lie for free and nobody would be paid. After its seat, a refusal would hold only while no replica of 0.4.0 leads, and a chain with none can adopt. |
| A higher stake raises older gateways' charges | The charge's rate, which is in the state | The leader could only refuse the proof or the claims, and victims would go unpaid. |
