"""For the cases that are another case, or a scenario, with other settings."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]
PROGRAMS, CONTROL = os.path.abspath(sys.argv[1]), "--control" in sys.argv


def become(case, **variables):
    (path,) = ROOT.glob(f"testing/cases/*/{case}")
    os.execve(path, [case, *sys.argv[1:]], {**os.environ, **variables})


def judge(command, violation):
    """Runs a command of the lab or the audit, given its output folder, and ends with the verdict on one kind of violation."""
    with tempfile.TemporaryDirectory(prefix="run-") as folder:
        ended = subprocess.run(command(folder), cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(ended.stdout[-4000:])
    if ended.returncode and violation not in ended.stdout:
        print("could not set up, or failed in another way")
        sys.exit(2)
    print(f"WRONG: {violation}" if ended.returncode else "OK: no violation", f"(load average {os.getloadavg()[0]:.0f})")
    sys.exit(bool(ended.returncode))
