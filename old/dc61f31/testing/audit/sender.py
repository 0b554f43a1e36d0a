"""A process that sends transactions of every kind through every gateway."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from nacl.signing import SigningKey

from . import formats as f
from .chain import MAX_PAYLOAD
from .lanes import Batch, Held, Lane, Socket, Stream, Transaction
from .outcomes import keep_asking
from .session import NoAnswerError, Node, Session, wait_until

DRAIN_S = 10
ASKED_SHARE = 0.03
FLAWS = (
    "bad_signature", "wrong_chain", "unknown_version", "malformed", "expired", "expiry_too_far",
)  # fmt: skip


class Sender:
    mean_burst = 4
    size_weights = (500, 9000, 480, 20, 1)

    def __init__(
        self, session: Session, keep: Callable[[Held], None], stopped: Callable[[], bool]
    ) -> None:
        self.session, self.stopped, self.random = session, stopped, session.random
        self.keep = keep
        self.keys = [SigningKey(self.random.randbytes(32)) for _ in range(200)]
        self.lanes: dict[tuple[Node, type[Lane]], Lane] = {}
        self.slot = 0

    async def run(self, rate: float) -> None:
        session = self.session
        session.spawn(self._follow_slot())
        for node in session.gateways:
            session.spawn(self._stay_connected(node, Stream))
            session.spawn(self._stay_connected(node, Socket))
        due = time.monotonic()
        while not self.stopped():
            due = max(due + self.random.expovariate(rate / self.mean_burst), time.monotonic() - 0.1)
            await asyncio.sleep(due - time.monotonic())
            size = self.random.randint(1, 2 * self.mean_burst - 1)
            self._burst([self._transaction() for _ in range(size)])
        await wait_until(lambda: not any(self._unsaved(x) for x in self.lanes.values()), DRAIN_S)
        # An answer that has arrived counts, however far verifying has fallen behind.
        await wait_until(lambda: all(x.inbox.empty() for x in self.lanes.values()), math.inf)

    @staticmethod
    def _unsaved(lane: Lane) -> bool:
        return any(level <= f.SAVED for _, level in lane.waiting.values())

    async def _stay_connected(self, node: Node, kind: type[Lane]) -> None:
        while not self.stopped():
            lane = self.lanes[node, kind] = kind(self.session, node, self.keep)
            await lane.run()
            await asyncio.sleep(0.1)

    async def _follow_slot(self) -> None:
        while True:
            with suppress(NoAnswerError):
                status = await self.session.call(self.session.anyone(), "tw_status", 0.5)
                self.slot = max(self.slot, status["slot"])
            await asyncio.sleep(0.2)

    def _transaction(self) -> Transaction:
        chain, random = self.session.chain, self.random
        slot = max(self.slot, chain.clock_slot(time.time()))
        key = self.keys[int(len(self.keys) * random.random() ** 4)]
        (size,) = random.choices((0, 48, 400, 5000, MAX_PAYLOAD), weights=self.size_weights)
        flaw = random.choice(FLAWS) if random.random() < 0.02 else None
        if size == MAX_PAYLOAD and random.random() < 0.3:
            size, flaw = size + 1, "payload_too_large"
        # Some expire at the next handoff, where a refusal and an ordering can race.
        expiry = slot + (0 if random.random() < 0.04 else 20)
        expiry = {"expired": 0, "expiry_too_far": slot + 1000}.get(flaw or "", expiry)
        data = chain.sign(key, random.getrandbits(52), expiry, random.randbytes(size))
        match flaw:
            case "bad_signature":
                data = data[:41] + bytes([data[41] ^ 1]) + data[42:]
            case "wrong_chain":
                data = chain.seal(key, data[:1] + bytes([data[1] ^ 1]) + data[2:-64])
            case "unknown_version":
                data = chain.seal(key, b"\3" + data[1:-64])
            case "malformed":
                data = data[:-1]
        return Transaction(data, f.transaction_id(data), expiry, flaw)

    def _burst(self, transactions: list[Transaction]) -> None:
        self._first_send(transactions)
        if not transactions[0].flaw and self.random.random() < ASKED_SHARE:
            self.session.spawn(keep_asking(self.session, transactions[0]))
        draw = self.random.random()
        if draw < 0.05:
            self._send(transactions)
        elif draw < 0.08:
            delay = self.random.choice((0.01, 0.3, 2, 15, 45)) * self.random.random()
            asyncio.get_running_loop().call_later(delay, self._send, transactions)
        elif draw < 0.35:
            self._retry_later(transactions, 10)

    def _retry_later(self, transactions: list[Transaction], tries: int) -> None:
        def retry() -> None:
            unsaved = [t for t in transactions if not t.saved and not t.flaw]
            if unsaved and tries:
                self._send(unsaved)
                self._retry_later(unsaved, tries - 1)

        asyncio.get_running_loop().call_later(1, retry)

    def _usable(self, kind: type[Lane]) -> list[Lane]:
        return [lane for lane in self.lanes.values() if type(lane) is kind and lane.usable]

    def _first_send(self, transactions: list[Transaction]) -> None:
        self._send(transactions)

    def _send(self, transactions: list[Transaction]) -> None:
        (kind,) = self.random.choices((Stream, Socket, Batch), weights=(82, 14, 4))
        lanes = self._usable(Socket if kind is Socket else Stream)
        if lanes and not self.stopped():
            lane: Lane = self.random.choice(lanes)
            if kind is Batch:
                lane = Batch(self.session, lane.node, self.keep)
            lane.send(transactions)


class HotSender(Sender):
    """Floods the stream of the first gateway that takes it. Repeats go to any gateway."""

    # About half of the bursts pass 4 KiB, so that both ways to the witnesses are in use.
    mean_burst = 12
    size_weights = (500, 5500, 3900, 100, 1)

    def _first_send(self, transactions: list[Transaction]) -> None:
        for lane in self._usable(Stream)[:1]:
            lane.send(transactions)


class BulkSender(Sender):
    """Makes up the peak load: it sends each transaction once, in long bursts on any stream."""

    mean_burst = 20

    def _burst(self, transactions: list[Transaction]) -> None:
        if lanes := self._usable(Stream):
            self.random.choice(lanes).send(transactions)
