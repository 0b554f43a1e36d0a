"""Runs one row of the benchmark, and prints what a node costs in each role: by thread, and in messages, datagrams,
bytes and its other counters. With --stacks it also samples with perf, which needs root, and adds causes and functions.

  RUSTFLAGS=-Cforce-frame-pointers=yes cargo build --release --target-dir target/profile
  scripts/profile --seed 1 --short --programs target/profile/release --stacks peak.folded peak-memory

Without frame pointers, the causes are wrong. Profiling disturbs the waits, so take those from scripts/benchmark.
"""

import sys
from collections import Counter, defaultdict
from contextlib import nullcontext
from pathlib import Path

from .. import options
from ..lab import Run, load
from ..machine import scratch, started
from ..rows import ROWS
from . import stacks, watch
from .tables import Table, Totals


def show_stacks(samples: Counter[stacks.Stack], totals: Totals, saved_per_s: float, file: Path) -> None:
    causes: Table = defaultdict(Counter)
    functions: Table = defaultdict(Counter)
    with file.open("w") as folded:
        for (role, thread, frames), count in samples.items():
            ns = count * 10**9 // stacks.SAMPLES_PER_S
            causes[stacks.cause(thread, frames)][role] += ns
            functions[frames[0]][role] += ns
            print(";".join(part.replace(";", ",") for part in (role, thread, *reversed(frames))), count, file=folded)
    totals.show_time("Causes", causes, saved_per_s)
    totals.show_time("Functions, by themselves", functions, saved_per_s)


def profile(run: Run, folded: Path | None) -> bool:
    """Whether the run had no violation."""
    with scratch(run.setup.memory) as folder, run.start() as running:
        perf_data = folder / "perf.data"
        slots = []
        if watch.reaches_measured_time(running):
            with started(stacks.recorder(perf_data), sys.stderr) if folded else nullcontext():
                slots = list(watch.slots(running, float(load(run.row, run.setup)[1])))
        report = run.conclude(running)
        if not report or not report["saved"] or len(slots) < 2:
            return False
        totals, saved_per_s = Totals(slots), report["saved"] / report["scenario"]["duration_s"]
        totals.show_time("Threads", totals.cpu_ns, saved_per_s)
        totals.show_counts()
        if folded:
            show_stacks(stacks.count(perf_data, slots), totals, saved_per_s, folded)
        return not report["violations"]


def main() -> int:
    parser = options.parser("scripts/profile", __doc__)
    parser.add_argument("row", choices=ROWS, metavar="ROW", help=", ".join(ROWS))
    parser.add_argument("--programs", type=options.programs, required=True, metavar="DIR")
    parser.add_argument("--stacks", type=Path, metavar="FILE", help="gets them folded, as flame graphs take them")
    args = parser.parse_args()
    return int(not profile(Run(args.row, args.programs, args.seed, options.setup(args)), args.stacks))


sys.exit(main())
