# Uploads that need no turn

## The problem

A gateway uploaded in the slot after its own, one piece at a time, and waited for the answer to each. Its first piece had 256 KiB. With replicas 150 ms away that
carried 2 MB/s, [on QUIC too](ledger-transport.md). A gateway that was down or had declined its turn posted nothing, and nobody stood in.

## The design

Uploading and posting are now apart. A piece is named by its hash, and any gateway can offer it at any time. The posting is the signed checkpoint alone, and waits at
the ledger's leader for its pieces, so neither waits for the other. The inbox's rule, Raft's entries and the files are unchanged, so it holds on chains of every version.

`crates/settle/examples/settle.rs` times it with ready-made batches: eight gateways and three replicas in one process, on four cores of a machine with a load average of
12 to 150. Each figure is one run of 36 checkpoints. Before is `6d1aec4d`, which has QUIC and the old uploads. After is `13eea1ba` with the mends below.
The forms under "Wrong guesses" were tried on the way to that commit, and have none of their own.

| Rate and path | p99 before, s | p99 after, s | Checkpoint to inbox at worst, before and after, s |
| --- | --: | --: | --- |
| 24 MB/s, clean | 12.9 | 12.7 | 0.34, 0.29 |
| 8 MB/s, 20% loss in bursts of 4 | 13.3 | 13.5 | 0.83, 1.26 |
| 8 MB/s, 150 ms and 5% loss | a quarter was posted | 14.6 | never, 2.88 |
| 8 MB/s, three gateways of eight down | 15.9 | 12.6 | 3.99, 1.39 |

| A backlog of 400 MB drains at | Before, MB/s | After, MB/s |
| --- | --: | --: |
| clean | 112 | 122, in an early form |
| clean, one after the other on busier cores | 53 | 60 |
| 150 ms and 5% loss | 1 | 12 in that early form, and 7 on crowded cores |
| 20% loss in bursts | | 25, on crowded cores |

So the gain is in distance and in missed turns. Near the replicas the old uploads were as good.

Its p99 counts a second's wait for the checkpoint, and no time to save or to make a checkpoint. It cannot be much under 12.5 s.

## Choices

- **Gateways cut pieces as they like.** One cut for all would let any two send the same pieces, but they hold different certificates, and a slow line needs small pieces.
  So the ledger looks for any way from its tip to a checkpoint, and a gateway goes by the runs that the ledger lists.
- **A piece is answered once it is checked**, not once it is stored. On disks that take 20 s for a sync, the later answer would pass for a slow line.
- **A piece expires by position, not by time.** A timer would need an order to remove a file, and an old leader's order could arrive after a new leader has counted that file for a batch.
  Files that the settled log has passed are of no use to anyone, so each replica removes them by itself. While the log stands still, the quota bounds them.
  Moving old pieces to an archive can use the same list of each block's pieces.
- **Half a quota is kept for pieces that join the tip.** Otherwise all gateways could fill theirs beyond a lost piece, and none could send that again.
- **The archive's pause is gone.** It slept 1 ms for each 256 KiB under its lock. The lock still keeps one chunk in the disk's queue. What that does to a witness on the same disk was not measured again.

## Wrong guesses

- I first fitted what is on its way to a time of 0.75 s, as before. At 150 ms and 5% loss a piece takes that long whatever its size, so the budget shrank: a checkpoint reached the inbox after 7.8 s, and the p99 was 20.0 s.
  With six round trips more it was 3.3 s and 16.3 s.
- A new poster then sent again what its predecessor had begun since its last look. It now starts above the checkpoint that it has inherited, until a fresh look shows the rest.
- A poster stays out of a stretch that two others are sending, so that they do not starve on a slow line. One liar's two offers made such a crowd, and `testing/cases/ledger/lying-poster-holds-every-upload-place`
  saw pauses of 15 s. Only the last four posters count now, each once. Two liars among them can still hold three turns of four, as before.
- With syncs of 20 s nothing settled within the case's 480 s, which had been met narrowly. A new folder's syncs held the lock of every write, and a slow commit was proposed again every 5 s. With both mended it settled after 277 s.

## What is left

- All pieces pass Raft's leader, which sends each to every other replica. Its line bounds the rate.
- A new leader charges the pieces that it finds to their signers, since no file says who uploaded it. Each change of leader so gives a liar its quota again, until the log has passed those pieces.
- `tidewater-lab simulate` still models the old posting, without loss.

## Whole clusters

At `3859de19`, `lan` with 8 gateways ran for 36 s on a quiet machine of 32 threads without IFMA, three seeds a row from 8201. Every transaction settled, with no violation.
The p99 was 12.65 s at 120,000 a second, 12.65 to 12.75 at 20% loss, 12.65 to 12.68 in bursts, and 15.0, 15.4 and 16.1 with the replicas 150 ms away at 5% loss, where the target is 16.
The miss was on a quiet host. With 64 gateways each turn of a short run is on a cold connection, which these runs do not show.

On calm `lan`, `52221d6c` cost a replica 0.11 to 0.13 core and 158 to 181 MB, against 0.05 core and 85 to 98 MB with TCP in 0.3.0.
The whole cluster's p99 in three runs each, in turn with 0.3.0, was 26.8, 22.3 and 28.8 ms against 23.3, 22.1 and 22.2, and at `a16d89bf` 20.9, 27.8 and 32.0 against 20.7, 20.2 and 25.5.
The four slower runs were those in which the host kept the machine's processors waiting longest. That all four fell on the new build may not be chance, and was not traced.
