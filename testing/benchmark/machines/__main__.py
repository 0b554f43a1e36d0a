"""Says where the time of a run on many machines went. Beside `tidewater-lab host`, on each machine:

  scripts/time-use tell-time 7390 &                  # on one machine
  scripts/time-use set-clock THAT_MACHINE 7390       # on the others; needs root, and steps the clock
  scripts/time-use record 30 | xz > RUN.samples.xz   # while the traffic runs
  xz < out/part.json > RUN.part.json.xz              # afterwards

Collect each machine's two files in a folder of its own, and run `scripts/time-use report RUN START FOLDER...`.
"""

import argparse
import sys
from pathlib import Path

from . import clock
from .record import record
from .report import report

parser = argparse.ArgumentParser("scripts/time-use", description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
commands = parser.add_subparsers(required=True)

command = commands.add_parser("tell-time")
command.add_argument("port", type=int)
command.set_defaults(act=lambda args: clock.tell(args.port))

command = commands.add_parser("set-clock")
command.add_argument("host")
command.add_argument("port", type=int)
command.set_defaults(act=lambda args: clock.follow(args.host, args.port))

command = commands.add_parser("record")
command.add_argument("seconds", type=float)
command.set_defaults(act=lambda args: record(args.seconds, sys.stdout))

command = commands.add_parser("report")
command.add_argument("run")
command.add_argument("start", type=int, help="the lab's --start")
command.add_argument("folders", type=Path, nargs="+")
command.set_defaults(act=lambda args: report(args.folders, args.run, args.start))

arguments = parser.parse_args()
arguments.act(arguments)
