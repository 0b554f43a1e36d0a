# Withdrawals

A trial as a chain's engineer found that a deposit could never come back, and that a balance could be checked only by replaying the log.
Tidewater executes nothing, so somebody has to tell the ledger what the engine owes. Those are the **attesters**. Nothing here touches a gateway's saving path.

## Terms

From version 7, `Terms.extension` is empty or the Borsh of `Money { attesters: Attesters?, fees: Fees? }`. A genesis can have `money` too.

```
Attesters { keys: [Key], delay_blocks: u64, round: u32 }     1 to 32 keys, ascending, none of small order; a delay of 1 to 1,000,000, a day by default
```

A **mandate** is the time during which the newest epoch has the same `Attesters`. Its number is the height of the block that began it, or 0 from the genesis, so none comes twice.
`round` means nothing. Raising it lets a vote begin a new mandate with the same keys.

## State

```
Bridge { mandate, attesters, deposited, stopped: (dispute | vote)?, holds, payable: Result?, waiting: [(Result, ripe_height)] }
Result { slot, state_root, count, withdrawals_root }         the engine after the feed's block of `slot`, and all `count` withdrawals so far
Paid   { page, bits }                                        one bit for each withdrawal's number, 1,024 to a page
```

These are items under the block's state root, so clients prove them. Beside them the ledger keeps each attester's last 64 results that have no majority yet.
A leaf of `withdrawals_root` is `tagged("withdrawal", { number, to, amount })`, at place `number`.

## Commands

| Command | From | Taken if | Does |
| --- | --- | --- | --- |
| attest | an attester, signing `tagged("attestation", { attester, mandate, finding })` for the purpose `ledger` and this chain | the mandate is the running one, no dispute stands, and the last block's tip is in a slot above the result's | If any result held for that slot differs: **dispute**. Else, if the slot is above the attester's last and the newest accepted: counts it. More than half **accept** it. |
| object | the same | the same | **dispute** |
| hold, lift | the same | the same; a hold's slot is above the attester's last, and a lift names its hold | Results from a held slot on stay waiting. |
| withdraw | anyone, unsigned | nothing is stopped; the path leads to the root and count of `payable`; the bit is clear; the amount is above 0 and within the deposits' balance; `to` is not of small order, and ends with the least balance or more | sets the bit, and moves the whole amount from the deposits to `to` |

- An accepted result waits `delay_blocks`, rounded up to a multiple of a 32nd of that, and then becomes `payable`. A later one with the same `ripe_height` takes its place, so at most 34 wait, or 64 behind a hold. Blocks count the delay, so a ledger that is down uses none of it.
- A **dispute** stops payments and results for the rest of the mandate.
- Payments also stop from the block that finds a quorum's votes for other `Attesters`, since that order can wait long behind a change of version. Calling it off ends that.
- **A new mandate voids every result**, payable or not, and the dispute. Only the bits stay. A later root covers all withdrawals so far, so true ones lose one delay and nothing else. That is the longer of the old and the new one.

## What an attester does

The engine reads the feed at the level `settled`. After blocks of its own choice, which must follow from the feed alone, it prints the slot, its state root, its supply, and its new withdrawals with the count of all.
`tidewater attest` does the rest, for an engine in any language: it keeps the list, signs, and reads the `Bridge` in every block.

Conflicts at one slot are not enough. A lying majority would sign a slot that no honest attester signs, or one from before its restart. So an attester **objects** to any listed result, at or below its own newest slot, that is not its own.
Below the first slot that its engine has reported since its start, it can check only that the withdrawals are a prefix of its own. A result that passes that pays nothing but true withdrawals.
What it cannot check by half the delay, it **holds**.

## Why the invariants hold

