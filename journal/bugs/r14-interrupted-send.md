# R14: an interrupted `send` left no id

**Found by** a design review by reading, which a model did. Tests confirmed it for TypeScript, and the command had no signal handler.

**How it showed.** Ctrl-C or `timeout` ended `tidewater send` with the transaction on its way, and nothing to ask `outcome` about.
TypeScript's `send` threw the signal's reason, without the bytes that it had signed.

**Cause.** Only a submission that ended by itself reported its doubt.

**Fix.** On SIGINT or SIGTERM the command prints the `outcome` line and fails. TypeScript's `send` throws `UnconfirmedError` if its signal
fires after the signing. SIGKILL, or dropping the Rust future, still leaves nothing: a program that must survive those calls `sign`, stores
the bytes, and calls `submit`.

**Cost.** A TypeScript caller that aborts a `send` sees `UnconfirmedError` in place of `AbortError`.

**Tests.** `tidewater::a_send_that_is_refused_or_interrupted_says_how_to_learn_its_outcome` fails on the released program, at its first round,
which is the refusal. I saw TypeScript's "a send that is interrupted gives the bytes that have left" fail before the fix. It has no case.
