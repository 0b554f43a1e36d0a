"""For the cases that play a scenario in `tidewater-lab simulate`. They do not depend on the machine's load."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from variants import PROGRAMS


def judge_longest_gap(scenario, costs=None, seeds=(1,)):
    """Plays this text of a scenario, and ends with the verdict on whether saving paused for over 10 s with any of the seeds."""
    gaps_ms = []
    for seed in seeds:
        gaps_ms.append(longest_gap_ms(scenario, costs, seed))
        if gaps_ms[-1] > 10_000:
            print(f"WRONG: with seed {seed}, the longest pause in saving was {gaps_ms[-1]} ms")
            sys.exit(1)
    print(f"OK: the longest pause in saving was {max(gaps_ms)} ms")
    sys.exit(0)


def longest_gap_ms(scenario, costs, seed):
    with tempfile.TemporaryDirectory(prefix="run-") as folder:
        Path(folder, "scenario.toml").write_text(scenario)
        command = [f"{PROGRAMS}/tidewater-lab", "simulate", "scenario.toml", "--seed", str(seed), "--out", "out"]
        if costs:
            Path(folder, "costs.toml").write_text(costs)
            command += ["--costs", "costs.toml"]
        ended = subprocess.run(command, cwd=folder, env={"RAYON_NUM_THREADS": "2"})
        report = Path(folder, "out/report.json")
        text = report.read_text() if report.exists() else "{}"
    gap_ms = json.loads(text).get("longest_gap_ms", 0)
    if "saving_not_resumed" in text:
        print(f"WRONG: with seed {seed}, saving did not resume in time; its longest pause under load was {gap_ms} ms")
        sys.exit(1)
    if gap_ms <= 10_000 and ended.returncode:
        print("could not set up, or failed in another way")
        sys.exit(2)
    return gap_ms
