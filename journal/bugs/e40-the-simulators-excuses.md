# E40, W12: the simulator excused too much

**Found by** a reading of the checks against their history, which a model did.

## How it showed

No run failed, and that was the fault. These are the oracle's excuses that changed:

| Excuse | Was | Is |
| --- | --- | --- |
| A wrong index | Any answer in a slot that lost a saved fragment, and any answer from the log in such a run | Only an entry of that fragment, or of an unsettled ancestor |
| A saved fragment loses to its rival | Any witness or later leader had any fault | A later leader had one, or too few sound holders were left to have saved it |
| A stall under a lasting fault | Any ledger outage beside it | None. A schedule that ends shows as no slot to run, which was a condition already |
| A slot that starts too early | Any clock jump in the plan, even backwards or on one follower | The sum of the forward jumps that a third of the gateways have had |
| A gateway does not claim | It had lost power, in every other life | Not at all, since [promises are synced](e15-promise-leaves-before-its-record.md) |
| A lost transaction is not ordered again | It expired before the next slot of the log | Up to its expiry, the log grew for under half a second in all, and for no whole slot, while its gateway and the leader had no fault |

## What went wrong on the way

- The first rule for indexes named only fragments with enough receipts of their own. `a_sign_off_restarts_the_chain_after_random_losses` failed, on two promises in a fragment that a
  descendant's certificate had saved. Those are lost with the descendant, so the rule follows parents.
- The last row began as a suspected bug. Seven of 4,000 runs with [long faults](e41-what-the-checks-never-tried.md) had a transaction that lost its place and was never ordered again. In six the gateway was under a fault until the
  transaction had expired. In the seventh (seed 100001805) the only slot before the expiry was adopted by a takeover and never ran. The old rule assumed that no fault outlasts 20 slots. So this excuse got wider. It needs a fault of that very gateway or of those on duty. At first a short one in each slot would do, which a reviewer, a model, found too wide. So the healthy time is added up as well. Those on duty came with seed 100023510, where half of the set died for 400 s, 90 ms into the only such slot. A slot counts from when it was due, since in seed 100023748 of `crashes` one opened after a pause of 70 s and ran for 5 ms.
  A first version also excused any slot whose opening had too few receipts, with no fault at all. An independent reader, a model, found that.
- Seed 100770211 of `liars` demanded a claim of a gateway that was cut off from the ledger through the only window of a genesis 2 chain. Other faults of the gateway excused that already, and this one had never met a lie.
- For a time a transaction could overtake if a gateway had forwarded it while lying. That excuse went with [its bug](a-third-gateway-changes-a-connections-order.md).
- Two tests in which every disk is lost relied on the old rule for indexes. Simulated nodes cannot fetch the settled log, so they promise its indexes again. Those tests name that kind of violation as one that they leave out.

## What stays

- A liar stops hiding its seals after 3 s if no takeover is possible without them. That wait is E10's, and the condition is computed from the record.
- `liars` has at most two gateways that lie as witnesses or lose a disk. That is the protocol's limit, and `a_third_lying_witness_can_lose_a_saved_fragment_and_the_run_says_so` shows the third.

## Test

`sim::a_lost_fragment_excuses_no_other_wrong_index` gives 4,675 answers of a run with a sign-off a wrong index, and demands a violation for each. With "any loss excuses any index" put back, it found none.
`sim::a_short_fault_in_every_slot_excuses_no_lost_transaction` covers the last row. The other rows have no test of their own. All earlier runs pass under them, on their seeds.

It costs the product nothing.
