# A wait never noticed a promise that lost on a quiet chain

**Found by** the second independent test of the clients, which a model ran.

**How it showed.** `send --wait final` waited out its timeout beside a sound gateway, let the transaction expire, and printed no promise, which was the only evidence for a claim.
TypeScript's `wait` threw `NoAnswerError` after two minutes, where `fate` proved the loss.

**Cause.** Both waited for another entry at the promised index, and on a quiet chain none comes. And a wait that timed out dropped the promise that it held.

**Fix.** After each poll in vain, both look for a checkpoint that has passed the promise and ends before it. Rust then sends the bytes again, and TypeScript throws `BrokenPromiseError`.
Rust had refused any new promise with the index of a broken one, but a vacant index is just where the transaction lands again, so it takes one from a later fragment.
A wait that times out gives its promise: in `Error::Unknown`, in `UnconfirmedError`, and on the standard output of `send`.

**What stays.** `send` that is interrupted prints the id and expiry, and no promise.

**Cost.** One more call to each node every 4 to 5 s of a wait for a promise that is not final. `Error::Unknown` has one more field.

**Tests.** `api::a_wait_sends_again_what_has_lost_on_a_quiet_chain` and `a_wait_that_times_out_gives_the_promise_that_it_holds`, and in TypeScript "a wait throws if the final log leaves the position vacant" and
"a submission that is saved and gets no further gives its promise". I saw all four fail without the fix.

**Cases.** `testing/cases/clients/send-drops-a-promise-lost-on-a-quiet-chain` and `testing/cases/clients/wait-never-sees-a-promise-lost-on-a-quiet-chain` pass, with and without `--control`.
The first had waited for the fate `lost`, and could not set up with the fix: the transaction is back at its index before a block shows the vacancy. It now checks that the final log has passed the fragment over.
