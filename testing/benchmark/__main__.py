"""Runs rows of the benchmark on this machine with every answer checked, and prints a line for each run.

  scripts/benchmark --seed 1 --programs target/release lan peak
  scripts/benchmark --seed 1 --programs old --programs target/release --runs 3 --short all

Several folders of programs take turns, so that they meet the same machine. Waits are in ms, `floor` is the
p50 and p99 of bare probes, and `cpu` is the nodes' processor seconds for a million saved.
`capacity` looks for the highest rate that eight gateways hold with a p99 of 30.
Exits with 1 if a run had a violation or could not be made.
"""

import sys
from dataclasses import replace
from itertools import product

from . import capacity, options
from .lab import Report, Run
from .rows import ROWS


def play(run: Run) -> bool:
    """Whether the row's runs were all made, with no violation."""
    reports: list[Report | None] = []

    def is_held(rate: int) -> bool:
        reports.append(replace(run, rate=rate).play())
        return capacity.holds(reports[-1])

    if run.row == "capacity":
        print(run, f"holds={capacity.highest_rate(is_held)} with a p99 of at most {capacity.P99_MS}", flush=True)
    else:
        reports.append(run.play())
    return all(report and not report["violations"] for report in reports)


def main() -> int:
    parser = options.parser("scripts/benchmark", __doc__)
    add = parser.add_argument
    add("rows", nargs="+", choices=[*ROWS, "all"], metavar="ROW", help=", ".join([*ROWS, "or all"]))
    add("--programs", type=options.programs, action="append", required=True, metavar="DIR", help="may be repeated")
    add("--runs", type=int, choices=range(1, 100), default=1, metavar="N", help="rounds, each with the next seed")
    args = parser.parse_intermixed_args()
    setup, rows = options.setup(args), ROWS if "all" in args.rows else args.rows
    turns = product(range(args.seed, args.seed + args.runs), rows, args.programs)
    sound = [play(Run(row, programs, seed, setup)) for seed, row, programs in turns]
    return int(not all(sound))


sys.exit(main())
