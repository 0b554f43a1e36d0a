# TypeScript could drop an epoch that it had just used

**Found by** the tester "clients", a model, by reading. Only the test below has shown it.

**Cause.** The verifier keeps 256 epochs, and dropped the one that it had learnt first. A reader that is far behind learns the present epoch first. So it could lose that one between a page's check and the caller's question for its rules, which then threw.

**Fix.** It drops the one that was used longest ago.

**Test.** "an epoch that has just been used outlasts older ones".
