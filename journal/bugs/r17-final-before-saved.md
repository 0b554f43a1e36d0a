# R17: `stages` showed `final` before `saved`

**Found by** independent tests of clients' records, which models ran. They saw it now and then.

**Cause.** `saved` is when the answer left the gateway, and `final` when its log passed the index. A gateway that catches up can have the checkpoint first, and so can one whose answer waits for its disk.

**Fix.** No later stage is dated before `saved`.

**Cost.** None.

**Test.** `api::no_stage_comes_before_an_answer_that_the_final_log_has_overtaken`. I saw it fail without the fix. I did not reproduce it on real processes.
