# Steps of the operator's manual do not run as written

**Found by** the tester "user", a model.

**How it showed.** The TLS steps' `gateway update` lacked `--address`. The line for monitors in `deploy/prometheus.yml` was an error in the file that `join` writes. The doctor's `transfer` lacked three options.

**Cause.** Nothing ran them.

**Fix.** The manual, the doctor's steps, `join` and `owner` give whole commands. Words in capitals are for the reader to fill in. Other messages still name a command without its options.

**Tests.** `every_command_in_the_operators_manual_parses`, which takes a command without options for a mere name. `a_join_that_fails_is_finished_by_the_next_and_the_gateway_saves` runs the transfer that `join` prints.
