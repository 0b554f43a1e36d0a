"""Starts a `tidewater devnet`, and stops, kills and restarts its nodes."""

import asyncio
import json
import os
import re
import select
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from .borsh import Json
from .record import Exited, append
from .session import wait_until

START_S = 90
STOP_S = 15


def launch(command: Sequence[object], log: Path) -> subprocess.Popen[bytes]:
    with log.open("ab") as output:
        return subprocess.Popen(
            list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=output
        )


async def await_cluster(process: subprocess.Popen[bytes], folder: Path) -> Path:
    listing = folder / "cluster.json"
    await wait_until(lambda: listing.exists() or process.poll() is not None, START_S)
    if not listing.exists():
        raise RuntimeError(f"the cluster did not start; its log is beside {folder}")
    return listing


def shut_down(process: subprocess.Popen[bytes]) -> None:
    process.send_signal(signal.SIGINT)
    try:
        process.wait(STOP_S)
    except subprocess.TimeoutExpired:
        process.kill()


def reported_ends(out: Path) -> dict[str, str]:
    """The exit status or signal of each node whose end the devnet or the lab has logged."""
    return dict(re.findall(r"(\S+) has ended \((.*)\)", (out / "cluster.log").read_text()))


class Process:
    """A node's process, held by a descriptor so that a signal cannot reach a reused id."""

    def __init__(self, entry: Json, out: Path) -> None:
        self.name, self.out = entry["name"], out
        self.failures: list[str] = []
        self.command, self.data = entry["command"], Path(entry["data_dir"])
        self.backup = self.data.with_name(f"{self.data.name}.backup")
        self.log = out / f"{entry['name']}.restarted.log"
        self._descriptor = os.pidfd_open(entry["pid"])
        self._child: subprocess.Popen[bytes] | None = None

    def gone(self) -> bool:
        return bool(select.select([self._descriptor], [], [], 0)[0])

    def signal(self, number: int) -> None:
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._descriptor, number)

    async def status(self) -> str:
        """How it ended. Only its parent can tell, which is the devnet until the first restart."""
        if self._child:
            code = self._child.wait()
            return f"signal: {-code}" if code < 0 else f"exit status: {code}"
        await wait_until(lambda: self.name in reported_ends(self.out), 2)
        return reported_ends(self.out).get(self.name, "the devnet logged no status")

    async def end(self, number: int) -> None:
        self.signal(number)
        if not await wait_until(self.gone, STOP_S):
            self.failures.append(f"still running {STOP_S} s after signal {number}")
            await self.end(signal.SIGKILL)
        elif number == signal.SIGTERM and (status := await self.status()) != "exit status: 0":
            self.failures.append(f"{status}, after SIGTERM")
        if self._child:
            self._child.wait()

    async def exits(self) -> list[Exited]:
        unasked = [await self.status()] if self.gone() else []
        return [Exited(self.name, status) for status in self.failures + unasked]

    def start(self) -> None:
        os.close(self._descriptor)
        self._child = launch(self.command, self.log)
        self._descriptor = os.pidfd_open(self._child.pid)

    def _sign_off_command(self, slot: int, *options: str) -> list[str]:
        config = self.command[self.command.index("--config") + 1]
        return [self.command[0], "sign-off", "--config", config, "--slot", str(slot), *options]

    async def missing_end(self, slot: int) -> str:
        """The last fragment that the sign-off waits for, or else an empty string."""
        command = self._sign_off_command(slot, "--dry-run")
        shown = await asyncio.to_thread(
            subprocess.run, command, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        return str(shown.stdout).partition("--give-up ")[2].strip()

    async def sign_off(self, slot: int, *options: str) -> bool:
        """Whether the gateway has taken it."""
        command = self._sign_off_command(slot, *options)
        return await asyncio.to_thread(launch(command, self.log).wait) == 0

    async def back_up(self) -> None:
        self.signal(signal.SIGSTOP)
        await asyncio.sleep(0.005)
        await asyncio.to_thread(shutil.copytree, self.data, self.backup)
        self.signal(signal.SIGCONT)

    async def replace_data(self, *, restore: bool) -> None:
        await asyncio.to_thread(shutil.rmtree, self.data)
        if restore:
            self.backup.rename(self.data)
        else:
            self.data.mkdir()


@asynccontextmanager
async def devnet(
    programs: Path, sizes: dict[str, int], out: Path
) -> AsyncIterator[tuple[Path, dict[str, Process]]]:
    """Gives the path of `cluster.json` and the nodes by name. Deletes their data at the end."""
    folder = out / "cluster"
    options = [f"--{name.replace('_', '-')}={size}" for name, size in sizes.items()]
    command = [programs / "tidewater", "devnet", "--dir", folder, *options]
    parent, nodes = launch(command, out / "cluster.log"), dict[str, Process]()
    try:
        listing = await await_cluster(parent, folder)
        for entry in json.loads(listing.read_text())["nodes"]:
            nodes[entry["name"]] = Process(entry, out)
        yield listing, nodes
        append(out / "record", [end for node in nodes.values() for end in await node.exits()])
    finally:
        await asyncio.gather(*(node.end(signal.SIGKILL) for node in nodes.values()))
        shut_down(parent)
        for node in nodes.values():
            shutil.rmtree(node.data, ignore_errors=True)
            shutil.rmtree(node.backup, ignore_errors=True)
