"""Lays the machines' samples over their gateways' marks, and prints where the time went."""

import json
import lzma
import zlib
from base64 import b64decode
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import accumulate, pairwise
from pathlib import Path

from .record import STATES, Sample

Fragment = tuple[int, int]
MOMENTS = ("submitted", "signed", "stored", "synced")
WITNESSES, RECEIPTS = 10, 7


@dataclass
class Machine:
    name: str
    samples: list[Sample]
    # For each moment, when each fragment passed it.
    marks: dict[str, dict[Fragment, int]]

    def share(self, state: str) -> float:
        first, last = self.samples[0]["totals"], self.samples[-1]["totals"]
        return (last[state] - first[state]) / sum(last[each] - first[each] for each in STATES)


def unpack(packed: str, columns: int) -> Iterator[tuple[int, ...]]:
    """The rows of a table in a part, which testing/lab/src/packed.rs describes."""
    numbers, number, shift = [], 0, 0
    for byte in zlib.decompress(b64decode(packed + "=="), wbits=-15):
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number >> 1 ^ -(number & 1))
            number, shift = 0, 0
    length = (len(numbers) - 1) // columns
    return zip(*(accumulate(numbers[1 + n * length : 1 + (n + 1) * length]) for n in range(columns)), strict=True)


def read(folder: Path, run: str, start_s: int) -> Machine:
    samples = [json.loads(line) for line in lzma.decompress((folder / f"{run}.samples.xz").read_bytes()).splitlines()]
    part = json.loads(lzma.decompress((folder / f"{run}.part.json.xz").read_bytes()))
    marks: dict[str, dict[Fragment, int]] = defaultdict(dict)
    for packed in part["findings"]["trace"].values():
        for slot, sequence, moment, run_us in unpack(packed, 4):
            at_us = start_s * 10**6 + run_us
            if samples[0]["at_us"] <= at_us <= samples[-1]["at_us"]:
                marks[MOMENTS[moment]].setdefault((slot, sequence), at_us)
    return Machine(part["findings"]["hosts"][0]["first_node"], samples, marks)


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[int(share * (len(ordered) - 1))]


def table(titles: list[str], rows: Iterable[list[str]]) -> None:
    for row in (titles, ["---"] * len(titles), *rows):
        print("|", " | ".join(row), "|")
    print()


def intervals(machine: Machine) -> Iterator[tuple[str, Counter[str]]]:
    """The machine's role between each two samples, and how it spent that time."""
    signed, synced = (sorted(machine.marks[moment].values()) for moment in ("signed", "synced"))
    syncs = sorted((machine.marks["stored"].get(fragment, at), at) for fragment, at in machine.marks["synced"].items())
    for before, after in pairwise(machine.samples):
        start, end = before["at_us"], after["at_us"]
        spent = Counter(after["totals"]) - Counter(before["totals"])
        spent["wall"], counted = end - start, start
        for began, ended in syncs[bisect_left(synced, start) : bisect_left(synced, end)]:
            spent["syncing"] += max(0, ended - max(began, counted))
            counted = max(counted, ended)
        if bisect_left(signed, start) < bisect_left(signed, end):
            yield "leader", spent
        elif spent["syncing"]:
            yield "witness", spent
        else:
            yield "off duty" if machine.name.startswith("gateway") else machine.name.split("-")[0], spent


def show_use(machines: list[Machine]) -> None:
    roles: dict[str, Counter[str]] = defaultdict(Counter)
    for machine in machines:
        for role, spent in intervals(machine):
            roles[role].update(spent)
    uses = {
        "Computing": ("user", "nice"),
        "In the kernel: sending, writing": ("system", "irq", "softirq"),
        "Taken by the host": ("steal",),
        "Idle, with a write under way": ("iowait",),
        "Idle": ("idle",),
    }
    rows = [
        [use, *(f"{sum(t[state] for state in states) / sum(t[each] for each in STATES):.0%}" for t in roles.values())]
        for use, states in uses.items()
    ]
    table(["All cores", *roles], rows)
    busy = {
        name for t in roles.values() for name, us in t.items() if name not in (*STATES, "wall") and us > t["wall"] / 50
    }
    table(
        ["Of the time", *roles],
        ([name, *(f"{t[name] / t['wall']:.0%}" for t in roles.values())] for name in sorted(busy)),
    )


def show_phases(machines: list[Machine]) -> None:
    signed = {fragment: at for machine in machines for fragment, at in machine.marks["signed"].items()}
    took: dict[str, dict[Fragment, list[tuple[float, str]]]] = defaultdict(lambda: defaultdict(list))
    for machine in machines:
        stored = machine.marks["stored"]
        for fragment, synced in machine.marks["synced"].items():
            if fragment in signed and fragment in stored:
                took["Has the fragment"][fragment].append(((stored[fragment] - signed[fragment]) / 1000, machine.name))
                took["Its sync alone"][fragment].append(((synced - stored[fragment]) / 1000, machine.name))
                took["Has synced it"][fragment].append(((synced - signed[fragment]) / 1000, machine.name))
    whole = {phase: [sorted(each) for each in by.values() if len(each) == WITNESSES] for phase, by in took.items()}
    rows = [
        [
            phase,
            *(
                " / ".join(
                    f"{percentile((each[rank - 1][0] for each in fragments), share):.1f}" for share in (0.5, 0.99)
                )
                for rank in (1, 5, RECEIPTS, 9, WITNESSES)
            ),
        ]
        for phase, fragments in whole.items()
    ]
    table(["Witnesses, p50 / p99 in ms", "First", "Half", "The seventh", "90%", "Last"], rows)

    fragments = whole["Has synced it"]
    last = Counter(each[-1][1] for each in fragments)
    served = Counter(name for each in fragments for _, name in each)
    by_steal = sorted(
        (machine for machine in machines if served[machine.name]), key=lambda machine: machine.share("steal")
    )
    quarters = [by_steal[n * len(by_steal) // 4 : (n + 1) * len(by_steal) // 4] for n in range(4)]
    table(
        ["Machines, by time that the host took", "Last of the ten"],
        (
            [
                f"{part[0].share('steal'):.1%} to {part[-1].share('steal'):.1%}",
                f"{sum(last[each.name] for each in part) / sum(served[each.name] for each in part):.0%}",
            ]
            for part in quarters
        ),
    )
    print(f"{len(fragments)} of {len(signed)} fragments were synced by all ten.")


def report(folders: list[Path], run: str, start_s: int) -> None:
    machines = [read(folder, run, start_s) for folder in folders]
    show_phases(machines)
    show_use(machines)
