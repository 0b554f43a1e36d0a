# A safety core that speed work cannot reach

## The problem

The saving path is about to be replaced. Until `05333524`, the rules on what may be signed shared one `Context` with it, which handed the secret key
and the journal to about 25 files. A review found six safety rules that lay in the data path, and that a rewrite could lose with no compile error.

## What was built

`91ec0819` moves 2,300 lines into `crates/safety`. The key is private to it.

| Rule | Before | Now |
| --- | --- | --- |
| A slot is opened once, and not after a restart. That is why a leader needs no sync. | A field of the candidate, and a check in the gateway's loop | Only `Voter::open` makes a `Proposer`, which also refuses to sign after a closing or a seal |
| A vote leaves only after its sync | Each caller had to choose `after_sync` over `send` | Votes come as `Unsynced`, which only `Core::release` opens |
| Arming and sealing need a quorum's wishes | The pacemaker counted them, and the voter took any slot | The voter takes an `Agreed`. The count lies beside the horizon's, whose other half it is. |
| Every header and vote passes the accuser | A match with a wildcard | The match lists every message, and the linter denies a wildcard |
| A filled-in fragment's entries have had their signatures checked | Trust | **Still trust** |
| An answer's Merkle path is checked, and `relies_on` keeps a connection's order | In the outbox and the intake | **Still there** |

The last two rows are in code that the new saving path deletes. A type for checked entries would have had to pass through copies, parity, lending and
supply, so it comes with the path that replaces them. For the same reason the old data path was not moved into a crate of its own.

Two statements still leave without the gate. A gateway repeats receipts for fragments that have lost, which its last receipt already vouches for. And a wish
is not signed, so no type can keep it from being sent early; the core only says when it is on disk.

## Options

None of these was timed, since no work was added or removed.

| Question | Option | Verdict |
| --- | --- | --- |
| Shape | One struct with the chain, the voter and the witness inside, and six calls | The old data path borrows the chain and the context apart in most of its functions, so all would have been rewritten twice |
| | Plain structs that take a `&mut Core` | Chosen. `Context` dereferences to `Core`, so most files changed only in their imports. |
| The gate | The core queues each vote with its receivers | It would know routes, or be generic over them in every signature |
| | An opaque value that the caller queues | Chosen. A caller that forgets it sends nothing. |
| Order of effects | Hand all stores over at the end of a poll | Probably safe, but the runs could then not be compared line by line |
| | Drain them before each other output | Chosen |

## That nothing changed

`tidewater-lab sim --trace` on 40 fresh seeds of each mix, from 802,000,000: all 120 traces, 51,275 lines, were the same before and after.

Two outputs did change places. A leader now stores a fragment before it sends it, and a witness before it passes one on. I expected that to move the traces,
and it did not. It does show in `simulate`, which charges for each output: six seconds of `failover` saved the same 239,696 transactions with the same
median, and the p99 went from 76.5 to 76.8 ms.

## What the tests showed

Several unit tests had been reaching into the rules: they set the list of armed slots, marked fragments valid, and swapped the key. They now arm through
a quorum's wishes, and build openings with real votes. Their assertions are the same.

The first gate kept the highest sync that it had been told of. A test that reports "all syncs so far" as the largest number then released a later statement
early. Syncs end in order, so the gate keeps the last.
