"""One process's access to the cluster: calls, verification and its part of the record."""

import asyncio
import json
import random
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

import aiohttp

from . import formats as f
from .borsh import InvalidError, Json, optional, require
from .chain import Chain, Fragment, UnscheduledError
from .record import Broken, Published, Read, Recorder, Signed

T = TypeVar("T")
UNREACHABLE = (aiohttp.ClientError, OSError, EOFError)
MALFORMED = (InvalidError, KeyError, TypeError, ValueError)
MAX_MESSAGE_BYTES = 256 << 20


class Node(NamedTuple):
    name: str
    role: str
    zone: str
    api: str


@dataclass(frozen=True)
class Cluster:
    genesis: Json
    nodes: list[Node]

    @staticmethod
    def load(path: Path, genesis: Path | None = None) -> "Cluster":
        listing = json.loads(path.read_text())
        nodes = [
            Node(node["name"], node["role"], str(node["zone"]), node["api"].rstrip("/"))
            for node in listing["nodes"]
        ]
        return Cluster(json.loads((genesis or Path(listing["genesis"])).read_text()), nodes)

    def having(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes if node.role in roles]


class NoAnswerError(Exception):
    """A call gave nothing usable: the node is down, declined it, or sent bad evidence."""


def request(id: int, method: str, /, **params: Json) -> Json:
    return {"jsonrpc": "2.0", "id": id, "method": method, "params": params}


class Session:
    def __init__(
        self,
        name: str,
        cluster: Cluster,
        seed: int,
        recorder: Recorder,
        http: aiohttp.ClientSession,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.name, self.cluster, self.http = name, cluster, http
        self.chain = Chain(cluster.genesis)
        self.random = random.Random(f"{seed} {name}")
        self.add = recorder.add
        self.gateways = cluster.having("gateway")
        self.servers = cluster.having("gateway", "follower")
        self.running: set[asyncio.Task[None]] = set()
        self._tasks = tasks
        self._seen: set[str] = set()

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Runs until it ends or the session does. An exception ends the whole audit."""
        task = self._tasks.create_task(work)
        self.running.add(task)
        task.add_done_callback(self.running.discard)
        return task

    def anyone(self) -> Node:
        return self.random.choice(self.servers)

    async def post(self, node: Node, body: Json, seconds: float) -> Json:
        try:
            async with asyncio.timeout(seconds), self.http.post(node.api, json=body) as response:
                return await response.json(content_type=None)
        except (*UNREACHABLE, ValueError) as error:
            raise NoAnswerError(repr(error)) from error

    async def call(self, node: Node, method: str, seconds: float = 3, **params: Json) -> Json:
        response = await self.post(node, request(1, method, **params), seconds)
        if "error" in response:
            raise NoAnswerError(json.dumps(response["error"]))
        return response["result"]

    async def verified(self, node: Node, answer: Json, check: Callable[[], T]) -> T:
        """Runs a check of an answer, and records the answer if it fails."""
        try:
            try:
                return check()
            except UnscheduledError:
                await self.learn_epochs(node)
                return check()
        except MALFORMED as error:
            self.add(Broken(time.time(), node.name, repr(error), answer))
            raise NoAnswerError(repr(error)) from error

    async def learn_epochs(self, node: Node) -> None:
        while True:
            slot = self.chain.epochs[-1]["end_slot"]
            signed = await self.call(node, "tw_epoch", slot=slot)
            if signed is None:
                return
            try:
                require(self.chain.add_epoch(signed)["first_slot"] == slot, "epochs leave a gap")
            except MALFORMED as error:
                self.add(Broken(time.time(), node.name, repr(error), signed))
                raise NoAnswerError(repr(error)) from error
            self.add(Published(node.name, "epoch", signed))

    def note(self, header: f.Header, signed: Json) -> None:
        if header.hash not in self._seen:
            self._seen.add(header.hash)
            self.add(Signed(signed))

    async def accept_promise(self, node: Node, promise: Json, level: int) -> tuple[f.Header, int]:
        def check() -> tuple[f.Header, int]:
            header, reached = self.chain.promise(promise)
            require(reached >= level, "a promise is below the level asked for")
            return header, reached

        header, reached = await self.verified(node, promise, check)
        self.note(header, promise["fragment"])
        return header, reached

    async def accept_page(self, node: Node, page: Json, index: int, level: int) -> list[Fragment]:
        fragments, reached = await self.verified(
            node, page, lambda: self.chain.page(page, index, level)
        )
        for fragment, part in zip(fragments, page["fragments"], strict=True):
            self.note(fragment.header, part["fragment"])
        self.add(Read(node.name, reached, [fragment.header.hash for fragment in fragments]))
        return fragments

    async def read(self, node: Node, index: int, level: int, wait_ms: int = 0) -> list[Fragment]:
        """A page through `GET /log`; empty if the node has none."""
        query = {"index": str(index), "level": f.LEVELS[level], "timeout_ms": str(wait_ms)}
        try:
            async with (
                asyncio.timeout(wait_ms / 1000 + 3),
                self.http.get(f"{node.api}/log", params=query) as response,
            ):
                data = await response.read()
        except UNREACHABLE as error:
            raise NoAnswerError(repr(error)) from error
        if response.status != 200 or data.startswith(b"{"):
            raise NoAnswerError(data.decode(errors="replace"))
        page = await self.verified(node, data.hex(), lambda: optional(f.PAGE).decode(data))
        return await self.accept_page(node, page, index, level) if page else []

    async def settled_log(self, index: int) -> AsyncIterator[Fragment]:
        """The settled log from an index on, each page from a node drawn anew."""
        while True:
            try:
                fragments = await self.read(self.anyone(), index, f.SETTLED, 500)
            except NoAnswerError:
                await asyncio.sleep(0.05)
                continue
            for fragment in fragments:
                index = fragment.header.end
                yield fragment


@asynccontextmanager
async def open_session(name: str, cluster: Cluster, seed: int, out: Path) -> AsyncIterator[Session]:
    recorder = Recorder(out / f"{name}.jsonl")
    connector = aiohttp.TCPConnector(limit=0, limit_per_host=12)
    try:
        async with (
            aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http,
            asyncio.TaskGroup() as tasks,
        ):
            session = Session(name, cluster, seed, recorder, http, tasks)
            yield session
            while session.running:
                for task in session.running:
                    task.cancel()
                await asyncio.sleep(0.05)
    finally:
        recorder.close()


async def wait_until(condition: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.05)
    return True
