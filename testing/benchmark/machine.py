"""What a figure depends on besides the programs, and the folders and processes of a run."""

import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import IO

ROOT = Path(__file__).resolve().parents[2]


def conditions(data: Path) -> str:
    """Where `data` really is, and whether signatures are checked with AVX-512 IFMA."""
    file_system = subprocess.check_output(["stat", "--file-system", "--format=%T", data], text=True).strip()
    has_ifma = "avx512ifma" in Path("/proc/cpuinfo").read_text().split()
    return f"data={'memory' if file_system in ('tmpfs', 'ramfs') else 'disk'} ifma={'yes' if has_ifma else 'no'}"


@contextmanager
def scratch(parent: Path) -> Iterator[Path]:
    parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=parent) as folder:
        yield Path(folder).resolve()


@contextmanager
def started(command: Sequence[str | Path], output: IO[str]) -> Iterator[subprocess.Popen[bytes]]:
    """A process that is interrupted with its children, and waited for, however the block is left."""
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGINT)
        process.wait()
