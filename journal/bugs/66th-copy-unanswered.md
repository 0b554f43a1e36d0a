# The 66th copy of a waiting transaction got no answer

**Found by** the project's own work on repeats, by a model, which wrote it down as a limit.

**How it showed.** While a transaction waited, as it does through a takeover, a gateway kept 65 tickets for it. Later submissions timed out as `unknown`, also if the
first 65 had long given up. So a client that retried often, or a stranger who had seen the bytes, took the answer from the one that still waited. I showed it in a test of the protocol only.

**Cause.** The protocol does not hear when a caller gives up, so the list needed a bound, and it kept the oldest.

**Fix.** Each transaction still has 64 sure places. All further repeats share 2^20, and when those are full each transaction loses its older half. Half of that is more than
the API lets wait by default. Refusing a copy was no option, since the transaction is then ordered all the same.

**Cost.** 8 MiB of tickets at most, and a longer turn when a fragment answers that many.

**Test.** `protocol::every_copy_of_a_waiting_transaction_is_answered_and_a_flood_of_them_keeps_the_newest`. I saw it fail with the old bound.
