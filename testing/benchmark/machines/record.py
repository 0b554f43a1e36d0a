"""Samples what one machine and its nodes' threads do, ten times a second."""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import TextIO, TypedDict

EVERY_S = 0.1
TICK_US = 10_000
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


class Sample(TypedDict):
    at_us: int
    # Microseconds so far: by the processors' state, and as "ran NAME" and "queued NAME" for the threads of that name.
    totals: dict[str, int]


def nodes() -> list[Path]:
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "comm").read_text().startswith("tidewater") and b"--config" in (
                process / "cmdline"
            ).read_bytes():
                found.append(process)
    return found


def sample(processes: list[Path]) -> Sample:
    ticks = Path("/proc/stat").read_text().split()[1:]
    totals = Counter({state: int(count) * TICK_US for state, count in zip(STATES, ticks, strict=False)})
    for process in processes:
        with suppress(OSError):
            for thread in (process / "task").iterdir():
                name = (thread / "comm").read_text().strip()
                ran_ns, queued_ns, _ = map(int, (thread / "schedstat").read_text().split())
                totals[f"ran {name}"] += ran_ns // 1000
                totals[f"queued {name}"] += queued_ns // 1000
    return {"at_us": time.time_ns() // 1000, "totals": totals}


def record(seconds: float, out: TextIO) -> None:
    processes = []
    for turn in range(int(seconds / EVERY_S)):
        # Nodes that a fault has restarted are new processes.
        if turn % 20 == 0:
            processes = nodes()
        print(json.dumps(sample(processes)), file=out)
        time.sleep(EVERY_S)
