# `tidewater withdraw` printed a secret key

**Found by** a tester of withdrawals, a model. No release has it.

**How it showed.** Given a key file in place of a proof, the command put the whole file into its error, with the seed. Most commands take a key, so that slip is likely, and errors get pasted.

**Cause.** It quotes its input, since a server's refusal often comes in a proof's place. The limit of 200 characters had no effect on a debug format, and a key file is shorter anyway.

**Fix.** It quotes only the first line of input that has no JSON object, and at most 200 characters.

**Test.** `a_running_chain_gains_attesters_who_pay_its_deposits_out_and_stop_a_theft` gives it a key file. The earlier program printed the seed for that input.