| | |
| --- | --- |
| Money is conserved | A payment is one debit and one credit. |
| Never twice | The bit is by number, is set in the same command, and outlasts mandates. A repeat after a lost answer is told that it has been paid. |
| Never beyond the deposits | Only the deposits' account is debited, and it cannot go below 0. |
| Nothing false is paid | It takes a majority, and then a whole delay in which no honest attester objects or holds, and no quorum votes. |
| Lying gateways, rewinds, sign-offs | Results are about settled blocks, which never change. Attesters and `tidewater withdraw` talk to the ledger directly. A queued message forces the withdrawal into the engine. |
| Crashes | The ledger's state is in its snapshots. An attester stores nothing: its results are a function of the log, so it cannot contradict itself. |
| Changes of the set and of keys | Attesters are not gateways. Their keys change by a vote, and a signature of one mandate is void in every other. |
| Adoption | Both commands need version 7 in the newest epoch, and a replica of 0.5.0 stops at the block that publishes that. Until terms have `Money`, there is no new item, and snapshots keep their version and bytes. The leader checks a vote's `extension`, and applying it does not, since 0.5.0 stores any for version 7. |

## What is trusted, and the bounds

- **A majority of attesters can take all deposits** if no honest one is up during a delay and the operators do not vote. **So can a quorum of operators**, by naming their own. The ledger cannot tell that from a rescue.
- One attester can stop payments until a vote replaces it. It gains nothing by that.
- The ledger knows only the sum of the deposits. `attest` refuses a report whose supply and withdrawals exceed all deposits, so an engine with money of its own gets no signature. One that renumbers its withdrawals spends other people's. A true withdrawal whose number a false one has used is lost.
- A withdrawal too small to open an account waits until that account has money. Otherwise anyone could open accounts for one unit each.
- Only a command that changes something reaches Raft: one for each withdrawal, and three for each attester and settled slot. The bits grow by 128 bytes for 1,024 withdrawals.

## A second reader's attempts

Another model tried to steal with the first version of this page (7a7ced98), by reading it.

| Attempt | Outcome |
| --- | --- |
| Sign a slot beyond the honest attester's engine, which is slow or stuck on a poison transaction | **It worked.** Holds are the cure. An objection would do too, but every slow restart would then need a vote. |
| An engine with genesis balances | **It worked**, since the page only warned of it. Comparing withdrawals with deposits would catch it only once the deposits are gone, so reports carry the supply. |
| Debit a user for what the ledger never pays | One check for engines, in both libraries. |
| An engine resumes and prints only new withdrawals | With none new, `attest` would have objected falsely. Reports carry the count. |
| A million withdrawals of one unit | Capped at 256 a block, but only below the least balance. A cap on all would let 21 cheap withdrawals a second keep everyone's money in. |
| A quorum names its own attesters with a delay of 1 | The old delay still applies. That gives notice, and is no defence. |
| A needed attester trails by more than the ledger keeps | Raised from 16 to 64. Rejected: the quick one holding back, which deadlocks if the slow one restarts beyond those slots. |
| The payable result changes under a proof | Rejected: keeping several roots. It changes at most once a block, and the refusal says to get a new proof. |

## Checks

- `withdrawals::random` has two lying attesters of three, a slow honest one that restarts, replayed requests, restarts of the ledger and votes. 150 seeds pass. It catches a missing bit, ignored holds and a missing check of prefixes. Only the directed tests catch a signature of another mandate.
- On a chain that 0.5.0 had founded, a replica of 0.5.0 kept pace for six blocks beside an order for version 7 with attesters. After its upgrade the order took effect, and a deposit made under 0.5.0 was paid out.
- The manual's steps take 49 s from a new devnet to a paid withdrawal.
- [Another model has tested it](test-of-withdrawals.md) on whole nodes, under faults.
- [Ethereum](ethereum-withdrawals.md) has its own side.

## Options

| Option | Verdict |
| --- | --- |
| Results at the tip of a ledger block | That lies inside an engine's block, where Ethereum has no state root, and a feed does not tell every tip. |
| A grid of slots in the terms | One more setting, and attesters would still have to object to what they missed. |
| Pay in order, with a counter in place of bits | One withdrawal that cannot be paid would block all others. |
| A vote that voids only some results | Operators would have to agree on which, in a hurry. |
| A fee out of each payment | Small withdrawals would be lost, and a vote on `stake` would change what is owed. |
| Fraud or validity proofs | The ledger would have to execute. |
