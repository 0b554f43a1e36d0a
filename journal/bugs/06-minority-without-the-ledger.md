# Bug 6: a minority without the ledger stops the chain

**Found by** the independent test that checked a record of clients' requests, which a model ran.

**How it showed.** Three of ten gateways lost only their way to the ledger. From the end of their schedule on, nothing was saved through any gateway. Every peer showed as `up`.

**Cause.** A gateway called itself fit unless it lacked a fragment that it knew to be saved. Beyond its schedule it can check no certificate, so it knew of none.
The others armed a slot with all three as witnesses, which could neither save nor be passed.

**Fix.** Two parts, of which either keeps this chain going.

- Nodes [get signed epochs from each other](e2-no-schedule-no-proofs.md), so these gateways go on with their duties.
- A gateway that still has no further epoch says that it is unfit, and its peers' statuses show that. It says so in its last second, which is before the others choose
  the next slot. Slots can start early, so it also does once its last slot runs, or once three peers wish for a slot beyond it.

**Not done.** The schedule's end in each presence would be exact, but changes that message. Being unfit 16 slots early would stop every chain 32 s before the end of its schedule while the ledger is down.

**Cost.** With the ledger down for all, no takeover starts in the schedule's last second.

**Tests.** `saving_goes_on_while_a_minority_cannot_reach_the_ledger` in the simulator, where saving stopped for up to 26 s without the fix. With only the second part its longest gap was 27 ms.
`a_gateway_says_that_it_is_unfit_before_a_slot_beyond_its_schedule_can_be_chosen` was seen to fail without that part.

`testing/cases/saving/chain-stops-when-a-minority-loses-the-ledger` has no gap in saving, with or without `--control`.
