"""One run of `tidewater-lab`. It uses only what the lab of 0.5.0 has, so that releases can be compared."""

import json
import shutil
import subprocess
import tempfile
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .machine import ROOT, conditions, scratch, started
from .rows import ROWS

Report = dict[str, Any]
SHORT_S = 10


class RunFailed(Exception):
    """The run gave no figures."""


@dataclass(frozen=True)
class Setup:
    """What all runs of one call share."""

    disk: Path
    memory: Path
    short: bool
    settings: Sequence[str]
    keep: Path | None


def load(row: str, setup: Setup) -> tuple[str, str]:
    """The row's first rate and its seconds, after `--short`, `--set rate=` and `--set duration=`."""
    scenario = tomllib.loads(ROWS[row].file.read_text())
    # A fault that came after the end would be a violation.
    seconds = SHORT_S if setup.short and "fault" not in scenario else scenario["duration_s"]
    values = {"rate": str(scenario["traffic"]["rate"][0][1]), "duration": str(seconds)}
    values |= {key: value for key, _, value in (setting.partition("=") for setting in setup.settings)}
    return values["rate"], values["duration"]


@dataclass(frozen=True)
class Running:
    process: subprocess.Popen[bytes]
    folder: Path

    def report(self) -> Report:
        """Waits for the end."""
        code, file = self.process.wait(), self.folder / "report.json"
        if code not in (0, 1) or not file.exists():
            said = (self.folder / "lab.log").read_text(errors="replace").strip().rpartition("\n")[2]
            raise RunFailed(f"the lab ended with {code}: {said}")
        report: Report = json.loads(file.read_text())
        return report


@dataclass(frozen=True)
class Run:
    row: str
    programs: Path
    seed: int
    setup: Setup
    rate: int | None = None

    def __str__(self) -> str:
        return f"{self.row:<15} {self.programs} seed={self.seed}" + (f" rate={self.rate}" if self.rate else "")

    def command(self, out: Path) -> list[str | Path]:
        settings = ["genesis.block_ms=2000", f"duration={load(self.row, self.setup)[1]}"] if self.setup.short else []
        settings += [*ROWS[self.row].settings, *self.setup.settings, *([f"rate={self.rate}"] if self.rate else [])]
        options = [f"--out={out}", f"--seed={self.seed}", *(f"--set={setting}" for setting in settings)]
        return [self.programs.resolve() / "tidewater-lab", "run", ROWS[self.row].file, *options]

    @contextmanager
    def start(self) -> Iterator[Running]:
        with scratch(self.setup.memory if ROWS[self.row].in_memory else self.setup.disk) as folder:
            with (folder / "lab.log").open("w") as log, started(self.command(folder), log) as process:
                yield Running(process, folder)

    def conclude(self, running: Running) -> Report | None:
        """Waits for the run and prints its line. The logs of one that went wrong are always kept."""
        try:
            report = running.report()
            line, sound = f"{figures(report)} {conditions(running.folder)}", not report["violations"]
        except RunFailed as error:
            report, line, sound = None, f"FAILED: {error}", False
        if keep := self.setup.keep or (None if sound else ROOT / "target/benchmark"):
            keep.mkdir(parents=True, exist_ok=True)
            kept = tempfile.mkdtemp(prefix=f"{self.row}-{self.seed}-", dir=keep)
            shutil.copytree(running.folder, kept, ignore=shutil.ignore_patterns("data*", "marks"), dirs_exist_ok=True)
            line += f" kept={kept}"
        print(self, line, flush=True)
        return report

    def play(self) -> Report | None:
        with self.start() as running:
            return self.conclude(running)


def figure(value: float | None, missing: str = "-") -> str:
    return missing if value is None else f"{value:.{int(value < 100)}f}"


def figures(report: Report) -> str:
    """A percentile that falls on a transaction with no answer is `inf`."""
    p50, p99, p999 = (figure(report["saved_ms"][name], "inf") for name in ("p50", "p99", "p999"))
    floor = "/".join(figure(report["floor_ms"][name]) for name in ("p50", "p99"))
    stolen = figure(max((host["stolen_percent"] for host in report["hosts"]), default=None))
    violations = ",".join(violation["kind"] for violation in report["violations"]) or "0"
    return (
        f"secs={report['scenario']['duration_s']:g} p50={p50} p99={p99} p99.9={p999} floor={floor} "
        f"cpu={figure(report['cpu_s_per_million'])} unsaved={report['offered'] - report['saved']} "
        f"violations={violations} stolen={stolen}%"
    )
