# The Rust client took a distant link for silent nodes

**Found by** an independent test of the clients, which a model ran.

**How it showed.** The user's link had a round trip of 700 ms. With 16 gateways listed, every `send` failed though its payment was ordered (`testing/cases/clients/send-fails-on-a-distant-link-with-many-nodes`).
With a clock that was ten minutes slow, every `send` was refused as expired (`testing/cases/clients/send-on-a-distant-link-trusts-a-wrong-clock`).

**Cause.** A new connection and a call take 1.4 s. A signing dropped each call after 1 s, and then went by its own clock. A submission dropped each after 1.25 s, and gave more only after a whole round.

**Fix.** The next node is asked as soon as before, but the earlier call goes on for 3 s, as in the TypeScript client. The client returns to a node that answers so, since it has a connection there.

| Idea that lost, on paper | Why |
| --- | --- |
| More patience after each silent node | Four paused gateways would use up the timeout of a near user. |
| Add the time that connecting took | A proxy near the user hides it. |
| Let large uploads go on too | [The copies split a slow line](own-upload-taken-for-silence.md). |

**Cost.** A signing that gets no two clocks to agree waits up to 3 s longer for a silent node. A distant user's first transaction goes to two gateways.

**Left.** A transaction of over 4 KiB needs a small call answered within 1.25 s in the first round. From afar that takes the connection which a signing leaves behind.

**Tests.** `a_signing_takes_a_status_that_comes_after_its_nodes_turn` and `a_submission_takes_a_promise_that_comes_after_its_gateways_turn`.
