# Small pages in the heap, and huge ones for the code

**A gateway's heap is a third to a half smaller, and its threads take 3 to 5% less time.** Neither change touches what a node does.

## The problem

In a profile of `peak` at 20% loss on 32 threads, the largest function was the kernel's clearing of fresh pages: 52 of 585 processor seconds for a million. Each gateway took 350 to 430 MB for a log of 88 MB.
That run was a fresh virtual machine's first, and collapsed, as [such runs often had](processor-time-of-0.6.0.md#the-last-row-taken-apart).

The first guess was the node's caches and queues. The allocator's own profiler (`MIMALLOC_PROFILE`) showed otherwise:

| One gateway of 16, MB | Live | Resident |
| --- | --: | --: |
| Idle | 11 | about 75 |
| Offered 7 MB/s | 58 | about 240 |

A gateway has 30 threads or more. Each holds a page of the heap for every size of block that it uses: 64 KiB for small blocks, and 512 KiB for those from 10 to 80 KiB. Datagrams and shards come in all of those sizes.
Most such pages are nearly empty, and a huge page makes all of each resident.

## How it was measured

Sixteen real gateways ran `peak` at 20% loss for 10 s, on four cores of a shared AMD EPYC with IFMA. Times there vary by a third from run to run. So the variants ran **side by side in one cluster**, and for times the run was repeated with their places exchanged.
In one such pair with no difference in effect, the halves differed by 2% in all. Their time for a wake-up differed by 1% in the loops, and by 4 to 6% in the ledger's thread.

## The heap

Each row is two gateways at 3 MB/s, with the allocator built apart and preloaded. The figures are anonymous resident MB.

| | Idle | Most |
| --- | --- | --- |
| As it was: slices of 64 KiB, and huge pages | 64, 67 | 181, 161 |
| Slices of 32 KiB | 46, 53 | 125, 127 |
| **Slices of 16 KiB** | **38, 35** | **113, 107** |
| 64 KiB, with no full page kept and twenty times the collections | 67, 66 | 171, 189 |
| 16 KiB with those options | 39, 37 | 95, 101 |
| 64 KiB, and no huge pages | 17, 17 | 78, 93 |
| 16 KiB, and no huge pages | 15, 15 | 86, 79 |
| glibc's allocator, with no huge pages | 10, 9 | 76, 76 |

Slices of 16 KiB are kept (`e932dd75`), and those of 8 KiB do not compile. Doing without huge pages would give up [a tenth of the wait](processor-time-of-0.6.0.md). The options' gain did not repeat with four gateways each, so they are left alone.

As built, in a run that overloaded the four cores, eight old gateways took 236 to 277 MB and eight new ones 121 to 141.

- A slice must be no smaller than the kernel's page, so only x86-64 gets the small ones.
- Blocks over 20 KiB now come from the process's shared arena, whose search grows with the heap. That was about 4% of the samples in `simulate`, with a heap of 4 GB. Its whole time was 81 s in user space both before and after.
- The size is set in `.cargo/config.toml`, so a build from outside the repository has the old one. A test shows which.

## The code

The program has over 30 MB of code. With many processes on a core, each wake-up starts with an empty TLB, and under a hypervisor each miss walks two tables. The linker now aligns the code to 2 MiB, so the kernel can map the file in huge pages that all processes share.

| Eight gateways each, at 1,000 a second | Small pages | Huge | Places exchanged: small | Huge |
| --- | --: | --: | --: | --: |
| Processor ms of a gateway | 4,421 | 4,151 | 4,239 | 4,079 |
| µs for a wake-up of the loop | 155 | 147 | 164 | 159 |
| Of the ledger's thread | 70 | 64 | 73 | 65 |
| Of the receiving thread | 85 | 83 | 89 | 84 |

**Alignment alone gained nothing**, since a file that has just been linked or copied lies in the page cache in small pieces. So a gateway also asks for `MADV_COLLAPSE`. That takes 80 to 110 ms once, on a thread of its own, and 0.3 ms in later processes.
It worked on ext4 under Linux 7.3, and not on tmpfs. No older kernel was at hand.

Copying the code to anonymous huge pages would work on any kernel. It was not built: each process would then have its own copy in the processor's caches, and profilers would lose the symbols.

**The price** is nine bits of the randomness in the program's address, and about 15 MB of shared pages in each process's resident size.

## A longer run

Four gateways of 0.6.0 and four new ones carried 1.9 MB/s for 70 s, past the first return of freed memory. The old ones took at most 174 to 218 MB, and the new ones 119 to 128.
