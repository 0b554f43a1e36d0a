# Withdrawals on Ethereum

[The ledger pays](withdrawals.md) what attesters sign. Ethereum lacked a way to withdraw, the reports and the proofs. Deposits already become ether, one gwei for each unit.

## Ether that nobody has deposited

Every genesis file so far gave away 10,000 ether to each of its accounts. Ether has no origin, so that cannot be told from deposits.

| Option | Verdict |
| --- | --- |
| Pay until the deposits are gone | The holders of the genesis ether could take everybody's. |
| Let an account take out what was deposited to it | Nobody could withdraw what they have earned. |
| Track a backed share of each balance | More state for each account, and a rule for splitting it in every call |
| Make deposits a token | Version 6 has promised ether. |
| **Refuse all withdrawals until the genesis ether is backed** | Built. It is one comparison, and a chain that began with none never meets it. |

The contract's balance, less what was withdrawn, is the backing. So a deposit to its address backs, and so does giving ether up. Burned fees would count too, but the contract cannot see them, and erring that way only leaves deposits over.
The default devnet keeps Hardhat's accounts, whose ether is 100,000 times what its ledger's funded key has. So withdrawals need `--unfunded`.

## A contract, and not a kind of transaction

A transfer to a special address would need no code. But it could not refuse a bad key or a part of a gwei, and contracts could not use it.

A new genesis file has the contract, so such a chain's blocks are still valid for stock ethrex. An older chain gets it at the start of its first block of version 7.
The sum of the genesis ether is appended to the code. People edit the balances in that file by hand, which would leave the sum too low. So each engine adds them up itself, and replaces code that differs.
My first version did so only from version 7, which would have let an edited file's ether be listed before that and paid after.

## Reports

An attester objects to a result that its own reports have passed over. The adapter's driver begins again at `safe` after any failure, and could pass over a settled block.
So the reports come from a process of their own, which walks the engine's `finalized` blocks by number, and waits while the engine replays.

The engine keeps 128 blocks' states, and settlement can trail by more. Logs would do, but a start would read every block that has any. So the contract keeps a list with each entry's block, and any later state has every settled prefix.
The supply is what blocks have credited, less the withdrawals. It is too high by the fees that were burned. What keeps the genesis ether in is the contract, and not that figure.

## Checks

- `evm/ethrex/tests/withdrawals.rs` compares the contract's refusals with the ledger's for all 14 encodings of weak keys and their neighbours.
- `withdrawals.test.ts` goes from a deposit to the balance on the ledger, across a restart of the devnet.
- `ether-leaves-rightly-while-engines-and-attesters-fail` needs both of two attesters for each result, and ends with every gateway refusing.
