# Bug 49: without the ledger, an outage near the schedule's end is not recovered from

**Found by** the independent test that checked a record of clients' requests, which a model ran.

**How it showed.** The ledger was down, and three of eight gateways were down for 42 s. They came back 28 s before the schedule's end, and nothing was saved.

**Cause.** Gateways never leapt more than 16 slots into the last part of the schedule, since clocks that are ahead would strand the chain there. They could not tell that from an outage.

**Fix.** Those that stayed up can: their monotonic clocks have seen the running slot last that long. They wish for the slot that is due, and the restarted ones follow three such wishes, of which one is honest.

**What is left.** If fewer than three stayed up, nothing bears the clocks out, and the chain waits for the ledger as before.

**Cost.** None known.

**Test.** `without_the_ledger_saving_resumes_after_an_outage_near_the_schedules_end` in the simulator. It was seen to fail without the fix.

`testing/cases/clocks/nothing-saved-before-the-schedule-ends` resumes in 0.2 s, with or without `--control`.
