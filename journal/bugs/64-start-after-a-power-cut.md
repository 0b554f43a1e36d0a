# Bug 64: after a power cut at peak load, gateways took 13 s to start

**Found by** a scenario of 95 nodes on one machine, which a model ran once. Saving resumed after 15.3 s, and gateways with 590,000 entries needed about 13 s before they listened.

## Where the time goes

I ran 8 gateways at 40,000 transactions a second, with that scenario's sizes, and cut the power after 71 s. Each then had a full window: 33 slots, about 2.6 million entries, 1,030 MiB.
The machine has 32 threads of an AMD EPYC, and was busy with other work (a load of 35 to 55). Its one disk reads about 1 GB/s. The programs were those of the optimised `dev` profile.

| Start | Until the journal is checked | Until it listens | Processor time |
| --- | --: | --: | --: |
| One gateway on four cores, nothing cached, three runs | 2.1 to 2.2 s | 2.7 to 2.9 s | 2.9 s |
| The same with its files in the page cache | 0.5 s | 1.1 s | 2.1 s |
| Seven gateways at once from the one disk | | 13.8 to 14.4 s | |
| The eighth in that same moment, with its files in the page cache | | 0.8 s | |

So the time is the reading of the window. The journal is written past the page cache, so every start after a crash reads it from the disk, once. The last two rows differ in nothing else.
Seven windows are 7.5 GB, which takes that disk over 7 s in one sequential stream, and took twice that in seven beside the machine's other work. The scenario's 64 gateways have some 230 MB each, or 15 GB.

## Verdict

Only the sharing of one disk breaks promise 10 here, and I changed no code. A gateway with four cores and a disk of its own listens within 3 s. That takes a disk that reads a minute of the log in a few seconds: 200 MB/s or more at peak load.
I did not time the whole recovery on separate machines, since I had none.

## Not done

A start needs only each entry's id and expiry, a tenth of those bytes. An index that held them would serve slower disks. But the same read also finds damaged records in the window before the gateway votes, and that would be lost.

A second model checked this. An index of ids would not make the case pass: most of its 32 MB lie in the last segment, which has no index and must be read to find the votes. Eight gateways need 16 s to read that much once.

## Case

`testing/cases/disks/gateways-that-share-a-disk-start-late` is expected to fail. It scales the run down to a window of 32 MB and a disk of 16 MB a second, which a preloaded library plays. The gateways are killed, and no power is cut.
Saving resumed after 56 s on one such disk, and after 7.4 s with one for each, at a load of over 100 on 32 cores.
