# The retry of a registration was called refused, though the stake was taken

**Found by** an independent test of the clients' fixes, which a model ran.

**How it showed.** Two operators spelt a new zone `East` and `east` within one block, and the second lost its answer. The retry that its command printed
said "the ledger refused it". The release has no such retry.

**Cause.** The retry builds the action anew, with the zone as the latest block spells it and the name that the configuration has. So it signed another
action under the same id. The ledger said that the id belongs to another order, and the command reported that as the order's verdict.

**Fix.** For no order is that answer a verdict. `gateway register` then asks under the zone as typed, and under the name and zone of the key's own entry in
the registry. An id that is taken runs nothing, so this only fetches the verdict. If none fits, the command says that the order may have been carried out
with other details.

**What stays.** After an edit of the name, the retry finds the verdict only if a block lists the gateway.

**Cost.** A few more requests in such a retry. The ledger's rules and messages are unchanged.

**Test.** `cluster::the_retry_of_a_registration_is_not_refused_because_its_zone_or_name_reads_otherwise`. I saw it fail before the fix, on the zone.

**Case.** `testing/cases/operating/register-called-refused-by-its-own-retry` passes, with and without `--control`, in one run of each.
