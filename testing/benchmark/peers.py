"""Other logs under the load of `lan`, on the same disk. testing/peers/README.md says how they compare."""

import argparse
import math
import re
import subprocess
from collections.abc import Callable, Iterable
from pathlib import Path

from .lab import Setup, load
from .machine import ROOT, conditions, scratch, started

PEERS = ROOT / "testing/peers"
Flags = dict[str, int]
Tuning = tuple[str, str, int]

# The values that a sweep tries for each flag. The first is the default.
CHOICES = {
    "etcd": {"batch": [200, 100, 50, 20, 10, 4]},
    "simplex": {
        "retain": [10, 100_000],
        "block-us": [2000, 4000, 1000, 250],
        "ahead": [0, 1, 4],
        "batch-us": [500, 250, 1000, 2000, 4000, 8000],
        "workers": [2, 1, 4],
    },
}
ROWS = [*CHOICES, *(f"{peer}-sweep" for peer in CHOICES)]


def tuning(text: str) -> Tuning:
    known = [f"{peer}.{flag}" for peer, flags in CHOICES.items() for flag in flags]
    name, _, value = text.partition("=")
    if name not in known or not value.isdecimal():
        raise argparse.ArgumentTypeError(f"give a whole number for one of {', '.join(known)}")
    peer, flag = name.split(".")
    return peer, flag, int(value)


def build(rows: Iterable[str]) -> None:
    """Before any run, so that no build disturbs one."""
    peers = {row.removesuffix("-sweep") for row in rows}
    for peer, folder in ("etcd", PEERS), ("simplex", PEERS / "simplex"):
        if peer in peers:
            subprocess.run(
                ["cargo", "build", "-q", "--release", "--locked", "--target-dir=target"], cwd=folder, check=True
            )


def run(peer: str, flags: Flags, seed: int, setup: Setup) -> float | None:
    """Prints the run's line, and returns its p99 if it could be made. Of the lab's settings, it heeds only the load."""
    rate, seconds = load("lan", setup)
    with scratch(setup.disk) as folder:
        command: list[str | Path]
        if peer == "etcd":
            command = ["env", f"TMPDIR={folder}", PEERS / "run", "etcd", rate, "--runs", "1", "--secs", seconds]
        else:
            command = [PEERS / "simplex/target/release/simplex-peer", "run", "--data", folder / "data"]
            command += ["--rate", rate, "--seconds", seconds, "--seed", str(seed)]
        command += [word for flag, value in flags.items() for word in (f"--{flag}", str(value))]
        with (folder / "log").open("w") as log, started(command, log) as process:
            code = process.wait()
        said = (folder / "log").read_text(errors="replace").strip()
        found = None if code else re.search(r"p50=\S+ p99=(\S+).*", said)
        line = f"{found[0]} {conditions(folder)}" if found else f"FAILED with {code}: {said[-400:]}"
    tuned = ",".join(f"{flag}={value}" for flag, value in flags.items())
    print(f"{peer:<15} {tuned} secs={seconds} {line}", flush=True)
    return float(found[1]) if found else None


def sweep(choices: dict[str, list[int]], start: Flags, p99_of: Callable[[Flags], float]) -> tuple[Flags, float]:
    """Varies one flag at a time, and keeps each value that lowers the p99."""
    best, least = start, p99_of(start)
    for flag, values in choices.items():
        for flags in [best | {flag: value} for value in values if value != best[flag]]:
            if (p99 := p99_of(flags)) < least:
                best, least = flags, p99
    return best, least


def play(row: str, seed: int, setup: Setup, tunings: Iterable[Tuning]) -> bool:
    """Whether the row gave a figure."""
    peer = row.removesuffix("-sweep")
    flags = {flag: values[0] for flag, values in CHOICES[peer].items()}
    flags |= {flag: value for name, flag, value in tunings if name == peer}
    if row == peer:
        return run(peer, flags, seed, setup) is not None
    best, p99 = sweep(CHOICES[peer], flags, lambda flags: run(peer, flags, seed, setup) or math.inf)
    print(
        f"{row:<15} best p99={p99} with", *(f"--tune {peer}.{flag}={value}" for flag, value in best.items()), flush=True
    )
    return p99 < math.inf
