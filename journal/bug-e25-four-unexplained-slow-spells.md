# E25: four slow spells that were never explained (open)

**Found by** the project's own runs: `backlog` refused for 7 s after its backlog fell, `crashes` with seed 2703 saved 89%, 226 transactions were not saved beside payloads of 128 KiB, and a line with a queue under 25 ms stayed congested.

None was run again. The first three were seen on real processes, where a busy machine can cause the same, and no quiet one was to be had. For the fourth, [E5's runs](bug-e5-takeovers-fail-on-slow-lines.md) have a queue of 20 ms and go on saving, but at a far lower rate, so they do not settle it.
