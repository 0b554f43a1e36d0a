# A submission ends with no answer, or a false one

**Found by** the testers "record" and "clients", both models (N4.1, and J9 of the journal). Five cases show it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A repeat of an appealed transaction got no answer once the allowance was spent | Admission dropped the ticket, since a refusal would be untrue and the protocol had no third answer. Older repeats beyond a million went the same way. | `Output::NoRoom`. A call hears `unknown` and a stream tries again, as the API already did for its own lack of room. |
| That gateway then said `pending` until the expiry | `pending` came from a note that only an answer clears. | It asks the protocol, by `Machine::holds`. |
| Calls timed out after a skip ahead (a lead) | The new machine has no tickets. | The driver ends all waits, and the gateway refuses nothing until it is ready again, as after a start. |
| A repeat was refused while its first copy waited in line, and was then ordered (J9) | Only forwarded transactions counted as held. | Those in line count too. |
| Waits for `final` and `settled` did not hear of a cut | The second wait read no replies. | The whole wait is raced against the cut. |
| A repeat that came after the cut waited out its timeout (the tester "record" of 0.6.0's bug round, a model) | It joined the held transaction, so that clients would not circle while the whole chain stands still. New transactions make them circle anyway. | It hears of the cut at once. |
| Stored payments came back `unknown` | Each search of the log costs 64 KiB of the read rate, and failed beyond it. | The searches wait in line for the rate, and leave half of its burst to other calls. |

**Options that lost.**

- A ticket that answers when it is dropped. It needs a shared counter or a channel in each transaction, on the saving path.
  The outbox instead gives tickets out in one place, and asserts where it expects none.
- Letting the repeat join the adopted item without paying. That item is for the running leader only, so the ticket would still need an answer at the slot's end.
- Reserving the read rate ahead for each repeat. Calls that time out would leave a debt that fails the client's other reads.

**Cost.** Two more lookups for each refusal, and none for a transaction that is taken. `tw_outcome` takes the protocol's lock for a transaction that this gateway has seen.
A transaction that still waits for the admission service is `unknown`, where it was `pending`.

**Tests.** In every simulated run, each gateway must hold what it has not answered, four times a second (`sim/src/tickets.rs`).
In `saving`: `a_repeat_of_an_appeal_that_the_allowance_does_not_cover_is_answered_and_not_held`, `a_repeat_of_what_waits_in_line_is_not_refused` and `a_pile_of_repeats_loses_no_ticket`.
In `api`, the six tests from `a_transaction_is_pending_only_while_the_gateway_holds_it` on. In `node`: `a_skip_ahead_ends_the_waits_of_the_clients`.

## What a second model found in the fix

- A gateway that started cut off, and a repeat that had expired, still waited for `settled`. Hearing no quorum now counts as a cut, and both kinds of repeat ask.
- The first fix also told the API that a transaction in line is known. Its repeats then passed the admission service's refusal, and kept each other waiting until the expiry. That is taken back.
  So the client's limits or the service can still refuse the repeat of a transaction that has not been forwarded, as the manual allows.
