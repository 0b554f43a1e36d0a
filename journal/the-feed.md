# The feed

A trial with real execution engines found that a subscription is the wrong thing to build a chain on. It goes by entries, so it leaves out empty
fragments, and a closing is empty: a lone payment never got its block. It also has no time, no messages and no word of settlement.
The feed (0d17ba77, and f7f71c31 in TypeScript) goes by position instead.

## Who makes the events

Only the chosen option was built. The others lost by argument.

| Option | Verdict |
| --- | --- |
| Add notices to the subscription | Its reader has to guess across the fragments that are left out. That guess is most of its code, and the source of its past bugs. |
| The node sends events | The client must derive them again to verify them, and the node must remember what each reader has. |
| **The node serves fragments by position, and the client makes the events** | The node keeps nothing for a reader, and failing over is the next read. |

The reader then has one chain of hashes, with a final base and an open tail. When a page or a checkpoint does not fit, it reads the final log from its base
and compares. That one step confirms, detects a loss, and proves it. A rewind therefore always ends at a final event, and a stale node cannot bring the lost
branch back, since nothing of it follows the new tip.

Empty fragments are events too, 40 a second. Leaving them out would spare an idle reader those lines, but checkpoints and forks fall on them, and
`final` and `rewind` must name an event that the engine has. They also carry the time, which an order's expiry needs on an idle chain.

The transport is a long poll, as it passes any proxy and needs no WebSocket in Node.js 20. The price is 1 MiB for each round trip: a reader that is 100 ms
from its node only just keeps up with the peak. On an idle devnet a follower's reader printed a slot's end within 10 ms of the time in the next opening.

## Cursors

The first plan put the reader's last final fragment into the cursor, so that a resumed reader always knows where to go back to. But then two readers give
one event two cursors, and a `final` event cannot name an earlier one without remembering its text. So a cursor holds only what the chain determines.

That leaves the cursor that loses while its reader is down. No node need have the lost branch, so nothing shows where it left the log. The cursor therefore names the
last fragment before its slot, and the reader proves by one unbroken final read that the log has that one and not its own. If the slot before has lost too, the
feed stops with an error, where a guess would have joined two histories in silence.

The cursor also counts the messages given and due. Without the second count, a node could leave out an opening's ledger block for a reader that resumes
in mid-opening, and that reader would skip the rest of its messages.

## A node that is slow

The subscription races rivals with rests and allowances. The feed asks one other node for its checkpoint every 2 s, and turns to it if that is beyond
the reader and the gap is not closing. The same answer exposes a node that hides a loss. The 2 s double whenever a turn ends with no page, so a slow line gets through.
A node can thus hold a reader about one checkpoint behind, and no further.

## Speed

200,000 entries with 110-byte payloads, from one follower, by a fresh process on four cores that also ran the devnet. The machine's load was about 40, so trust the last column.
The Rust code was built at optimisation level 1.

| Reader | Entries a second | Processor µs each |
| --- | --: | --: |
| TypeScript subscription of 0.3.0, from the earlier trial | 41,000 | 28 |
| TypeScript subscription | 128,000 to 139,000 | 8.8 to 10.0 |
| TypeScript feed | 153,000 to 159,000 | 8.0 to 8.4 |
| `tidewater feed --json` | 280,000 | 3.5 |
| Rust feed | 603,000 to 1,013,000 | 0.7 to 0.8 |
| The follower, serving it | | 0.5 |

The gain in TypeScript comes from the platform's hashes and from binary pages, which were not timed apart here. Decoding hex alone had cost 3.6 µs an entry.
The largest share now is two calls of SHA-256 for each entry, a fifth of the profile.

```sh
node clients/typescript/test/dist/read-rate.js GENESIS URL feed
cargo run --release -p tidewater-client --example read_rate GENESIS URL
```

## Rewinds on demand

The obvious way was the lab's lying leader. But the protocol is built so that a saved branch wins: in the exchange's run under load, that lie gave the two followers'
readers no rewind at all. It also costs a gateway its stake each time. So `tidewater-lab rewinds` (d3b28bd6) signs the losing branch itself, with the devnet's keys, and shows it
only to its readers. The same run gave its reader nine. This tests clients and engines; a node's own change of branch is tested on a real store in `crates/api/tests/api/feed.rs`.

## What the example found

The exchange's first test with admission and killed leaders ran out of time. A send that every live gateway refused kept retrying the dead ones for its whole 10 s.
Among 64 gateways one is nearly always down, so every refusal would have taken that long. The client now stops once most have refused and no other answers, and the same test takes 28 s.
