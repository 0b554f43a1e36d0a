# A liar can shut the holders of signed promises out, and pay itself

**Found by** the design of [the compensation](../compensation.md), which a model did. No amount can be promised, as this page argues. But [gateways now have places of their own](../every-lost-promise-is-paid.md), so the test below passes, and the last paragraph was wrong.

**How it shows.** A liar signs 250,000 losing promises for transactions of its own, and claims them first. A real holder's claim for a signed promise is then refused, and the liar gets back up to half of its stake. Saved promises have places of their own, and are paid first.

**Why no fix is possible.** Take two runs with the same promises and claims. In one, all senders are real users. In the other, all but one are the liar's, whose keys and transactions cost nothing. The ledger sees the same bytes, so it pays the same. A signed promise needs
nobody but its leader, so the liar can make as many as it likes, and a stake is finite. So whatever a rule guarantees to each real holder in the first run, it cannot afford once there are enough. And whatever it pays them in the first run, the liar gets in the second.

| Rule tried on paper | Fails because |
| --- | --- |
| no limit on places | The holder's share goes to zero all the same, and the liar fills the replicas' memory. |
| a limit for each sender | Keys are free. |
| a lottery for the places | The holder's expected pay is the diluted share. |
| only transactions that settle later | The liar sends its own again, for nothing. |
| only senders with a balance | It shuts out every user without one, and the liar's money is not spent. |
| pay nothing for signed promises | The liar recovers less, and every real holder loses. |

What bounds the harm is in place: half of the stake is burnt before any claim, and a promise that others have signed for is paid first.

**Test.** `a_signed_promise_is_paid_however_many_the_liar_has_signed_to_itself` in `crates/inbox/tests/ledger/slashing.rs` is expected to fail. It also asserts that the saved promise is still taken.

A second model checked the argument, and found no hole. A share for each gateway that countersigns a claim fails too: the liar sends its own transactions through the honest ones.
