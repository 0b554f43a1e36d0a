"""Runs beside `tidewater-lab cluster`, which plays the faults that act inside nodes."""

import asyncio
import json
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from math import inf
from pathlib import Path

from .borsh import InvalidError
from .chain import Chain
from .devnet import await_cluster, launch, reported_ends, shut_down
from .formats import Header
from .observer import Observer
from .record import Event, Exited, Fault, Signed, Told, append
from .session import Session


@asynccontextmanager
async def lab_cluster(programs: Path, text: str, seed: int, out: Path) -> AsyncIterator[Path]:
    folder, scenario = out / "cluster", out / "scenario.toml"
    scenario.write_text(text.partition("\n[audit]")[0])
    command = [programs / "tidewater-lab", "cluster", scenario, "--out", folder, "--seed", seed]
    process = launch(command, out / "cluster.log")
    try:
        yield await await_cluster(process, folder)
        ends = [Exited(*end) for end in reported_ends(out).items()]
    finally:
        shut_down(process)
    append(out / "record", ends)


def told(chain: Chain, folder: Path) -> Iterator[Event]:
    """The headers that leaders sent to other nodes, which clients may never have been shown."""
    first: dict[str, float] = {}
    for path in folder.glob("nodes/*/notes.jsonl"):
        # A node may be writing its last line, or have been killed in the middle of one.
        for line in path.read_text().splitlines():
            with suppress(json.JSONDecodeError, InvalidError):
                if (sent := json.loads(line).get("sent")) is None:
                    continue
                header = Header.of(sent[1]["header"])
                if chain.name(chain.duty(header.slot).leader) != path.parent.name:
                    continue
                if chain.header(sent[1]).hash not in first:
                    yield Signed(sent[1])
                first[header.hash] = min(sent[0] / 1e6, first.get(header.hash, inf))
    yield from (Told(at, hash) for hash, at in first.items())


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
        # In a thread, since the observer's polls must go on.
        for event in await asyncio.to_thread(list, told(session.chain, self.listing.parent)):
            session.add(event)
