"""Runs rows of the benchmark on this machine with every answer checked, and prints a line for each run.

  scripts/benchmark --seed 1 --programs target/release lan peak
  scripts/benchmark --seed 1 --programs old --programs target/release --runs 3 --short all
  scripts/benchmark --seed 1 --short etcd-sweep simplex-sweep
  scripts/benchmark --seed 1 --programs target/release --runs 3 --short --tune etcd.batch=50 lan etcd simplex

Several folders of programs take turns, so that they meet the same machine. Waits are in ms, `floor` is the
p50 and p99 of bare probes, and `cpu` is the nodes' processor seconds for a million saved.
`capacity` looks for the highest rate that eight gateways hold with a p99 of 30.
`etcd` and `simplex` run a peer under the load of `lan`, and a sweep looks for its best settings.
Exits with 1 if a run had a violation or could not be made.
"""

import sys
from dataclasses import replace

from . import capacity, options, peers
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
    add, names = parser.add_argument, [*ROWS, "all", *peers.ROWS]
    add("rows", nargs="+", choices=names, metavar="ROW", help=", ".join(names) + "; `all` leaves out the peers")
    add("--programs", type=options.programs, action="append", default=[], metavar="DIR", help="may be repeated")
    add("--runs", type=int, default=1, metavar="N", help="rounds, each with the next seed")
    add("--tune", type=peers.tuning, action="append", default=[], metavar="PEER.FLAG=N", help="a peer's setting")
    args = parser.parse_intermixed_args()
    rows = [row for name in args.rows for row in (ROWS if name == "all" else [name])]
    if args.runs < 1:
        parser.error("--runs must be at least 1")
    if not args.programs and ROWS.keys() & rows:
        parser.error("these rows need --programs")
    setup, sound = options.setup(args), []
    peers.build(rows)
    for seed in range(args.seed, args.seed + args.runs):
        for row in rows:
            if row in ROWS:
                sound += [play(Run(row, programs, seed, setup)) for programs in args.programs]
            else:
                sound.append(peers.play(row, seed, setup, args.tune))
    return int(not all(sound))


sys.exit(main())
