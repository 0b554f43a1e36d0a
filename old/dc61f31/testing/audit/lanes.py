"""The three ways to submit. A lane is one binary stream, one WebSocket or one JSON-RPC batch."""

import asyncio
import json
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from itertools import count
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlsplit

import aiohttp

from . import formats as f
from .borsh import U32, U64, Json, require, variant
from .record import Broken, Declined, Promised, Sent
from .session import MAX_MESSAGE_BYTES, UNREACHABLE, NoAnswerError, Node, Session, request

T = TypeVar("T")
MAX_WAITING = 5000
_numbers = count()


@dataclass
class Transaction:
    data: bytes
    id: str
    expiry: int
    flaw: str | None = None
    saved: bool = False


class Held(NamedTuple):
    """A verified promise. Its JSON form needs a path of its own, so it is built on demand."""

    transaction: Transaction
    place: int
    level: int
    header: f.Header
    promise: Callable[[], Json]


def single_path(count: int, first: int, ids: list[str], path: list[str], leaf: int) -> list[str]:
    """The path of one leaf, cut out of the path of a run that holds it."""
    nodes, rest, steps = list(ids), list(path), []
    while count > 1:
        if first % 2:
            nodes.insert(0, rest.pop(0))
            first -= 1
        if len(nodes) % 2 and first + len(nodes) < count:
            nodes.append(rest.pop(0))
        if leaf ^ 1 < count:
            steps.append(nodes[(leaf ^ 1) - first])
        nodes = [f.merkle_root(nodes[i : i + 2]) for i in range(0, len(nodes), 2)]
        first, leaf, count = first // 2, leaf // 2, (count + 1) // 2
    return steps


class Lane:
    kind = ""

    def __init__(self, session: Session, node: Node, keep: Callable[[Held], None]) -> None:
        self.session, self.node, self.keep = session, node, keep
        self.name = f"{self.kind}/{session.name}/{next(_numbers)}"
        self.waiting: dict[int, tuple[Transaction, int]] = {}
        self.connected = False
        self._sent = 0
        self.inbox: asyncio.Queue[tuple[float, Any] | None] = asyncio.Queue()
        # When the answer that is being handled arrived.
        self._arrived = 0.0

    @property
    def usable(self) -> bool:
        return self.connected and len(self.waiting) < MAX_WAITING

    def send(self, transactions: list[Transaction]) -> None:
        raise NotImplementedError

    async def converse(self) -> None:
        raise NotImplementedError

    async def run(self) -> None:
        outcome = "abandoned"
        try:
            with suppress(*UNREACHABLE, NoAnswerError):
                await self.converse()
            outcome = "cut"
        finally:
            self.connected, self._arrived = False, time.time()
            for number in list(self.waiting):
                self.decline(number, outcome, "")

    async def receive(
        self, answers: AsyncIterator[T], handle: Callable[[T], Awaitable[None]]
    ) -> None:
        """Dates answers as they arrive, and handles them in order until the connection ends.

        After a stall, verifying can fall many seconds behind, which must not count as the node's.
        """

        async def read() -> None:
            with suppress(*UNREACHABLE):
                async for answer in answers:
                    self.inbox.put_nowait((time.time(), answer))
            self.connected = False
            self.inbox.put_nowait(None)

        reader = self.session.spawn(read())
        try:
            while dated := await self.inbox.get():
                self._arrived, answer = dated
                await handle(answer)
                # A queue that is not empty does not yield, and every lane's reader needs a turn.
                await asyncio.sleep(0)
        finally:
            reader.cancel()
            self.inbox = asyncio.Queue()

    def enter(self, transaction: Transaction, level: int) -> int:
        self._sent += 1
        self.waiting[self._sent] = transaction, level
        facts = transaction.id, transaction.expiry, transaction.flaw
        self.session.add(Sent(time.time(), self.name, self._sent, self.node.name, *facts))
        return self._sent

    def decline(self, number: int, outcome: str, cause: str) -> None:
        if self.waiting.pop(number, None):
            self.session.add(Declined(self._arrived, self.name, number, outcome, cause))
        else:
            self.session.add(Broken(time.time(), self.node.name, "answered twice", number))

    def accept(self, number: int, held: Held) -> None:
        facts = held.transaction.id, held.place, held.level, held.header.hash
        self.session.add(Promised(self._arrived, self.name, number, *facts))
        held.transaction.saved |= held.level >= f.SAVED
        if held.level >= self.waiting[number][1]:
            del self.waiting[number]
        self.keep(held)

    def submission(self, transaction: Transaction, level: int) -> Json:
        params = {"transaction": transaction.data.hex(), "wait": f.LEVELS[level]}
        return request(self.enter(transaction, level), "tw_submit", **params, timeout_ms=40_000)

    async def response(self, response: Json) -> None:
        number = response["id"]
        if "error" in response:
            error = response["error"]
            outcome = "refused" if error["code"] in (1, 3) else "unknown"
            self.decline(number, outcome, error["data"]["cause"])
            return
        promise = response["result"]
        transaction, wanted = await self.session.verified(
            self.node, response, lambda: self.waiting[number]
        )
        await self.session.verified(
            self.node, response, lambda: require(promise["id"] == transaction.id, "another id")
        )
        header, level = await self.session.accept_promise(self.node, promise, wanted)
        self.accept(number, Held(transaction, promise["index"], level, header, lambda: promise))


