# A second reading of the ledger's changed checks, and a trial of its changes

A model that wrote none of these changes read each changed check beside its old form, and then tried the real programs. The machine was overloaded throughout, so no time here is a measure of speed.

## Is each check as strict as it was?

| Change | Verdict |
| --- | --- |
| `080c2871` replaces `bare-majority-that-is-stopped-in-order-never-starts-again` | **Right, and stricter on safety.** The old case demanded the very behaviour that forks on snapshots. The new one fails if the pair goes on unasked, if the doctor is silent, or if the command does not help. It gives up a demand on purpose: nothing goes on without a person. The old trigger is played only with `--in-order`, which the runner never passes. Run by hand, that passed. `--together` is gone. |
| `0fa93d50`, `83f20ab9`: `a_bare_majority_restarts_together_…` | As strict, with the same reversal. `end_wait` lets even the first replica answer that it waits for nobody, so this half does not show that the wait lasts. Its second half does, and so does `snapshots_of_a_bare_majority_…`. |
| `8b17cd33`: `junk_gets_a_refusal_…` | Each demanded answer is the same, and a wrong one still fails at once. **A little weaker:** a replica that only now and then hangs for over 3 s, or 0.8 s for the stranger, is tried again. That cannot be told from a starved machine. Accepted. |
| `8b17cd33`: `a_liar_fills_only_its_own_places_…` | Stricter in that the uploads come together. **A little weaker:** one upload too many that is let in gets no answer, so the attempt runs out and is repeated. A limit that is wrong always fails, but one that leaks only now and then can pass. Accepted, with that gap. |
| `redundant = true` in set-ups | As strict: without it those tests would prune nothing. The default has a test of its own. |
| The mock bucket answers `NoSuchKey` | As strict, and nearer to S3. The empty 404 has its own case. |
| `6dbbfb83`: an object that is too large is an error | Stricter: it names the kind. |
| `d29b1b6e`: the admission test's wording | Stricter: it adds an answer whose text must not be repeated. |
| `tests/common/stored.rs`, `faults.rs` | As strict or stricter. All pieces must come back, and the stall still holds a block's write. |
| `files.rs` on both layouts | As strict for loose files. **Weaker than it looks for packs:** one piece zeroed in a stopped replica is found at the start only while there is no note `counted`, and that test does not wait for one. See the second find. |
| `archive_kit.files`, `returning-replica-…`, `history-outlives-…`, `moved-replicas-…` | As strict. Cases delete through those paths only in archives, which have no packs. The last changes only what is printed. |
| `quiet-ledger-runs-out-of-inodes-with-no-warning` | **It shows nothing on a new chain,** since it takes a pack's size for a file's and ends early. A copy on rules 6 ran the part on inodes, and passed: the doctor warned at 31 inodes. |
| `settle::a_node_on_a_full_disk_…` | Sound. It demands the wait, the skip and the kept file. |
| The history model's wait of 2H/3 + 40 | Not judged here: see [the loosened checks](loosened-checks.md). |

## What was tried

Eight gateways took load throughout. The block files of all replicas were compared every two seconds, with each other and with all earlier ones. "Read back" means that each promised and settled transaction was found, byte for byte, in the page that a replica gave for its index.

| Trial | Result |
| --- | --- |
| A bare majority of three and of five restarts together, three times each. `rejoin` is given twice, with another's id, with a stale id, and on a stopped replica and a gateway. | They waited, each misuse was refused, and the right word ended the wait. |
| Snapshots are taken after the word and restored. The rest are dead or paused, and then return. | They waited, and the command refused. **One return forked:** the first find. After the fix, with the rest stopped last, six returns went on and were read back. |
| 70 s of random stops and starts, of one, two or all | No fork, and all read back. |
| A rolling upgrade from 0.5.0, with six kills between the steps | It settled after each step, and was read back. |
| That chain adopts rules 7 with 823 files, on ext4 and XFS. Thirty are damaged on two replicas each, one disk is full, and there are twelve power cuts of one or all. | Every file was in the packs, unchanged, once the disk had room. Read back, also after three new disks. 0.5.0 refused the folder, and deleted nothing. |
| Another such chain has 18 power cuts of all replicas, and from the seventh on prunes to an archive while its files move. One disk is read after each cut, before it can be healed. | Each of its 767 settled files was always there or in the archive, unchanged. |
| Packs are cut, emptied, zeroed, flipped, extended, removed or overwritten with another replica's, running and stopped | All 16 healed, and were read back. In two the replica was ready first. |
| All disks fill during an archive's outage, and one loses power | They pruned and went on. With less room than `keep_bytes` and the waiting uploads need, they did not. |
| A bucket gives 404, `NoSuchBucket`, 403, 500, another page, nothing, a redirect, a bad date, and cut and slow bodies, most with a secret in them | None was called lost. No secret was in the answer, status, metrics, readiness, log or doctor. Half an object under a matching length is called lost, as damage is. |
| One folder alone, twice, by a link, by a bind mount, or beside a missing one | Nothing was pruned. With `redundant` it was. |
| An archive's `pieces` is a file, or a loop of links | An outage. A dangling link is called lost. |
| A follower that is cut off returns far behind | It did not skip while the bucket answered 503. Once the pieces were lost, it put two files in `uncompared/` and skipped. The run ended before it had caught up. |

After the last fixes (`1f2d8a32`), the upgrade with its migration, the damaged packs and the rejoining of three were run again. Nothing was lost, and a cut pack no longer left a piece lacking.
In that migration the comparison once reported a second block 84, in the second in which the trial damaged its files. The trial's own reader took a file cut to `TWLG` for a sound frame, since the checksum of nothing is zero. That run's folders were gone, so this is an inference.
All three replicas had the first block 84 before and afterwards. With the reader mended and that very block cut so, another run reported nothing.

## Finds

1. [A replica that was behind ended the wait, and the ledger forked.](bugs/a-replica-that-is-behind-ends-the-wait.md) Fixed while gateways run.
2. A replica was ready while it lacked pieces: all 101 after its pack was zeroed in place, and up to 72 after a pack was cut and had grown back. `efc48322` fixed the first. After it a cut still left one piece lacking, the one that it had gone through, and `40c73152` mends that. Damage in the middle of a pack is [still found only after the start](bugs/ready-with-a-hole-and-lost-behind-a-link.md), where 0.5.0 found a missing file at once.
3. Two folders on one file system, even one inside the other, counted as redundant. Fixed in `efc48322`.
4. Failed appends on a nearly full disk made a pack four times as long as its contents in two minutes. Fixed in `efc48322`, by one run on XFS.
5. [The faster vote-out turns a crash and a hung disk into a stop.](bugs/a-hung-disk-after-a-quick-vote-out.md) Open.
