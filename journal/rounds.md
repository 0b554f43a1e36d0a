# One owner for each slot, and the chain's clock

## The problem

A review found that the leader of any scheduled slot, minutes ahead, could spoil the running one. Its proposals went into the
same tables as the real ones: 256 of them evicted every pending answer, and 2,049 evicted the header that a checkpoint
needed. Its closing replaced the real closing. Each table had its own eviction rule, and we had already fixed the same fault
once, for outlines. The simulator's liars now make these moves (`sim/tests/runs/nuisances.rs`), and each test failed before the change.

## Options

| Option | Why not, or why |
| --- | --- |
| Mend each table's eviction | The third fix of the same kind, and the next table would have the fault again. |
| State for each slot, for a window of slots after the running one | After an outage the next slot can be thousands ahead, so the window must follow the clock or the wishes anyway. A liar gets 16 rounds to fill. |
| A round only once this gateway has armed the slot | A witness that missed some presences would drop the opening, and a new leader the first pieces. Both cost a retry at each takeover. |
| **A round on an honest gateway's word** | Its own wish, three others' wishes, or a valid opening. A liar cannot make one, and an honest sender is never ahead of all three. |

We built the last (`4c7da38`).

Moving the tables showed four more ways of the same kind, which the review had not listed:

- Any gateway could replay a witness's old receipts, and so evict its new ones from the signer's queue. A vote now counts only from its signer.
- A past leader could evict the running leader's request for a checkpoint with four old ones.
- Any later leader could name itself the successor, and have the closing sent to it.
- Pieces parked beyond a gap in a stream counted as ready, so 64 KiB of them switched batching off as an oversized piece did.

An expired transaction counted toward "my transactions are not being ordered". The fix is in the queue's own cursor, which now skips what no leader
can order. That also keeps such a transaction from making the queue look congested.

## Clocks

Six of ten clocks two minutes fast for 3 s took the chain to slot 63. Takeovers may go only 16 slots beyond the clock, so
the next failure stopped it for minutes.

| Option | Result |
| --- | --- |
| Let takeovers go on beyond the clock | Needed, but a 3 s error still hands one leader two minutes, and expires what clients sign by their own clocks. |
| Slew the chain's clock toward the median | A true step of an hour, as after a suspend, takes an hour to follow. |
| Hold against any jump for 30 s (`4c7da38`) | **Failed** in the simulator, seed 221 of `crashes`: all gateways restarted on wrong clocks, and then held the wrong time. |
| Hold unless the jump leads toward the running slot (`6cf900f`) | Chosen, with the first option for errors that outlast the hold. |

A further fault of the hold, and its fix, is in [checking the counting rule](checking-the-counting-rule.md).

Presences carry the chain's time beside the wall clock, so that a gateway which restarts during a hold takes the others' time.
