# One command for the figures

Each round of speed work had its own throwaway scripts. Figures were then quoted without their conditions, though the shared disk and IFMA each change a p99 severalfold.

## Choices

- **A script beside the lab, and not a command in it.** It has to drive the programs of 0.5.0 too, in turn with new ones. So it uses only what that lab has.
- **Conditions are read, not stated.** `data=` comes from the folder's file system, and `ifma=` from the processor.
- **Capacity walks in steps of 50,000,** and ends with a half step. Bisection would start far beyond the limit, where a run is slowest.
- **The peers keep their own clients.** Simplex's signs and verifies certificates, and etcd's does neither. Simplex takes 8 processor minutes to build, so CI checks only its format.
- **etcd is swept too.** It had always been run with 200 transactions in a write, which at 40,000 a second holds one for up to 5 ms before it is sent. On four busy cores at 4,000 a second, its p99 fell from 57 to 16 ms as the batch went from 200 to 20.
- **The profile needs no patched build.** It reads `/proc` and `/metrics` at each change of slot, so it cannot count messages by kind. In one small run its threads added up to 2,623 processor seconds for a million, and its samples to 2,369, against the lab's 2,724.
  Its causes have not yet been checked on a build with frame pointers.

## Mixed scenarios

Each earlier scenario tries one trouble. These are single simulations of 0.5.0, with seed 1 and blocks of 2 s. None had a violation.

| | p50 | p99 | p99.9 |
| --- | --: | --: | --: |
| `mixed-rush` | 45 | 604 | 709 |
| `mixed-bulky` | 34 | 398 | 442 |
| `mixed-bad-hosts` | 39 | 167 | 259 |

In `mixed-bulky`, half of the slowest waits' time is the handoff after a leader that dies in a burst.
