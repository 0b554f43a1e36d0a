# A bucket on a slow line could never get a large piece

**Found by** a model that read the code.

**How it showed.** An upload that took 32 s failed, in a test with a mock bucket.

**Cause.** `object_store` ends each request after 30 s, and the archive ended each call after 60 s.

**Fix.** A download from a bucket fails only after 60 s of silence. The library does not tell how far an upload has come, so each that runs out of time gives the next four times as long for its bytes, down to 500 bytes a second. Quick uploads shorten that again.

**Cost.** On a very slow line the first tries are wasted. A read from a folder still has 60 s in all.

**Test.** `an_upload_to_a_bucket_may_take_32_s` fails without the fix. The tests in `crates/archive/src/transfer.rs` check both rules in virtual time.
