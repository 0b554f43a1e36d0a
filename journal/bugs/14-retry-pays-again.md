# Bug 14: a transfer that failed had paid, and its retry paid again

**Found by** the independent tests of the clients and of the public interface, which models ran.

**How it showed.** The user's line dropped just after the order left. The command said only "the ledger is unavailable". Run again, it
took the next nonce and paid again.

**Cause.** The command could not send the same order twice, and did not say that the outcome was unknown.

**Fix.** Orders have [ids](13-equal-transfers-paid-once.md). When the outcome is unknown, or SIGINT or SIGTERM comes, the command prints
itself with `--order ID`. That pays if the first did not, and reports the first's verdict if it did, however often it is run. The `gateway`
commands do the same.

**What stays.** SIGKILL prints nothing. Once 16,384 later orders have pushed a verdict out, the retry pays nothing and says that it cannot tell.

**Cost.** One flag.

**Test.** `tidewater::the_retry_that_a_failed_transfer_prints_pays_exactly_once` loses the request or the answer, lets the command time out or
interrupts it, makes an equal transfer in between, and runs the printed line twice. I saw it fail on the released program.

**Case.** `testing/cases/clients/transfer-fails-but-pays-and-its-retry-pays-again` passes, with and without `--control`. The command still gives up after
10 s, within that case's cut. The case asks only for a warning, and the test checks the rest.
