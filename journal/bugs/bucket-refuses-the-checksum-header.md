# Nothing was archived in a store that knows no `x-amz-checksum-sha256`

**Found by** a model that tried faults from public reports (N1.10). The fix for Object Lock had caused it.

**How it showed.** Every upload got `400 InvalidArgument`, so nothing was pruned.

**Fix.** Uploads carry a signed `Content-MD5`, which all stores know and Object Lock takes. `object_store` has no option for it, but it signs a
client's default headers. So each call gets a client of its own, and all share one pool of connections.

**Options that lost.** A setting, or falling back after a refusal: one header needs neither. Adding the header beneath the library: it would be unsigned.

**Cost.** An MD5 of each upload, on the archive's own threads.

**Tests.** `archive::a_bucket_with_object_lock_that_knows_no_newer_checksum_…`, the test with MinIO, and both cases `nothing-is-archived-in-a-bucket-…`.
