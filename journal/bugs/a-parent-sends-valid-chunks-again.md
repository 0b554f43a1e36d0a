# A parent can keep its child busy with valid chunks

**Found by** a model that read the code. It was never released.

**Cause.** A follower verified whatever a parent or a recent lender sent. Only a forged chunk had a cost, and one chunk can hold thousands of signatures.

**Fix.** Each chunk is charged its fragments and 1 KiB for each signature, less three times what it has brought. A peer that runs 8 MB ahead of 2 MB/s is banned. Honest copies come to a window or a loan at a time.

**Test.** `relay::a_peer_that_sends_valid_chunks_again_and_again_is_banned`. Every other test of the streams now fails if it would ban an honest peer.
