# A gateway pays for what it never agreed to

**Found by** the testers "money" and "record", both models (N3.1 and N3.2, with J19 of the journal). Six cases show it. The sums were up to 131 units, but a gateway with no money was left in debt.

The gateway kept an account of its own: an allowance by its process's clock, full at each start, and money set aside for good at admission. The ledger's goes by the log's time.

| How it showed | Fix |
| --- | --- |
| A stall of over 12 s, after which all of the strangers' bytes fall into one slot | The gateway uses the ledger's code, `Allowance`, and the log's time. What is not final counts as if it were to be ordered in a slot that begins now. |
| Each start gave a new allowance | A new process takes all of the log's bytes for its own, up to the time at which it first serves. |
| A newcomer took its funds for unlimited until it had read them under its own id | It keeps the last funds, and looks itself up whenever its id changes. With none, only a founder spends. |
| Refusals after a wait used the balance up for five minutes | A held submission has the type `Funded`, and becomes a `Submission` again only through `refund`. Bytes that expire, lose or are ordered from elsewhere come back too. |
| A restart forgot five minutes of coming charges (J19) | The gateway's own totals go into the file `totals` once in a block, and the next process takes them off its funds. |
| The first leader after a leaver's last slot paid for its bytes | A leaver takes nothing from 500 ms before its end. From version 8 it can also sign for 32 more slots, and its stake waits for those bills. |

The ledger lets paid bytes use the allowance too, and can then charge a stranger's later burst in their place. So a gateway keeps 12 s of allowance of its balance in reserve, which is 19 units at the least price.

## Options that lost

| Option | Verdict |
| --- | --- |
| Start from the tab's `free_from_ms` | It is five minutes old, and the open bills are what matters. |
| One allowance for all bytes, as the ledger has | Trusted users would leave strangers nothing. |
| Let the ledger's allowance gather through a stall | It needs new rules, and mends neither the restart nor the newcomer. |
| Pay only when a transaction is forwarded, so that nothing has to come back | Strangers beyond the allowance would wait out a stall before they are refused. |
| Leaders bar a gateway that cannot sign for their slot (the first try) | Seeds 23, 27 and 33 of `liars` failed: a leaver could not have its promises ordered again when its last slot lost them. |

## The two leads

**A replaced key's debt** is taken from the new key's balance, as a test of `inbox` already says. A comment denied it, and the manual was silent. Both are mended, and the rule stays: the debt is burnt, so the thief gains nothing.
Left as debt, it would make the gateway leave. With no credit for the old key, honest leaders would pay.

**A slot's last total** went to its leader once, and no later total makes up for it. A gateway that a leader shuts out now repeats those of that leader's earlier turns, beside its appeal.
The margin can be a little below what is in flight, which bars a gateway only until that is saved and signed for.

## What is left

- A gateway has its broken promises ordered again even if its allowance is spent. That takes a lie or a sign-off.
- A gateway that restarts within one slot counts that slot from zero, and only its highest total counts, so the leader pays for the smaller part. A second model billed leaders 1.95 MB in six restarts.
  No fix was tried. The new process could take nothing until the next slot.
- Under version 7, a leader still pays for what a leaver has in flight at its end.
- A transaction that is sent to two gateways can be billed to both (J19). The log does not say whose copy it holds.
- While a replaced key and its successor both serve strangers, each counts on the whole of their one allowance.
- A restart forgets up to a block of its charges, and a rise of the price is not foreseen.
- The file `funds` is written in the background, as before. A founder that is killed before its first write, and starts without the ledger, goes by the genesis.
  That is the likely cause of one failure in three runs of `restarted-gateway-forgets-that-it-has-no-money`: 0.6.0 fails in the same way when the file is removed.

**Cost.** After a restart on a busy chain, strangers start with an empty allowance. While nothing becomes final, they get one burst in all.
A transaction costs a few additions and one byte. A fragment with own entries costs one entry in a map. A gateway with users syncs one more small file in each block.

**Tests.** Every simulated run checks that a gateway with nothing waiting has nothing set aside, and that it expects just the bills that it has signed for (`sim/src/budgets.rs`).
In a quarter of the campaigns' plans, some gateways serve only strangers, and their allowances must cover all of it.
`sim::fees` has four runs from `strangers_get_the_whole_allowance_and_no_more` on. There are also `fees::tests::budget`, `what_is_refused_after_a_wait_gives_its_bytes_back`,
`a_leaver_pays_for_what_it_signs_after_its_last_slot_before_it_gets_its_stake` and `a_gateway_that_restarts_remembers_what_it_has_yet_to_pay`.

## What a second model found in the fix

| Find | Fix | Test |
| --- | --- | --- |
| A restart in an outage of the ledger spent the balance again | Own totals were written only on a new block. They now go by time. | The test of `settle` above stops the ledger first. |
| A vote for a higher allowance put a gateway in debt | Each bill has its own slot's terms, and new bytes go by the lowest allowance near. | `each_slot_is_billed_by_its_own_terms` |
| A restart took strangers' free bytes off the balance | Inherited totals pass through the allowance. | `an_earlier_process_leaves_to_pay_only_what_the_allowance_does_not_cover` |
