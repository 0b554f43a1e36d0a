# What is pending on Ethereum follows from the log

A wallet acts on three answers: the pending nonce, a hash, and `null` for a hash. In 0.5.0 each came from one process's memory, so [a restart or a second adapter made them wrong](bugs/ethereum-adapters-disagree-on-what-is-pending.md).

| Option | Verdict |
| --- | --- |
| At start, read back the entries with the adapter's own key | Mends the restart alone. A second adapter has another key, and a dead one sends nothing again. |
| Adapters tell each other, or share a store | A second network or a database, to copy what the log already gives to all |
| Ask the engine | It sees a slot only when that closes, up to 2 s late. It becomes the right place once it executes each fragment. |
| **Fold the log into a backlog, in each adapter** | Built. It costs a recovery of the sender for each entry of another adapter. |

Only the last was built. The backlog takes each saved fragment from a task that reads ahead of the engine, since a full block holds the driver for seconds.
An engine that executes fragments can be fed from the same task, and would then replace the backlog's guess at what runs in the open block.

## When a transaction is dropped

`null` must be final, so no adapter may go on trying in private. The old pool began a transaction's 30 blocks anew while its own engine or gateway was down, which no other adapter can know.
Now the rule reads only the log, and the accounts' states after each final block:

- A transaction is sent again for 60 blocks after the last marked entry that carries it. That covers the outages of 74 s that two cases make.
- It is called pending for 30 more, since an entry that was signed at the last moment is valid for 20 slots.
- An adapter that wants longer must say so in the log. So one that has waited 40 blocks, for room or for running nonces only, gets a new entry out of turn.

The price: if every adapter is cut off for over two minutes, what was skipped is dropped, and is truly called so. A start reads 90 blocks again, where it read ten.

Only entries that ask for it are sent again. Someone who sends to the log directly was told that a skipped transaction stays skipped. The mark is in the Tidewater nonce, like that of early nonces, and changes no block.
The adapter that signed an entry has two blocks to send it again before the others do, so that usually there is one copy.

My first rule kept whatever was marked and could pay. A transaction with a fee cap of zero costs nothing, so any empty account could have filled every adapter. Now the account needs a balance, and
nothing past a gap is tried. Funded accounts can still fill the 256 MiB with nonces past a gap, since log entries are free.

## Another adapter's newest entry

A wallet can get a hash from one adapter and ask the next for its nonce before that has read the entry.

| Option | Verdict |
| --- | --- |
| Answer from what has been read | Stale by the feed's lag, which has no bound under 10 s |
| Ask where the log ends, with proof | Three calls to each gateway, and it waits for the slowest |
| Ask one gateway for its length | Quick when idle, but it is that gateway's word. Not built; it is the next thing to try. |
| Write an entry, and wait to read it | Exact with no clock, but a read would write |
| **Wait for a fragment with a later time than the call's** | No message, and verified. It trusts the clocks. |

A wrong clock must not cost money, so a hash has its own guard: it is given only once the adapter has read the entry back, with no rival for its nonce before it. If there is one, the answer waits for their block to be final.

| One wallet on an idle chain, through a follower. Medians of 200, two runs each | 0.5.0 | 899c653c |
| --- | --: | --: |
| From a send to its hash | 5.2, 5.0 ms | 14.8, 15.5 ms |
| The pending nonce, just after a send | 3.0, 2.8 ms | 105, 104 ms |

I had guessed 25 ms, which is the leader's heartbeat. But the relay sends a bundle only every 100 ms or 128 KiB, unless a thin stream has an entry, and a call just after a send waits out all of that.
So in a stream of middling rate, a hash too should take up to 100 ms. That is not measured. Receipts from an open block will meet the same bound.
