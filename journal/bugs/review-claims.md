# Three faults in claiming

**Found by** a design review by reading, which a model did. None was shown on real processes.

## `tw_claim` refused for good a claim that had just become payable

If the leader's window had closed, the node reported the witnesses. When another report reached the ledger first, its own was refused as a repeat,
and it passed on the final `WindowClosed` from before. It asks the ledger again in that case. The test is
`a_claim_is_not_refused_for_good_when_its_proofs_have_just_opened_a_stake_by_another_way`.

The gateways' claimant had handled that race, and the two had drifted in other ways. Which proofs follow from a lost promise is decided in one place, `Scene`.

## A gateway dropped a lost promise after a day's stall

It kept one for a day of slots, while the ledger counts that day in blocks. After a longer stall the promise got one try. It is kept for a day of blocks from when the gateway
first looks at it. A restart begins that day anew, which costs only room in a book that is bounded.

## One promise held up all later ones

A round ended at the first promise whose pages could not be read. It goes on unless the ledger has stopped answering altogether.

The test of both is `crates/claimant/tests/waiting.rs`. It failed when a round ended at the first error, and the test of `tw_claim` when the ledger was not asked again.
The count in slots was not put back to see it fail.

## Calls to silent witnesses held claims up

A later reading, which a model did, found that the claiming thread waited up to 5 s for the witnesses of each hidden slot, and sent them long claims on the path that is too small for those.
The calls run beside that thread, one round for each slot at most, and go as the client's do. `a_silent_witness_holds_up_no_other_slot_and_is_not_asked_twice_at_once` passes claims on to sockets that never answer. It fails if `pass_on` waits for the calls, and without the limit of one round for each slot.

A further reading suspected that a claim is lost if it comes while its slot's calls are out. It is not. The claimant keeps one claim for each hidden slot and passes it on again after every block until a stake pays,
which `a_saved_promise_for_which_the_gateway_finds_no_culprit_goes_to_its_signers_in_each_round` shows. One is enough, since the witnesses are asked only for the slot's opening.
