# Followers' trees, and the ledger's news

This is the half of [the followers' streams](followers-streams.md) that decides who feeds whom, and what followers hear of the ledger. Runs are `simulate` on `followers-fifth-bad`: 20 gateways that feed one follower each, 150 followers, the peak's bytes and 20% loss.
Thirty followers go bad at second 2, all 20 at the top among them. The figure is the others' lag p99 in ms, and the target is 250.

## The top places

When the whole top fails, every follower waits for the repair. So the p99 of a short run is nearly the time that the repair takes. Its floor is the time to tell a silence from a pause, and then four legs: the complaint, the place, the cursor and the chunk. That is about 70 + 25 ms, on top of the usual lag of 60.

| Variant, seed 11 | Run | Dead | Slow | Withholding | Complaining |
| --- | --- | --: | --: | --: | --: |
| Complain after three loans in vain (`58c89e54`) | 7 s | 411 | 526 | 537 | 793 |
| The same | 4 s | 443 | 600 | 580 | |
| Complain at the first loan, when all stripes have been silent for 150 ms; the trees' messages are urgent | 4 s | 341 | | | |
| The same at 80 ms | 4 s | 289 | 488 | 678 | |
| The trees notice a silence themselves, and leaves complain too (`a347d2c0`) | 4 s | | | 290 | |
| And a gap counts after two loans, not three | 4 s | 194 | 214 | 224 | 639 |
| And the latest quiet complaint takes the spare place (`a99f615f`) | 4 s | | | | 317 |

The third and fourth rows changed only constants of `58c89e54`, and have no commit. On `f97599da`, with the scenario as it stands and the new seed 21, the four rows are **182, 200, 191 and 229**. Each is a single run.

**The wrong guess** was that the borrower's silence would do. It counts only while no stripe has a gap. But parents fail in the middle of a bundle, so most followers have a gap in some stripe, and never complained of their own. A trace of complaints showed them spread over 250 ms.
So `parents.rs` has its own test: no new chunk for 70 ms and four usual pauses. Only followers just below the top act on it, so a pause of the chain costs each of 64 gateways about 15 messages, whatever the number of followers.

Two more changes were tried on the withholding row, and left out. Not borrowing from parents that are late themselves gave 226 for 224. Waiting 60 ms for a promised loan, and replacing a parent after two strikes, gave 203, but risks needless loans on slow lines.

### False complaints

- **The chain has paused.** A complaint names the end of the follower's log. A gateway heeds it only if it has had more for 60 ms. Otherwise it names no lead, and nobody moves.
- **The follower itself stood still.** Its parent's chunks are then in its socket. They arrive before the gateway's answer, and it declines the place.
- **The follower is slow, or lies.** The design had the old child keep its place by complaining in turn. That would let a liar at the top keep it for ever. So a gateway instead counts each address's complaints of the last minute, beyond two, and drops the noisiest child. Keys count only within an address, so a fleet on one address still mends itself.
- **A liar complains once, at the right moment.** At first it then held the spare place for two seconds, and honest followers were sent to it (639 above). Now a later complaint takes the spare place from a holder that is no quieter, after 60 ms.

What remains is that each address has two free complaints a minute at each gateway. Each costs a stripe about 150 ms.

### Behind NAT

Without a parity stripe a follower needs five places, and with eight each, 62% would have to be callable. Ten for all would restore the half, and make the top of every tree dearer. So a follower has eight, and up to 15 for those that complain or have searched in vain. That is three times the log, as before, and a third must be callable.

## Bulletins

The design passed on a head with unsigned lists of epochs and slashings, and had followers cross-check parents. A bulletin instead carries the proved answer on slashings for **every** block, so none can be hidden. That costs each gateway one more query a block.
No block names its newest epoch. But the inbox always publishes beyond the lookahead, so a bulletin whose epoch ends sooner is a lie.

| A parent could | What stops it |
| --- | --- |
| Forge or strip a bulletin | The relay verifies it from the genesis, and bans the sender |
| Hold it back | Four other parents; then the sample and a gateway; then the ledger |
| Pass each on a little later than the last | The patience runs from the block's own time, and others are asked once a block anyway |
| Replay a second ledger with the same keys | A block counts only if it names the held one as its parent |

There is one bulletin, the latest, with eight blocks. So the relay needs no history and no cursor for them. It has one epoch of about 10 KB among 64 gateways, so five copies for each block of 12 s are 4 KB/s.

Calls to the ledger fell from 0.1 a second to **none** in every simulated run above. A follower still calls at its start, for the time when a block's own disagrees with it, and for the board while its log stands still, so a sign-off reaches it as before.
`simulate` runs the relay's real verification and `settle`'s patience. It still restates the rest of `settle`, which is asynchronous.

## Beside 0.5.0

The first plan had a new follower among old gateways only fetch. That fails twice: a gateway serves under 5 MB/s, and a follower without parents calls itself unready. The design's plan, to join as a leaf, fails where no old follower is left: with 12 places a stripe, nobody need get four stripes.
So `legacy.rs` runs a second copy of the same parents and children under the old messages, and a new follower relays there like an old one. It is off under version 7.

A witness with old followers is simply left out of the bundle's holders. That deleted the stripes from the gateways' spreading.

These runs had the real 0.5.0, eight gateways and 14 followers on four busy cores. Followers were upgraded first and gateways after them, which is the hard order. None had a violation.

| A follower fetches again | Log, MB/s | Lag p50 / p99 / most, ms |
| --- | --: | --- |
| at once only after a full page (`f97599da`) | 4 | 948 / 15,761 / 17,798 |
| also at once when a peer declines; not kept | 4 | 2,966 / 23,921 / 25,822 |
| at once after any useful answer, while it lacks saved fragments | 2 | 78 / 2,712 / 4,288 |

The rates differ because the machine was full, so the rows show only the trend. The cause is in a follower's counters at 2 MB/s: after its restart it had 11 to 25 incomplete bundles, and closed one gap a second. The wrong guess was a gateway's ration.

**Not settled.** `scenarios/upgrade.toml` ran twice at 300 a second, shortened to 125 and 100 s, with its 43 processes on four overloaded cores. No promise broke, and the longest gaps were 72 and 134 ms. The shorter run reported a fault that never fired.
In both, followers lagged by up to 15 to 18 s while the releases were mixed, with a p99 of 9 s. In the second, they were back at a median of 22 ms once all had upgraded. [Three causes](bugs/a-stuck-follower-asks-the-wrong-peers.md) were found later, and the lab starves followers on a full machine. It needs a run on a quiet machine, and one at the peak.

## Size

The relay did not shrink. Without tests it had 3,589 lines. The audits, rests, standby, budgets and requests that went were about 600. The places, bulletins and old trees added about 800, and the streams 1,400.
