"""Clients that submit: on two binary streams and a WebSocket to each gateway, and by HTTP."""

import asyncio
import contextlib
import json
from collections.abc import Callable, Iterator
from pathlib import Path
from time import time as now
from typing import NamedTuple

import aiohttp
from nacl.bindings import crypto_sign_seed_keypair

from .cluster import Names, Settings
from .formats import LEVELS, Json, Reader, sha, u32, u64
from .observers import MAX_TASKS, TRANSPORT, Observers
from .record import Connection, Resumption, Submission, Transaction

WAYS = {"stream": 8, "stream2": 8, "ws": 4, "batch": 1, "rpc": 1}
KINDS = {"tight": 150, "far": 20, "wrong_chain": 3, "bad_signature": 3, "after": 80, "plain": 744}
EXPIRIES = {"tight": [-1, 0, 0, 0, 1, 2], "far": [29, 30, 31, 33]}


class Signed(NamedTuple):
    data: bytes
    id: bytes
    kind: str


def requests(transactions: list[Signed]) -> Iterator[list[Signed]]:
    """Splits them to fit the API's limits."""
    part: list[Signed] = []
    size = 0
    for transaction in transactions:
        if part and (size + 2 * len(transaction.data) > 900_000 or len(part) == 1000):
            yield part
            part, size = [], 0
        part.append(transaction)
        size += 2 * len(transaction.data) + 140
    yield part


