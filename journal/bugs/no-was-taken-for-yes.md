# `owner sign` and `sign-off` went ahead although the answer was no

**Found by** a model that tried 0.6.0 as a new user (N1.4).

## How it showed

Under `ssh HOST COMMAND`, `owner sign` was given "n", and signed away the whole stake.

## Cause

Both commands asked only at a terminal, each with its own code. They took any other input for a script.

## The fix

One function asks for both, with or without a terminal. Only input that is closed and empty beforehand goes ahead unasked. A `--yes` option would be plainer, but would break every script that follows the manual of 0.6.0.

The first fix took any end of the input for consent. A second model broke it: Ctrl-C at the question ends `ssh`, which closes the pipe, and the order was signed. The command now looks at its input before it asks. A third model saw that a session can also break before the question, so a question that meets a broken pipe is a no.

**Cost.** A script whose input stays open now waits for an answer, and needs `< /dev/null`.

**Tests.** The answers in `tidewater::owners`, and the cases `owner-sign-signs-though-the-answer-is-no` and `owner-sign-signs-when-the-session-is-broken-off-at-its-question`.
