# Bug 5: a gateway that registers again keeps its old id

**Found by** four independent tests, which models ran: of the core, the ledger (8), the operator's tools (1) and the public interface (7).

**How it showed.** After `leave`, `withdraw` and `register` with the same key, the node led no turn and none of its votes counted. It said that it was ready, and its peers took it
for fit, so they armed slots that needed it. Two such gateways and one crash stopped a chain of ten.

**Cause.** The protocol took its id from the first schedule that named its key, and never looked again. A founder met its genesis id on every start from an empty folder.
Peers name a sender by the key's latest id, so its presences counted for the new id while its votes carried the old one.

**Fix.** The id is compared at every new schedule. If it has changed, the gateway goes back to rejoining with the votes that it has, as at a start: it asks for its horizon, and makes a
new voter under the new id. It sends no presence meanwhile, so nobody counts it as live. Its receipts, its log and the ids of recent transactions belong to the key, and stay.

Two more places went by a stale or wrong membership. The gateways to talk to listed a key under both ids, so the node would have answered its own question for a horizon.
And `hears_quorum` counted members of a coming set toward the running set's quorum, so joiners could hide that a quorum was lost.

**What was not done.** The reports suggested building the machine anew as after a skip. That path has no recent ids, so the gateway would order repeats. Exiting needs a supervisor.
Leaving a key out of every send, which was tried first, was the wrong place: the list of gateways is what was wrong, on the peers too.

**Cost.** One round of questions, in slots where the gateway has no duty yet. The node logs `going on under a new id`.

## Tests

Each was seen to fail without its part of the fix.

- Simulator: `a_gateway_that_registers_again_votes_under_its_new_id`, with the node kept running, restarted, and restarted on an empty disk.
- `a_gateway_keeps_its_votes_its_receipts_and_the_ids_of_the_log_under_a_new_id`
- `members_of_a_coming_set_do_not_make_up_the_running_sets_quorum`

Its four cases, from `gateway-that-registers-again-never-votes` to `chain-stops-after-four-register-again`, are right with and without `--control`.
