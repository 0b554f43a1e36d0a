# A generation goes back after a sign-off

**Found by** the tester `b-core`, a model, on `f3a07319`. No release had it in this form.

**How it showed.** Three gateways gave up sound records at a plain restart, and the chain waited for a second sign-off.

**Cause.** Since `a306c5f7` a new record's number was the end of the schedule, but after a sign-off it was one above the highest that an answer showed. If all who knew the last number were gone, that was 1.
A peer that had been down later showed the old number, which refuted the current folder.

**Fix.** The number always follows the schedule. It can still go back if two disks of one gateway and all who knew of them are lost within one epoch.

**Test.** `a_generation_rises_after_a_sign_off_though_no_answer_shows_the_last`, and the case `power-cut-needs-a-second-sign-off-after-a-generation-went-back`.
