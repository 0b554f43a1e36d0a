"""The audit's command line. Exits with 0 only if no promise was broken."""

import argparse
import asyncio
import sys
import tomllib
from dataclasses import replace
from pathlib import Path

from . import report
from .devnet import devnet
from .lab import Bystander, lab_cluster
from .rounds import Rounds
from .run import Load, audit, send_bulk
from .session import Cluster

LAB_WARMUP_S = 4


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m testing.audit", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="start a scenario's cluster, and audit it")
    run.add_argument("scenario", type=Path, help="with [[round]] for a devnet, else for the lab")
    run.add_argument("--programs", type=Path, default=Path("target/release"))
    run.add_argument("--earlier-programs", type=Path, help="for a scenario with earlier_release")
    attach = commands.add_parser("attach", help="audit a cluster that is running, on any hosts")
    send = commands.add_parser("send", help="add load from another host, with a seed of its own")
    for command in (attach, send):
        command.add_argument("cluster", type=Path, help="its cluster.json")
        command.add_argument("--genesis", type=Path, help="instead of the path in cluster.json")
        command.add_argument("--seconds", type=float, default=60, help="how long to send")
    attach.add_argument("--faults", type=Path, help="a faults.json, read when sending ends")
    attach.add_argument("--no-check", action="store_true", help="only record, for a later `check`")
    for command in (run, attach, send):
        command.add_argument("--out", type=Path, required=True, help="a folder to make")
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--rate", type=float, default=2000, help="transactions a second")
    for command in (run, attach):
        command.add_argument("--hot-rate", type=float, default=0, help="more, on the first gateway")
        command.add_argument("--readers", type=int, default=2, help="processes that read")
    commands.add_parser("check", help="check a run's record again").add_argument("out", type=Path)
    commands.add_parser("total", help="add up runs").add_argument("outs", type=Path, nargs="+")
    return top


async def record(args: argparse.Namespace) -> None:
    load, out = Load(args.seed, args.rate, args.hot_rate, args.readers), args.out.resolve()
    out.mkdir(parents=True)
    if args.command == "attach":
        cluster = Cluster.load(args.cluster, args.genesis)
        await audit(cluster, load, out / "record", Bystander(args.seconds, args.faults))
        return
    text = args.scenario.read_text()
    scenario = tomllib.loads(text)
    load = replace(load, **scenario.get("audit", {}))
    if "round" in scenario:
        founders = args.earlier_programs if scenario.get("earlier_release") else args.programs
        if founders is None:
            sys.exit("this scenario needs --earlier-programs")
        async with devnet(founders, scenario["cluster"], out) as (listing, processes):
            rounds = Rounds(scenario, processes, args.programs)
            await audit(Cluster.load(listing), load, out / "record", rounds)
    else:
        async with lab_cluster(args.programs, text, args.seed, out) as listing:
            seconds = scenario.get("warmup_s", LAB_WARMUP_S) + scenario["duration_s"]
            faults = Bystander(seconds, listing.with_name("faults.json"))
            await audit(Cluster.load(listing), load, out / "record", faults)


def main() -> bool:
    args = parser().parse_args()
    if args.command == "total":
        return report.total(args.outs)
    if args.command == "send":
        cluster, load = Cluster.load(args.cluster, args.genesis), Load(args.seed, args.rate)
        asyncio.run(send_bulk(cluster, load, args.out / "record", args.seconds))
        return True
    if args.command != "check":
        asyncio.run(record(args))
    return (args.command == "attach" and args.no_check) or report.check(args.out)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
