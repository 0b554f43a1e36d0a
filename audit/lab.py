"""Runs beside `tidewater-lab cluster`, which plays the faults that act inside nodes."""

import asyncio
import json
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from .devnet import await_cluster, launch, shut_down
from .observer import Observer
from .record import Fault
from .session import Session


@asynccontextmanager
async def lab_cluster(programs: Path, scenario: Path, seed: int, out: Path) -> AsyncIterator[Path]:
    folder = out / "cluster"
    command = [programs / "tidewater-lab", "cluster", scenario, "--out", folder, "--seed", seed]
    process = launch(command, out / "cluster.log")
    try:
        yield await await_cluster(process, folder)
    finally:
        shut_down(process)


@dataclass(frozen=True)
class Bystander:
    """Lets time pass while something else plays faults, then reads its list of them."""

    seconds: float
    listing: Path | None

    async def __call__(self, session: Session, _: Observer) -> None:
        await asyncio.sleep(self.seconds)
        if self.listing is None:
            return
        played = json.loads(self.listing.read_text())
        zero = played["measured_from_unix_ms"] / 1000
        for fault in played["faults"]:
            start = zero + fault["at_s"]
            end = None if fault["ended_s"] is None else zero + fault["ended_s"]
            if start < time.time():
                session.add(Fault(start, end, fault["action"], fault["nodes"]))
