# A bucket with Object Lock took no upload

**Found by** a model that tried faults from public reports, with a mock that has S3's rule.

**Cause.** Such a bucket wants a checksum header on each upload. The signed hash of the body does not count.

**Fix.** Every upload has `x-amz-checksum-sha256`. The signature needs that hash anyway.

**Not tried** on a real bucket with a lock. A store that refuses this header would need `Content-MD5`, which the library does not send.

**Tests.** `archive::a_bucket_with_object_lock_takes_uploads`, and the case `nothing-is-archived-in-a-bucket-with-object-lock`.
