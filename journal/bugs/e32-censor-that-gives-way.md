# E32: a censor that gives way on every appeal keeps its turn

**Found by** its authors, who had written it down as a limit. No run had shown it.

**Cause.** A gateway gave up on a leader only while a transaction was passed over. A censor that ordered whatever was appealed was cleared each time, so a quorum never gave up at once, however many gateways it censored.

**Fix.** The verdict stands until the slot ends. We took one sighting for proof, since a sound leader never passes a transaction over. But [a user could fake one](user-deposes-leaders-with-repeats.md), which had to be mended too.

**What is left cannot be told from a false accusation.** Say that the leader censors at fewer than a quorum of gateways, and orders all that they appeal. Any other gateway sees appeals, forwards them, and sees them ordered.
It sees just that if the leader is sound and the appellants never forwarded those transactions. Nothing shows that the leader received a piece, unless it chooses to say so. So a rule that deposes it
lets the same minority depose every leader. We dropped "three appellants are enough" for that reason: three liars anywhere in the set could then stop the chain.
Such a leader's victims are ordered at the rate of appeals, and in full by the next leader.

**Cost.** A false verdict also stands until the slot ends. It still takes a quorum of them to depose a leader.

**Test.** `a_leader_that_passes_over_transactions_is_appealed_against_and_given_up` asserted that giving way clears the leader, and asserts the opposite now. It was seen to fail without the fix. The fix was not run on whole nodes.

`a_leader_that_censors_at_one_gateway_delays_nobody_for_long` in the simulator shows what is left, and is expected to fail. The liar keeps its turn, and its victims wait for up to 1.3 s.
A first liar that only dropped that gateway's messages delayed nobody, presumably because it took the witnesses' copies.

A second model checked what is left, and found no hole. Appeals have since [become slower](a-third-gateway-changes-a-connections-order.md), so the 1.3 s are from before that.
