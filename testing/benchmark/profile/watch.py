"""Reads every node's threads and counters whenever the slot changes."""

import json
import re
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

from ..lab import Running

Node = dict[str, Any]
HTTP = build_opener(ProxyHandler({}))
STATUS = b'{"jsonrpc":"2.0","id":1,"method":"tw_status"}'
POLL_S = 0.02


@dataclass(frozen=True)
class Reading:
    """One process, with totals since its start."""

    role: str
    at_s: float
    cpu_ns_by_thread: Counter[str]
    counts: Counter[str]


@dataclass(frozen=True)
class Slot:
    """The readings at its start, by process id. Times are those of the monotonic clock."""

    start_s: float
    readings: dict[int, Reading]


def read(node: Node, role: str) -> Reading:
    process, cpu_ns, counts = Path(f"/proc/{node['pid']}"), Counter[str](), Counter[str]()
    at_s = time.monotonic()
    for thread in (process / "task").iterdir():
        with suppress(OSError):  # It has just ended.
            ran_ns, _, switches = map(int, (thread / "schedstat").read_text().split())
            name = (thread / "comm").read_text().strip()
            cpu_ns[name] += ran_ns
            counts.update({"context switches": switches, f"context switches of {name}": switches})
    counts["page faults"] = int((process / "stat").read_text().rpartition(")")[2].split()[7])
    counts["bytes to disk"] = int((process / "io").read_text().partition("\nwrite_bytes:")[2].split()[0])
    with HTTP.open(f"{node['api']}/metrics", timeout=1) as page:
        counters = re.findall(r"^tidewater_(\w+)_total(\{.*\})? (\S+)$", page.read().decode(), re.MULTILINE)
    counts.update({name + labels: round(float(value)) for name, labels, value in counters})
    return Reading(role, at_s, cpu_ns, counts)


def status(nodes: list[Node]) -> dict[str, Any] | None:
    for gateway in (node for node in reversed(nodes) if node["role"] == "gateway"):
        request = Request(gateway["api"], STATUS, {"content-type": "application/json"})
        with suppress(OSError, KeyError), HTTP.open(request, timeout=1) as answer:
            return dict(json.load(answer)["result"])
    return None


def measured_second(running: Running) -> float:
    """The last that the lab has named in its progress."""
    named = re.findall(r"^ *(-?[\d.]+) s  ", (running.folder / "lab.log").read_text(), re.MULTILINE)
    return float(named[-1]) if named else -1.0


def reaches_measured_time(running: Running) -> bool:
    while measured_second(running) < 0 and running.process.poll() is None:
        time.sleep(POLL_S)
    return running.process.poll() is None


def slots(running: Running, seconds: float) -> Iterator[Slot]:
    """From now on. The last item only ends the one before it."""
    end_s, slot, before = time.monotonic() + seconds, None, dict[str, str]()
    while True:
        nodes = json.loads((running.folder / "cluster.json").read_text())["nodes"]
        now, now_s = status(nodes), time.monotonic()
        if now and (now["slot"] != slot or now_s >= end_s):
            duties = dict.fromkeys(now["witnesses"], "witness") | {now["leader"]: "leader"}
            readings = {}
            # Reading takes time, so those whose role changes come first.
            for node in sorted(nodes, key=lambda node: node["name"] not in before | duties):
                role = duties.get(node["name"], "off duty" if node["role"] == "gateway" else node["role"])
                with suppress(OSError):  # A fault has hit it.
                    readings[node["pid"]] = read(node, role)
            yield Slot(now_s, readings)
            slot, before = now["slot"], duties
        if now_s >= end_s:
            return
        time.sleep(POLL_S)
