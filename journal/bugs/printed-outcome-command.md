# The printed command for an outcome did not run

**Found by** the tester "user", a model (N4.5).

**How it showed.** `send` said to run `tidewater outcome ID --expiry SLOT`, which ends in a usage error. `claim` printed the same.

**Cause and fix.** It lacked `--node` and `--genesis`. Both commands now repeat their own, quoted for a shell. A URL's credentials are left out, and the message says so.

**Test.** `a_send_that_is_refused_or_interrupted_says_how_to_learn_its_outcome` expects the whole command.
