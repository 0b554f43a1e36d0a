"""Samples stacks with `perf`, and gives each a role and a cause."""

import os
import re
import subprocess
from bisect import bisect
from collections import Counter
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path
from typing import NamedTuple

from .watch import Slot

SAMPLES_PER_S = 499
HEAD = re.compile(r"\s*(.*?)\s+(\d+)\s+([\d.]+):")
SUFFIX = re.compile(r"(::h[0-9a-f]{16})?( ?\(?\.llvm\.\d+\)?)?$")

# The first that matches is a sample's cause. A pattern meets the thread's name, the innermost function of the
# project's own, the innermost of all and the whole stack, each on a line that starts with its label.
CAUSES = {
    "system calls for UDP": r"_sys_(sendm?msg|recvm?msg)",
    "the lab's wrapper": r"^thread (netem|diary|marks)$|^own <?tidewater_(netem|lab|faultdisk|node::marks)"
    r"(?![\s\S]*_sys_(pwrite|fdatasync|p?poll))",
    "users' signatures": r"check_together|check_each|judge_contents",
    "gateways' signatures": r"sigcheck|(?i:25519)|SecretKey::sign|Batch::verify",
    "allocation, page faults": r"asm_exc_page_fault|^leaf (_?mi_|.*__rust_(de|re)?alloc)",
    "disk": r"^thread (store-|promises)|_sys_(pwrite|fdatasync|fsync)",
    "wake-ups": r"_sys_(futex|p?poll|epoll|timerfd|clock_nano|nanosleep)|(Timer|Watch)::sleep|parking_lot",
    "hashing": r"sha256|blake3|sha2::|merkle::",
    "encryption": r"Cipher::|aes_gcm",
    "copying": r"^leaf .*mem(move|set|cpy)",
    "erasure coding": r"fec_rs|tidewater_erasure",
    "duplicate table": r"safety::seen",
    "API, the ledger's links": r"^thread api$|^own <?tidewater_api|_sys_(sendto|recvfrom|read|write)",
    "transport and relay": r"^own <?tidewater_(net|relay)",
}


class Stack(NamedTuple):
    role: str
    thread: str
    # Innermost first.
    frames: tuple[str, ...]


def recorder(file: Path) -> list[str | Path]:
    """It samples by core and not by process, which would slow each of the many context switches."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    options = f"-q -g -e cpu-clock -F {SAMPLES_PER_S} -k CLOCK_MONOTONIC -C {cores} --no-buildid-cache"
    return ["perf", "record", *options.split(), "-o", file]


@cache
def cause(thread: str, frames: tuple[str, ...]) -> str:
    own = next((frame for frame in frames if "tidewater_" in frame), "")
    text = f"thread {thread}\nown {own}\nleaf {frames[0]}\nstack {';'.join(frames)}"
    return next((name for name, pattern in CAUSES.items() if re.search(pattern, text, re.MULTILINE)), "the rest")


def parse(lines: Iterable[str], slots: list[Slot]) -> Iterator[Stack]:
    """The nodes' samples between the first slot's start and the last's."""
    starts, head, frames = [slot.start_s for slot in slots], None, list[str]()
    for line in lines:
        if line.startswith("\t"):
            frames.append(SUFFIX.sub("", line.strip().partition(" ")[2], count=1))
        elif line.strip():
            head, frames = HEAD.match(line), []
        elif head and frames and 0 < (after := bisect(starts, float(head[3]))) < len(slots):
            if reading := slots[after - 1].readings.get(int(head[2])):
                yield Stack(reading.role, head[1], tuple(frames))


def count(file: Path, slots: list[Slot]) -> Counter[Stack]:
    command = ["perf", "script", "-i", str(file), "--no-inline", "-F", "comm,pid,time,ip,sym"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace") as perf:
        return Counter(parse(perf.stdout or [], slots))