class Senders(Observers):
    def __init__(self, programs: Path, out: Path, settings: Settings) -> None:
        super().__init__(programs, out, settings)
        self.outside = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, local_addr=("127.9.0.3", 0)))
        self.keys = [crypto_sign_seed_keypair(sha(u32(number))) for number in range(200)]
        self.links: dict[tuple[str, str], Callable[[list[Signed]], None]] = {}
        self.repeatable: list[Signed] = []
        # The highest tag of a first submission that each gateway has saved.
        self.saved_tags: dict[str, int] = {}
        self.is_sending = True

    def make(self, kind: str = "") -> Signed:
        dice = self.dice
        kind = kind or ("unpaid" if self.settings.admission and dice.random() < 0.05 else "")
        kind = kind or dice.choices(list(KINDS), list(KINDS.values()))[0]
        expiry = max(0, self.current_slot() + dice.choice(EXPIRIES.get(kind, [6, 20, 20])))
        size = dice.choice([9000, 40000, 131072] if dice.random() < self.settings.big else [0, 48, 48, 96, 400, 900])
        tag, after = b"12345678" if kind == "wrong_chain" else self.chain.id[:8], None
        if kind == "after" and self.ids:
            # Any will do: one of this burst, one that went elsewhere, or one that is never ordered.
            predecessor = dice.choice(self.ids[-dice.choice([1, 1, 10, 300]) :])
            after = predecessor, self.record.transactions[predecessor].expiry
        data = self.chain.transaction(dice.choice(self.keys), len(self.ids), expiry, dice.randbytes(size), tag, after)
        if kind == "bad_signature":
            data = data[:-40] + bytes([data[-40] ^ 1]) + data[-39:]
        self.ids.append(id := sha(data))
        self.record.transactions[id] = Transaction(expiry, kind, len(data), after)
        if len(data) < 600 and kind in ("plain", "tight", "far") and dice.random() < 0.2:
            self.repeatable.append(Signed(data, id, "again"))
        return Signed(data, id, kind)

    def connect(self, name: str, way: str) -> int:
        self.record.connections.append(Connection(name, way, self.nodes[name].life))
        return len(self.record.connections) - 1

    def tag(self, connection: int, transaction: Signed, level: str = "saved") -> int:
        self.record.submissions.append(Submission(now(), connection, transaction.id, transaction.kind, level))
        return len(self.record.submissions) - 1

    def call(self, connection: int, transaction: Signed) -> Json:
        level, ms = self.dice.choices(LEVELS, [1, 12, 1, 1])[0], self.dice.choice([50, 10000, 30000, 30000, 30000])
        params = {"transaction": transaction.data.hex(), "wait": level, "timeout_ms": ms}
        id = self.tag(connection, transaction, level)
        return {"jsonrpc": "2.0", "id": id, "method": "tw_submit", "params": params}

    def submit(self, name: str, transactions: list[Signed], way: str) -> None:
        if link := self.links.get((name, way)):
            link(transactions)
        elif way in ("batch", "rpc") and len(self.tasks) < MAX_TASKS and self.nodes[name].process:
            self.spawn(self.post_batch(name, transactions[:400], way))

    def follow_up(self, name: str, tag: int, chance: float) -> None:
        if self.dice.random() < chance:
            delay = self.dice.choice([0, 0, 0.01, 0.3, 2, 8])
            self.spawn(self.ask_about(name, self.record.submissions[tag].id, delay))

    def note_saved(self, name: str, tag: int, fragment: Json) -> None:
        self.slot = max(self.slot, fragment["header"]["slot"])
        if self.record.submissions[tag].kind != "again":
            self.saved_tags[name] = max(self.saved_tags.get(name, -1), tag)
        self.follow_up(name, tag, 0.03)

    def take_replies(self, name: str, replies: Json) -> None:
        for reply in replies if isinstance(replies, list) else [replies]:
            tag, promise = reply["id"], reply.get("result")
            if tag is None:
                self.log("null id", name, reply)
                continue
            self.record.replies.append((now(), tag, reply))
            if not promise:
                self.follow_up(name, tag, 0.05)
                continue
            if self.dice.random() < 0.1 or promise["backing"] == "none":
                self.promises.append(promise)
            if promise["backing"] != "none":
                self.note_saved(name, tag, promise["fragment"])

    async def post_batch(self, name: str, transactions: list[Signed], way: str) -> None:
        connection = self.connect(name, way)
        calls = [self.call(connection, transaction) for transaction in next(requests(transactions))]
        replies = await self.post(name, calls if way == "batch" or len(calls) > 1 else calls[0], 45)
        if "transport" in replies:
            self.record.connections[connection].closed = now()
        else:
            self.take_replies(name, replies)

    async def keep_link(self, name: str, way: str) -> None:
        while True:
            with contextlib.suppress(*TRANSPORT, asyncio.IncompleteReadError):
                await (self.use_websocket(name) if way == "ws" else self.use_stream(name, way))
            await asyncio.sleep(0.1 if way == "ws" else 0.05)

    @contextlib.contextmanager
    def link(self, name: str, way: str, send: Callable[[list[Signed]], None]) -> Iterator[int]:
        connection, self.links[name, way] = self.connect(name, way), send
        try:
            yield connection
        finally:
            del self.links[name, way]
            if self.is_asking:
                self.record.connections[connection].closed = now()

    async def use_websocket(self, name: str) -> None:
        queue: asyncio.Queue[list[Signed]] = asyncio.Queue()

        def send(transactions: list[Signed]) -> None:
            if queue.qsize() < 3000:
                queue.put_nowait(transactions)

        async def write() -> None:
            with contextlib.suppress(*TRANSPORT):
                while True:
                    for part in requests(await queue.get()):
                        if len(part) > 1 and self.dice.random() < 0.6:
                            await socket.send_json([self.call(connection, transaction) for transaction in part])
                        else:
                            for transaction in part:
                                await socket.send_json(self.call(connection, transaction))

        async with self.outside.ws_connect(self.nodes[name].api, max_msg_size=0) as socket:
            with self.link(name, "ws", send) as connection, contextlib.ExitStack() as stack:
                stack.callback(self.spawn(write()).cancel)
                async for message in socket:
                    if message.type != aiohttp.WSMsgType.TEXT:
                        return
                    self.take_replies(name, json.loads(message.data))

    async def use_stream(self, name: str, way: str) -> None:
        """The second stream comes from an untrusted address, and asks for signed promises too."""

        def send(transactions: list[Signed]) -> None:
            if not writer.is_closing() and writer.transport.get_write_buffer_size() < 2 << 20:
                writer.write(b"".join(u32(len(t.data)) + u64(self.tag(connection, t)) + t.data for t in transactions))

        source, signed = ("127.0.0.1", "false") if way == "stream" else ("127.9.0.2", "true")
        reader, writer = await asyncio.open_connection(self.nodes[name].host, 7401, local_addr=(source, 0))
        with contextlib.closing(writer):
            head = f"GET /stream?signed={signed} HTTP/1.1\r\nHost: x\r\n"
            writer.write(f"{head}Connection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n".encode())
            if b" 101 " not in await reader.readuntil(b"\r\n\r\n"):
                return
            with self.link(name, way, send) as connection:
                while True:
                    frame = await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))
                    self.record.frames.append((now(), connection, frame))
                    answer = Reader(frame).answer()
                    if answer.get("backing", "none") != "none":
                        self.note_saved(name, answer["runs"][-1][1][-1], answer["fragment"])

    async def keep_sending(self) -> None:
        dice, settings, due, until = self.dice, self.settings, now(), 0.0
        repeats: list[tuple[float, Signed]] = []

        def way() -> str:
            return dice.choices(list(WAYS), list(WAYS.values()))[0]

        while self.is_sending:
            await asyncio.sleep(0.004)
            due = max(due, now() - 0.1)
            if now() > until:
                modes = ["even", "even", "hot", "hot", "idle", "trickle", "bursts"] if settings.uneven else ["even"]
                mode, due, until = dice.choice(modes), now(), now() + dice.uniform(2, 9)
                names = dice.sample(self.gateways, dice.choice([1, 2])) if mode == "hot" else self.gateways
                # Submissions a second, of one of these sizes each.
                rate = {"idle": 0, "trickle": 3, "bursts": 2}.get(mode, settings.rate / 4.3)
                counts = {"bursts": [50, settings.burst // 4, settings.burst], "trickle": [1]}
                self.log("  traffic", mode, *names * (mode == "hot"))
            while rate and due < now():
                due += dice.expovariate(rate)
                transactions = [self.make() for _ in range(dice.choice(counts.get(mode, [1] * 12 + [3, 10, 40])))]
                for name in dice.sample(names, min(len(names), 3 if dice.random() < 0.05 else 1)):
                    self.submit(name, transactions, way())
                for transaction in (transaction for transaction in transactions[:20] if dice.random() < 0.08):
                    delay = dice.choice([0.02, 0.2, 1, 3, 10, 38, 62, 90]) * dice.uniform(0.5, 1.2)
                    repeats.append((now() + delay, transaction._replace(kind="again")))
            repeats.sort(reverse=True)
            while rate and repeats and repeats[-1][0] < now():
                self.submit(dice.choice(self.gateways), [repeats.pop()[1]], way())

    async def grill(self, name: str, seconds: float = 3) -> None:
        """Questions and repeats, thick and fast, for a node that is just coming back."""
        dice, deadline = self.dice, now() + seconds
        while now() < deadline:
            await asyncio.sleep(0.012)
            if len(self.tasks) > 1200 or not self.repeatable:
                continue
            self.spawn(self.ask_anything(name))
            self.spawn(self.ask_about(name, dice.choice(self.ids)))
            if name in self.gateways:
                repeats = [self.repeatable[-1 - int(len(self.repeatable) * dice.random() ** 2)] for _ in range(3)]
                self.submit(name, repeats, dice.choice(["stream", "batch", "ws"]))

    async def resumed(self, label: str, limit: float = 30, may_be_slow: bool = False, via: Names = ()) -> bool:
        """Records how long it takes until a transaction that is first sent from now on is saved."""
        start, tag, names = now(), len(self.record.submissions), via or self.gateways

        def is_saved() -> bool:
            return any(self.saved_tags.get(name, -1) >= tag for name in names)

        while not is_saved() and now() - start < limit:
            for name in self.dice.sample(names, min(3, len(names))):
                self.submit(name, [self.make("plain")], "stream")
            await asyncio.sleep(0.1)
        seconds, why = now() - start if is_saved() else None, None
        if seconds is None:
            why = {name: (await self.status(name)).get("waiting_for") for name in self.up(self.gateways)}
        self.record.resumptions.append(Resumption(label, seconds, why, may_be_slow, start))
        self.log(f"STALLED {limit} s: {why}" if seconds is None else f"resumed after {seconds:.2f}", label)
        return seconds is not None
