# A bucket's error text reached the public status

**Found by** a model that swapped the id and the secret in a credentials file, beside a mock that repeats the id in its refusal.

**How it showed.** `tw_status` of a replica had the secret in `fault`. Readers of old entries got the same text.

**Cause.** The library's errors hold the body of the answer, and they were passed on as text.

**Fix.** A bucket's error is put into the program's own words where it arises: the status, and the S3 code if that is one of a fixed
list. So no caller has the text, and neither has the log. Filtering at each output would have missed the next output.

A gateway calls one other foreign server, its application for admission. The JSON parser quoted a malformed answer, and `/readyz`
showed that. Now it gives only the line and the column. The application's reason for a refusal is meant for the user, and stays.

**Cost.** An unusual refusal shows only its status, so the operator has to read the store's own log.

**Tests.** `archive::no_error_repeats_a_buckets_text`, `api::an_application_that_fails_admits_nothing_…`.
