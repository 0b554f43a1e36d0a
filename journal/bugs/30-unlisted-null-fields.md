# Bug 30: `verify` accepted unlisted fields that were null

**Found by** the independent test of the clients, which a model ran.

**How it showed.** A preconfirmation with an extra field of any name and the value null was "valid".

**Cause.** The check compared each field with what the parser had understood, and indexing JSON by a missing name gives null.

**Fix.** A missing name is a difference. Only `sender` and `transaction`, at the top, may be null in place of absent.

**Cost.** None.

**Test.** `api::an_unlisted_field_is_refused_even_if_it_is_null`. I saw it fail before the fix.

**Case.** `testing/cases/clients/verify-accepts-unlisted-null-fields` passes, with and without `--control`.
