# Keeping the guides true, and old data readable

## What following the guides showed

Each guide was typed into a shell against version 0.1.0, as a wallet developer and then as an operator. Every command worked.
The trouble was in what the program said when something was not right.

| did | got | now |
| --- | --- | --- |
| registered before the stake had arrived | the ledger's refusal twice on one line, as the error and as its source | once, with the cause |
| `gateway show` straight after `register` | "no block so far lists this key", which reads as a failure | says that the next block shows it |
| asked a newcomer's `/readyz` | "not ready" | the reason |
| took the first node of `cluster.json`, a replica, for `log` | a JSON parser's complaint | "it is a ledger replica" |
| verified against another genesis file | "the field `chain` does not match the evidence" | names the other chain |
| wrote `connections = 0`, for "no limit" | a node that starts and answers nobody | refused by `config check` |
| joined by "set a follower up as above" | a running follower with a used folder, and a later step that needs an empty one | the guide starts from a new folder |

Over 140 reformatted copies of a configuration, genesis, key, preconfirmation, host list and scenario were each read correctly or
refused with the cause. A genesis a year old starts within a second. One in the future starts at once too, and settles nothing until its time.

A node had no handler for SIGHUP, so it ended with no log line, and the guide starts it with `&` in a terminal. Treating the
signal as a stop would have undone `nohup`. It is now logged and ignored.

The systemd unit was not run under systemd. `systemd-analyze verify` has no complaint about its settings, and each system call in a
trace of a follower's start, catch-up and stop is in `@system-service`.

A rolling restart of all 8 gateways at 4,000 tx/s over four zones (`rolling-restart.toml`, 32 s, the test profile of 212a268, one
run) had no takeover, and its longest gap was 9 ms.

## Commands in CI

| option | verdict |
| --- | --- |
| tests that do the same as the guides | Existed already. They go on passing when a page is wrong. |
| guides generated from scripts | The pages would be harder to edit, and still need placeholders. |
| a script that cuts the blocks out of the pages (chosen) | 36 s. It replaces only placeholders, paths and addresses, and fails if a block is gone. |

It uses the release archive's program. `cargo install --git` from a local URL was tried once, with the demo, and is not in CI: it
builds everything a second time.

## Old data

Golden bytes for each stored type would miss what matters most in the ledger. A restarted replica applies its Raft entries
again, so a changed *rule* changes the state root under blocks that are already signed. The fixture is therefore whole folders
from a real run with a registration, a slashing and a paid claim, 300 kB packed. It has the replica twice, with every entry and
with a snapshot. The gateway and the follower are started with no ledger and no peer, which could otherwise refill what they had lost.

A wrong guess: the test first expected the follower to have settled all 147 entries. It had been stopped at 145, as 0.1.0 itself
says of that folder. Each node's folder now comes with that version's own status.

That fixture has no takeover by late seals, and is too few nodes to go on. `genesis-2.tar.xz` (434 kB) was added before the late path
was taken out. The programs of `7de8819` wrote it in 16 s, as `tidewater-lab cluster` with 16 gateways, a follower, three replicas and
blocks of 500 ms. The faults were ordered by hand:

| slot | what was done | what the folders hold |
| --- | --- | --- |
| 1 | three witnesses were cut off | an opening on ten late seals, after the grace period |
| 4 | the leader and five witnesses were cut off and saved a transaction; the other ten signed the slot off | an opening on ten seals that sign it off |
| 6 | the holder claimed | five `signed_off` proofs on that opening, and a paid claim |
| 9 | every node was killed, just after one more answer | an entry that is saved and not final, on 7 of the 16 gateways |

The old programs were then started on a copy, each node alone, to record its status, the log and the ledger's state. Seven preconfirmations
are as `send` printed them. The run had its clock set back to May 2025, so that the test finds the genesis in the past on any machine. The
chain therefore also goes on across a gap of millions of slots. No `lost_by_seal` proof is in it.
