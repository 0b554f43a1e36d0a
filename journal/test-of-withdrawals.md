# A test of withdrawals

A model that wrote none of [the withdrawals](withdrawals.md) tried to break them on the real programs, on four shared cores. No money was lost, paid twice or stolen.
It found one way in which all payments stopped for good, and four lesser bugs.

| Bug | Found by |
| --- | --- |
| [Every attester's engine died at the same slot, and again at each start](bugs/exchange-dies-at-a-page-of-two-epochs.md) | the fault test |
| [A false state root was not held](bugs/false-state-root-is-not-held.md) | reading |
| [An attester ended well and left a hold](bugs/attester-leaves-a-hold-behind.md) | bad input |
| [A secret key was printed](bugs/withdraw-prints-a-key-file.md) | bad input |
| [Ordinary input was refused or misread](bugs/withdrawals-input-as-people-save-it.md) | bad input |

## Promises, and how they were checked

Four users deposit, pay each other and withdraw, through the queue and through gateways. Two payers race to bring every proof. All answers are recorded.
A model of the exchange, in `testing/cases/lib/bridge_kit.py`, then replays the settled feed.

| Promise | Check |
| --- | --- |
| Money is conserved, and nothing is paid beyond the deposits | Each user's balance and the deposits are the model's to the unit, and the totals add up. |
| Nothing is paid twice | So too, and no number is called paid twice. |
| A deposit is made once | The feed's messages are exactly those that were answered, also where the printed command was run after a lost answer. |
| A true withdrawal is never lost | All of the model's are paid in the end. |
| Nothing false is paid while an honest attester is up | A thief brings its proof twice a second, during a hold, after the dispute, after a restart of all replicas, and after the vote. |
| A minority of attesters may fail, and a vote ends a dispute | Payments go on after each fault. |

| Run | Messages | Withdrawals | Outcome |
| --- | --- | --- | --- |
| `withdrawals-stay-right-while-nodes-fail`, before the fixes | 431 | 384 | The money was right. 4 deposits and 1 payment met a ledger that was down. The check of the other traffic failed, see below. |
| The same, founded by 0.5.0, before the fixes | | 81 | **Payments stopped**: the first bug. |
| The same, founded by 0.5.0, after the fixes | 640 | 429 | Right, beside 208,170 entries. 3 deposits and 1 payment met a ledger that was down. |
| `withdrawals-stay-right-beside-lying-leaders`, with the feed's fix and no other | 103 | 94 | Right, with two leaders slashed and one attester on a feed that rewinds. |

In the first run, repeats of settled transactions seemed to get no answer. The cases' reader of the binary stream did not know that a block is 48 bytes longer once a message has been queued. It does now.

## Single steps and bad input

- The manual's steps work as written. With every gateway's admission service refusing all, a withdrawal through the queue was paid.
- 23 altered or misplaced proofs, 13 altered reports, 6 bad votes, 6 odd deposits, 5 bad calls of `tw_withdraw`, and 42 variants of the two files as people save them. None moved money that it should not have.

## A holder that dies

An attester that dies while it holds a result blocks all later ones, until it runs again or operators vote. Every start places a hold, so this is likelier than it sounds.

It stays so. A hold that lapses would cost one delay, as the vote does, and operators want to replace a dead attester anyway. And a lying majority that can crash the honest attester's machine
would then only have to wait. What was wrong is that the hold was silent. The manual now says it, and `attest` fails if it leaves one.

## Fees and old replicas, by reading

- Fees cannot be turned on. Every genesis file passes `Genesis::from_json`, and every vote passes `Action::check`, an owner's too. A leader of 0.5.0 refuses any vote for version 7. A genesis file with fees was tried, and refused.
- Under version 7 anyone can send `Totals`. With no bill open they are refused before the log. The items `price` and `tab` can be asked for, and are absent.
- No command was found that panics a replica. The divisions by a delay, a price or a rate rest on the checks of a vote or a genesis.
- Before the adoption, the new commands are refused before the log, a batch keeps its bytes, and both programs come to the same verdict on a vote. In the runs above, a replica of 0.5.0 kept pace beside the order.

## Open

- No metric or alert shows a dispute, a hold, or results that have stopped coming. Somebody has to watch `tidewater bridge`.
- Against a leader of 0.5.0, `attest` says only that "the request is malformed", and keeps trying.
- Not tried: a sign-off, a restore of most replicas, and the Ethereum engine.
