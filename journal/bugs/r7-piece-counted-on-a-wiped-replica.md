# A piece was counted on a replica that had been wiped since

**Found by** a design review by reading, which a model did.

## How it showed

In a test, the leader and one follower synced a piece. The follower lost its pieces, started again and became ready. The batch was then
accepted, and only the leader had that piece.

## Cause

A replica that starts fetches the pieces of the batches in Raft's log. A piece that no batch names yet is not among them, and the leader
went on counting the follower's word for it. That window was a few seconds long. [Uploads that outlast their posters](03-backlog-never-settles.md) make it as long as a stretch takes.

## Fix

A starting replica asks every other for its standing before it takes part. Each counts those questions, and notes with every copy of a piece
the holder's count from before the piece was sent. A copy with an older count is void, and a piece that is short of a majority is stored again before its batch is proposed.

The question is answered only once no proposal is under way. So a batch either knows of the start, or is in the log that the starting replica catches up with.

Asking the holders again before each proposal was dropped on paper: it costs a round trip, and leaves a window as long as that answer's delay.

## Cost

A start may wait up to 5 s for a proposal that has no majority. No format changes.

## Test

`a_piece_whose_holder_was_wiped_is_stored_again_before_its_batch_is_accepted` in `crates/ledger/tests/ledger/uploads.rs`. It failed with the counting
of starts taken out. The bug was not shown on real processes.