async def _frames(reader: asyncio.StreamReader) -> AsyncIterator[bytes]:
    while True:
        yield await reader.readexactly(U32.decode(await reader.readexactly(4)))


class Stream(Lane):
    kind = "stream"

    @property
    def usable(self) -> bool:
        return super().usable and not self._writer.is_closing()

    def send(self, transactions: list[Transaction]) -> None:
        frames = (
            U32.encode(len(t.data)) + U64.encode(self.enter(t, f.SAVED)) + t.data
            for t in transactions
        )
        self._writer.write(b"".join(frames))

    async def converse(self) -> None:
        url, signed = urlsplit(self.node.api), self.session.random.choice(["true", "false"])
        async with asyncio.timeout(3):
            reader, self._writer = await asyncio.open_connection(url.hostname, url.port)
        try:
            self._writer.write(
                f"GET /stream?signed={signed} HTTP/1.1\r\nHost: {url.netloc}\r\n"
                "Connection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n".encode()
            )
            self.connected = (await reader.readuntil(b"\r\n\r\n")).startswith(b"HTTP/1.1 101")
            if self.connected:
                await self.receive(_frames(reader), self._frame)
        finally:
            self._writer.transport.abort()

    async def _frame(self, data: bytes) -> None:
        session, chain = self.session, self.session.chain
        kind, body = variant(
            await session.verified(self.node, data.hex(), lambda: f.ANSWER.decode(data))
        )
        if kind != "placed":
            self.decline(body["tag"], kind, body.get("refusal", ""))
            return

        def check() -> tuple[f.Header, int, list[list[str]]]:
            tags = [tag for run in body["runs"] for tag in run["tags"]]
            expected = len(set(tags)) == len(tags) and all(tag in self.waiting for tag in tags)
            require(expected, "an answer comes after the last one")
            runs = [[self.waiting[tag][0].id for tag in run["tags"]] for run in body["runs"]]
            for run, ids in zip(body["runs"], runs, strict=True):
                chain.run(body["fragment"], run["offset"], ids, run["path"])
            header = chain.header(body["fragment"])
            return header, chain.backing(header, body["backing"]), runs

        header, level, runs = await session.verified(self.node, body, check)
        session.note(header, body["fragment"])
        for run, ids in zip(body["runs"], runs, strict=True):
            for leaf, tag in enumerate(run["tags"], run["offset"]):

                def promise(run: Json = run, ids: list[str] = ids, leaf: int = leaf) -> Json:
                    return {
                        "id": ids[leaf - run["offset"]],
                        "index": header.first_index + leaf,
                        "fragment": body["fragment"],
                        "path": single_path(header.entries, run["offset"], ids, run["path"], leaf),
                        "backing": body["backing"],
                    }

                place = header.first_index + leaf
                self.accept(tag, Held(self.waiting[tag][0], place, level, header, promise))


class Socket(Lane):
    kind = "socket"

    def send(self, transactions: list[Transaction]) -> None:
        for transaction in transactions:
            (level,) = self.session.random.choices(range(4), weights=(20, 70, 8, 2))
            self._outbox.put_nowait(json.dumps(self.submission(transaction, level)))

    async def converse(self) -> None:
        self._outbox: asyncio.Queue[str] = asyncio.Queue()
        connect = self.session.http.ws_connect(self.node.api, max_msg_size=MAX_MESSAGE_BYTES)
        async with connect as socket:
            self.connected = True
            writer = self.session.spawn(self._write(socket))
            try:
                texts = (m.data async for m in socket if m.type == aiohttp.WSMsgType.TEXT)
                await self.receive(texts, lambda text: self.response(json.loads(text)))
            finally:
                writer.cancel()

    async def _write(self, socket: "aiohttp.ClientWebSocketResponse[bool]") -> None:
        with suppress(*UNREACHABLE):
            while True:
                await socket.send_str(await self._outbox.get())


class Batch(Lane):
    kind = "batch"

    def send(self, transactions: list[Transaction]) -> None:
        self._calls = [self.submission(transaction, f.SAVED) for transaction in transactions]
        self.session.spawn(self.run())

    async def converse(self) -> None:
        body = self._calls if len(self._calls) > 1 else self._calls[0]
        responses = await self.session.post(self.node, body, 5)
        self._arrived = time.time()
        for response in responses if isinstance(responses, list) else [responses]:
            if response["id"] is not None:
                await self.response(response)
