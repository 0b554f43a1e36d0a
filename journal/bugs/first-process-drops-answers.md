# As process 1, a command ended before it had said what it had sent

**Found by** the tester "public", a model (N1.7).

**How it showed.** `send --pipe` was a container's first process. At SIGTERM, most of 200 saved payments got no answer, so a caller could pay twice.

**Cause.** Process 1 gets no default action for a signal, so a thread stood in for that action. A real default ends when a program listens, but the thread did not, and it raced the command's own handler.
A single `send`, and every order to the ledger (`transfer`, `enqueue`, votes), could lose its id in the same way. `claim` and `withdraw` are safe to run again.

**Fix.** The thread yields once the command listens. A list of the commands that listen lost, since such a list was the cause. It costs nothing.

**Test.** `the_first_process_of_a_container_answers_what_it_has_sent_before_a_signal_ends_it`.
