"""Records what clients send and get while nodes fail, and judges it. Exits with 1 on a violation."""

import argparse
import asyncio
import dataclasses
import gc
import gzip
import json
import os
import pickle
import resource
import signal
import sys
from pathlib import Path

from . import mixtures as mixtures
from . import operators as operators
from . import returns as returns
from .doctor import doctor
from .faults import SCENARIOS
from .formats import Json
from .judge import Judge
from .record import Record
from .run import Run


def judge(record: Record, out: Path) -> bool:
    verdict = Judge(record)
    lines = [json.dumps(verdict.summary())]
    for name, found in sorted(verdict.findings.items()):
        title = f"NOTE {name[1:]}" if name.startswith("~") else f"VIOLATION {name}"
        lines.append(f"  {title} x{len(found)}: {str(found[:4])[:700]}")
    (out / "verdict.txt").write_text("\n".join(lines) + "\n")
    print(*lines, sep="\n")
    return not verdict.has_violation()


def setting(word: str) -> tuple[str, Json]:
    key, _, value = word.partition("=")
    try:
        return key, json.loads(value)
    except ValueError:
        return key, value


async def play(args: argparse.Namespace) -> Record:
    (scenario, settings), given = SCENARIOS[args.scenario], dict(args.settings)
    general = {key: given.pop(key) for key in list(given) if hasattr(settings, key)}
    settings = dataclasses.replace(settings, **{"options": settings.options | given} | general)
    run = Run(args.programs.resolve(), args.out.resolve(), settings)
    (args.out / "command").write_text(" ".join(sys.argv[1:]) + "\n")
    await run.play(scenario)
    return run.record


def main() -> bool:
    parser = argparse.ArgumentParser(prog="recorder", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    listing = "\n".join(f"{name:13} {str(play.__doc__).splitlines()[0]}" for name, (play, _) in SCENARIOS.items())
    run = commands.add_parser(
        "run", help="run a scenario", epilog=listing, formatter_class=argparse.RawTextHelpFormatter
    )
    run.add_argument("programs", type=Path, help="the folder with tidewater")
    run.add_argument("scenario", choices=SCENARIOS, metavar="scenario")
    run.add_argument("out", type=Path, help="a new folder for the record and the logs")
    run.add_argument("settings", nargs="*", type=setting, metavar="KEY=VALUE")
    commands.add_parser("judge", help="judge a record again").add_argument("out", type=Path)
    commands.add_parser("doctor", help="show that doctored copies of a record are caught").add_argument(
        "out", type=Path
    )
    args = parser.parse_args()
    stored = args.out / "record.pickle.gz"
    # A record only grows, and the collector's pauses would look like the nodes'.
    gc.disable()
    if args.command != "run":
        record = pickle.loads(gzip.decompress(stored.read_bytes()))
        return judge(record, args.out) if args.command == "judge" else doctor(record)
    if args.out.exists():
        parser.error(f"{args.out} exists")
    if os.environ.get("IN_OWN_NETNS") != "1":
        os.execvpe("unshare", ["unshare", "-n", *sys.orig_argv], os.environ | {"IN_OWN_NETNS": "1"})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    record = asyncio.run(play(args))
    stored.write_bytes(gzip.compress(pickle.dumps(record), 1))
    return judge(record, args.out)


sys.exit(0 if main() else 1)
