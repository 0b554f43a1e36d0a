"""The options of every command that starts runs."""

import argparse
import signal
import sys
from pathlib import Path

from .lab import SHORT_S, Setup
from .machine import ROOT


def programs(text: str) -> Path:
    for name in ("tidewater", "tidewater-lab"):
        if not (Path(text) / name).is_file():
            raise argparse.ArgumentTypeError(f"{text} has no {name}")
    return Path(text)


def parser(name: str, manual: str | None) -> argparse.ArgumentParser:
    new = argparse.ArgumentParser(name, description=manual, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = new.add_argument
    add("--seed", type=int, required=True)
    add("--short", action="store_true", help=f"blocks of 2 s, and {SHORT_S} s for a scenario without faults")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="passed on to the lab")
    add("--disk", type=Path, default=ROOT / "target", metavar="DIR", help="for data on disk (default: target)")
    add("--memory", type=Path, default=Path("/dev/shm"), metavar="DIR", help="for data in memory (default: /dev/shm)")
    add("--keep", type=Path, metavar="DIR", help="keep each run's report and logs there")
    return new


def setup(args: argparse.Namespace) -> Setup:
    """Also makes a signal to end unwind the stack, which stops the run and deletes its data."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    return Setup(args.disk, args.memory, args.short, args.set, args.keep)
