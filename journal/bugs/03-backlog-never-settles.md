# A backlog never settled on a slow or lossy line

**Found by** three independent tests, which models ran: the recorded run, the test of the ledger and the test of the
public interfaces.

## How it showed

After a ledger outage of a minute, nothing settled again on lines of 8 Mbit/s that carried four times the log, or with 10% loss. Every node
was ready, and the lines were full.

## Cause

An upload was all or nothing, and had to fit a fixed time.

- A poster sent the whole backlog, up to 16 MiB, as one batch, and never less after a failure.
- The ledger dropped an upload after 8 s, and judged its turn when it ended. It kept nothing of a late one.
- Each leader waited 1 s for its predecessor and then sent the same bytes, so the uploads shared the line and all were late.
- A replica that stored a piece for the leader said nothing until the last byte had come, and the leader gave up after 1.5 s of silence. The
  same held for a large Raft entry.

## Fix

The unit of progress is the piece. The leader keeps each checked piece on a stage, and proposes a batch whenever stored pieces reach a
checkpoint, with the time at which the last one's upload was admitted. So the inbox's rules are as they were.

A poster asks where it can start, sends pieces until its turn is over, and stops. The next goes on from the highest end that lies on its own final log.
Pieces are sized to take 0.75 s, and are halved after a failure. A receiver sends keep-alives while a frame arrives, and a call between replicas
has time in proportion to its size.

Nobody waits more than 1.5 s for another's upload, and an upload that is overtaken is ended. Beside two uploads a third is admitted only in every
fourth slot: that keeps a slow line from being shared ever more thinly, and two liars from keeping everyone out.

Designs that were dropped on paper:

- *Halve the batch after a failure.* A batch cannot be smaller than the stretch between two checkpoints, which a run of takeovers makes as
  large as it likes. Each of 64 gateways would also have to fail for itself.
- *One upload for each tip, for as long as it makes progress.* A liar that sends a byte a second would hold the tip.
- *Resume from what is stored.* The line would stand idle at each handover while the last pieces reach a majority. So a poster goes on from what is checked.

## A hole in the first fix

An independent test, which a model ran, held the tip for good with one lying poster. It began 32 uploads, had each refused at its first piece, and kept them open. A refused upload gave up
its gateway's one place while the ledger read on to its end, but kept one of the 32 turns that the port shares among all posters.

That turn lasts only until the posting is checked. Everything that a poster can draw out lies under its one place, and ends when it begins again or is overtaken. What is read past is not kept in
memory, and a poster that takes no keep-alives holds up no work. The test is `a_liar_has_one_place_however_many_uploads_it_leaves_open`, which failed with the turn kept. The case
`lying-poster-holds-every-upload-place` is right, and so is its control.

## Cost

Two requests and one answer are appended to the ledger's protocol. Posting a checkpoint takes one round trip more, and a backlog takes more
Raft entries. The leader holds up to 128 MiB for the stage. A poster waits for each piece's answer, so one upload carries at most 2 MiB in a round trip.

## Stretches that still never settled

Both were known from reading, and then shown by the tests named here.

**A new Raft leader had no stage**, so a stretch that took longer to upload than any replica led began again each time. Its pieces were on the disks all along. A new leader asks the replicas which pieces they have beyond the tip, reads and checks
them again, and counts those replicas as their holders (`crates/ledger/src/upload/restore.rs`). A piece that ends on a checkpoint is left to a poster, since a batch needs one in its turn. Keeping the stage in Raft's log was dropped on paper: a liar's pieces would
go into every snapshot. Keeping it in the followers' memory would not outlast restarts. `an_upload_goes_on_from_where_it_was_though_no_leader_lasts_for_more_than_a_piece` restarts all replicas after each piece, and was seen to fail without the restoring.

**A stretch of over 512 MiB was refused.** Honest leaders stop at 192 MiB without finality, but the limit did not bind a lying one. It protected nothing, since a poster could always begin another branch, and it is gone. The stage's 128 MiB
of memory still bound a stretch, at four million fragments. The test is `a_stretch_of_gigabytes_becomes_a_batch`, on the stage alone with made-up sizes, and it was seen to fail with the limit. No such stretch was run on real processes.

The cost is one appended message between replicas, and that a new leader reads the unfinished pieces once. A poster waits up to 1.5 s for that.

## Tests

`a_stretch_between_checkpoints_settles_on_a_line_that_needs_several_turns_for_it` in `crates/settle/tests/settle.rs`, and in
`crates/ledger/tests/ledger/uploads.rs` the tests of a broken-off upload beside a liar's, and of a piece that outlasts its turn. The first two failed
when the leader named no start but the tip, and the third when a batch was proposed with the time of its end.

On real processes, at a load average of over 100 on 32 threads:

| Case | Result |
| --- | --- |
| `backlog-never-settles-on-slow-lines` | 6 MB settled in 7.6 s |
| `settlement-never-resumes-after-a-ledger-outage` | 15 MB in 21.6 s |
| the same with `LOSS=10` | 5 MB in 20.4 s |
| the first, with `GATEWAY_MBIT=0 REPLICA_MBIT=3` | 6 MB in 43 s |
| `settlement-keeps-moving-under-heavy-loss`, 20% loss and 300 tx/s for three minutes | 269 a second had settled at the end, the rest being about a block and a half |
| the same at 932 tx/s | 395 a second |

Each ran once, and the controls of the first two are right. The released programs settled 16 of those 300 a second. So at 20% loss on all of the ledger's links, settlement carries about 400 small transactions a second, far short of the peak of 40,000.
One TCP connection stalls too often for more, and these links had no delay.
