# R15: TypeScript called a transaction invalid on a gateway's word

**Found by** a design review by reading, which a model did. A test with a mock gateway confirmed it.

**How it showed.** A gateway takes a transaction and answers `expiry_too_far`. If this machine's clock is slow enough to agree, the client
threw `InvalidError`, which tells the user to correct it and send anew.

**Cause.** Two opinions, a refusal and the local clock, were taken for proof. Even when both are right, such a transaction becomes valid by
waiting, and its bytes have left.

**Fix.** The check is gone, so the error is `UnconfirmedError`. `InvalidError` comes only before anything is sent.

**Cost.** A caller that signs an absurd expiry itself reads the reason in `error.cause`, not in the error's type.

**Test.** "no word of a gateway ends a submission, whatever this machine's clock says of the expiry", in `outcome.test.ts`. I saw it fail
before the fix. It replaces one assertion of the test before it, which demanded `InvalidError`. It has no case.
