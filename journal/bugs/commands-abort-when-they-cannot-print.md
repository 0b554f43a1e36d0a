# A command pays, and then aborts because it cannot print

**Found by** the tester `t-clients`, a model: `transfer-pays-and-then-crashes-if-it-cannot-print`.

**How it showed.** With its output on a full disk or a closed pipe, `transfer` paid and ended with SIGABRT and no verdict. A job that ran it again paid twice.

**Cause.** `println!` panics when it cannot write.

**Fix.** No command of `tidewater` uses it, and a lint keeps it out. What a command has done goes to standard error if need be, and its status stays 0. What it was asked to show fails it with an error.

**Test.** `a_payment_that_cannot_be_printed_succeeds_and_says_so`.
