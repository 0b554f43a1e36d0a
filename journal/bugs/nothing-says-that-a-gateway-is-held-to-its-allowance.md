# Nothing said that a gateway was held to its allowance

**Found by** a model that founded a chain by the manual. One gateway had an empty balance and had refused 2,549 submissions, and another paid for nobody and had refused thousands. For both, `doctor` said "Nothing is wrong", and the log had no line.

No alert could fire either. A gateway stops spending before it gets into debt, and `FundsWillRunOut` ends once the balance no longer falls. A vote for fees also passes while every balance is zero.

**Fix.** `doctor` has a line `fees`, which notes an empty balance or a gateway that pays for nobody, from the time that fees are in the schedule. The alert `AllowanceSpent` fires after ten minutes of such refusals.

The steps for replacing a key also moved the balance only at the end. So the new node had no money for its first six minutes, and the old key was emptied while its slots were still to be charged. They now fund the new key first.

**Tests.** `tidewater::a_running_chain_gains_fees_and_each_gateway_pays_for_its_own_bytes`, and deploy/alerts-test.yml.
