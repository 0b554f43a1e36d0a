# The client API

The API has to add almost nothing to a wait whose whole budget is 3.5 ms on a LAN, carry 150,000 transactions a second on
one gateway, and let a client believe nothing but the genesis file.

Figures come from `crates/api/benches/interfaces.rs`, built with the test profile (`opt-level = 2`), on a 32-core virtual
machine whose load average was 70 to 85 from other builds. They rank the options; they are not the product's latency.
The node behind the API refuses each checked transaction at once, so ordering and certificates are not in them.

## Where signatures are checked

Checking is nearly all of the API's CPU. A connection checks whatever one read has brought, with no timer, so batches
are of one when idle and grow by themselves under load. The question was on which thread. The three options differ only in
`INLINE_COUNT` in `submit.rs` (0, unlimited, 128), so no loser needed a commit. Two runs of each:

| Where | Round trip of one, p50 / p99 in µs | One stream flat out, a second |
| --- | --- | --- |
| always on a checker thread | 194 / 752 and 346 / 1,000 | 267,000 and 290,000 |
| always on the connection's task | 66 / 449 and 45 / 86 | 164,000 and 168,000 |
| **the task up to 128, threads above** | 64 / 258 and 98 / 516 | 211,000 and 268,000 |

The hops to a thread and back cost several times the 21 µs check. Staying on the task leaves only 10% over the 150,000 target,
and holds up that connection's answers meanwhile. The mix has most of both gains. Up to four reads are checked at once and
handed over in order, which keeps a connection's order.

A wrong guess: that any batch is cheaper than checking singly. Sixteen transactions took 0.4 to 0.8 ms whichever thread checked
them, which led to timing `check_each` alone: 21 µs for one signature, 215 for two, 226 for 16 and 405 for 64. The library's
batch has a fixed cost of about 200 µs, so it pays only from about 11 signatures. That choice belongs in `rules`, where
certificates and small fragments meet it too.

## What an answer on the stream holds

Sizes are computed from the format, for a fragment of 80 entries.

| Option | Bytes for each transaction |
| --- | --: |
| a whole promise each | 926 |
| the certificate once, then a Merkle path each | about 240, plus 667 a fragment |
| **the certificate once, then a path for each run of neighbours, and no ids** | 16 if the connection sent all 80; about 100 if it sent 10 in a row |

The sender knows its ids, and a gateway forwards in order, so runs are long exactly when the rate is high. Each frame stands
alone: neither side keeps a table of certificates already sent, and frames can be stored raw and verified later.

A ticket is a session's number and a counter, so the protocol's thread makes one send for each connection in a fragment and
builds no path. An idle stream costs 7 KiB at both ends together, measured with 8,000; the machine's limit of 20,000 open
files did not allow both ends of 10,000 in one process.

## What a range read proves

Passing on the store's segments would make each client decode openings, with their votes and seals, and work out which of
several certificates covers which fragment. A page instead has one backing, for its last fragment, of the same type that a
promise has; parent hashes carry it to the rest. The price is that a
page under receipts ends with its slot, so settled entries are always served under their block.

Verified reads ran at 440,000 to 550,000 entries a second in nearly all runs (one gave 182,000), and JSON over a WebSocket
was no slower than Borsh over HTTP. The binary form saves bandwidth, not time.

## Rewinds

Pages were first meant to chain by parent hash, so that a fork shows by itself. An idle chain makes long runs of empty
fragments, which would have to be sent to every reader. Pages join by index instead, the server announces a rewind, and a
client that reconnects asks again for its last fragment and compares the hash. It takes nothing back on a node's word:
the replacing page must outrank what it replaces, or a node stuck on the losing branch could flip a reader back and forth.

The first version hung in the test that mixes crashes and forks. If the winning history was shorter, the new node had
nothing at the index asked for, and the client kept the losing entries until the log grew past them. It now treats an idle
notice in place of the expected fragment as a mismatch, and steps back.

## Refused or unknown

Only the client knows whether an earlier attempt may have got through, so it reports a refusal only if every attempt was
refused or never left. It does not sign again with a later expiry after a refusal: a gateway that lied about refusing could
then order both. It asks a node for the slot before signing instead, at the cost of one round trip every few seconds.

The protocol forgets an id once it has expired, and would call a late repeat `expired` although it is in the log. The API
searches the store before it passes that refusal on, eight searches at a time for each stream.
