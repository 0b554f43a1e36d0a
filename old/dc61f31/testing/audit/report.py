"""Checks a record and sums it up."""

import gc
import json
from collections import Counter
from itertools import pairwise
from pathlib import Path

from . import formats as f
from . import record as r
from .borsh import Json
from .checks import CHECKS, calm_gaps
from .history import History

EXAMPLES = 5


def summarize(record: r.Record) -> Json:
    h = History(record)
    found = {check.__name__: list(check(h)) for check in CHECKS}
    lost = (p for p in record[r.Promised] if h.entries.get(p.place) != p.id)
    gaps = [b - a for a, b in pairwise(t for t, _ in h.growth if t <= h.ended)]
    return {
        "violations": {
            name: {"count": len(findings), "examples": findings[:EXAMPLES]}
            for name, findings in found.items()
            if findings
        },
        "transactions": len(h.submissions),
        "submissions": len(record[r.Sent]),
        "invalid": sum(bool(sent[0].flaw) for sent in h.submissions.values()),
        "entries": len(h.entries),
        "promises": Counter(f.LEVELS[p.level] for p in record[r.Promised]),
        "lost_promises": Counter(f.LEVELS[p.level] for p in lost),
        "declined": Counter(d.cause or d.outcome for d in record[r.Declined]),
        "reads": Counter(f.LEVELS[read.level] for read in record[r.Read]),
        "rewinds": len(record[r.Rewound]),
        "faults": Counter(fault.action for fault in h.faults),
        "forked_slots": sorted(h.forks),
        "slashed": [slashing["name"] for slashing in h.holdings("slashing")],
        "charged_slots": [charge["slot"] for charge in h.holdings("charge")],
        "fates": Counter(fate.fate for fate in record[r.Fate]),
        "paid_unasked": sum(fate.passive and fate.fate == "paid" for fate in record[r.Fate]),
        "outcomes": Counter(told.outcome for told in record[r.Outcome]),
        "set_sizes": sorted({len(epoch["members"]) for epoch in h.chain.epochs}),
        "longest_gap_s": round(max(gaps, default=0), 2),
        "longest_calm_gap_s": round(max(b - a for a, b in calm_gaps(h)), 2),
    }


def check(out: Path) -> bool:
    """Writes and prints the report of the run in a folder. True if it has no violation."""
    # A record is millions of objects that all stay, so looking for garbage only costs time.
    gc.disable()
    report = summarize(r.Record.load(out / "record"))
    (out / "report.json").write_text(json.dumps(report, indent=1))
    for name, value in report.items():
        if name != "violations":
            print(f"{name}: {json.dumps(value)}")
    for name, violation in report["violations"].items():
        print(f"VIOLATION {name}, {violation['count']} times: {violation['examples'][0]}")
    return not report["violations"]


def total(folders: list[Path]) -> bool:
    """Prints a line for each run, and the sums. A run with no report counts as a violation."""
    sums: Counter[str] = Counter()
    for folder in folders:
        path = folder / "report.json"
        if not path.exists():
            print(f"{folder.name}: did not finish")
            sums["violations"] += 1
            continue
        report = json.loads(path.read_text())
        counts = {
            "transactions": report["transactions"],
            "faults": sum(report["faults"].values()),
            "claims paid": report["fates"].get("paid", 0),
            "violations": sum(found["count"] for found in report["violations"].values()),
        }
        sums.update(counts)
        print(f"{folder.name}:", _phrase(counts), *report["violations"])
    print("total:", _phrase(sums))
    return not sums["violations"]


def _phrase(counts: dict[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in counts.items())
