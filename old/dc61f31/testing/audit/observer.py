"""Records the settled log, the ledger's blocks and state, and what each node knows of liars."""

import asyncio
import time
from contextlib import suppress
from functools import partial

from nacl.signing import SigningKey

from . import formats as f
from . import offences, state
from .borsh import Json, require
from .record import Holdings, Polled, Probed, Promised, Proved, Published, Sent, Settled
from .session import NoAnswerError, Node, Session

POLL_S = 0.25
PROBE_S = 30


class Observer:
    def __init__(self, session: Session) -> None:
        self.session = session
        self.statuses: dict[Node, Json] = {}
        self.settled = 0
        self.height = 0
        for node in session.servers:
            session.spawn(self._poll(node))

    def highest(self, field: str) -> int:
        return max((status[field] for status in self.statuses.values()), default=0)

    def follow(self, first_index: int) -> None:
        self.settled = first_index
        self.session.spawn(self._copy_log())
        self.session.spawn(self._follow_ledger())

    async def _copy_log(self) -> None:
        async for fragment in self.session.settled_log(self.settled):
            self.session.add(Settled(fragment.header.hash, b"".join(fragment.transactions).hex()))
            self.settled = fragment.header.end

    async def _poll(self, node: Node) -> None:
        session, proved = self.session, set[str]()
        while True:
            with suppress(NoAnswerError):
                asked = time.time()
                status = self.statuses[node] = await session.call(node, "tw_status", 1)
                names = [entry["name"] for entry in status["offences"]]
                figures = (status[key] for key in ("slot", "final", "settled", "schedule_end"))
                session.add(Polled(asked, time.time(), node.name, names, *figures))
                if not proved.issuperset(names):
                    for proof in await session.call(node, "tw_offences"):
                        check = partial(offences.offender, session.chain, proof["offence"])
                        name = session.chain.name(await session.verified(node, proof, check))
                        session.add(Proved(node.name, name, proof["offence"]))
                        proved.add(name)
            await asyncio.sleep(POLL_S)

    async def _follow_ledger(self) -> None:
        session = self.session
        while True:
            node = session.anyone()
            with suppress(NoAnswerError):
                await session.learn_epochs(node)
                await self._compare_schedule(node)
                await self._block(node)
                if self.height:
                    await self._block(
                        node, height=max(1, self.height - session.random.randrange(9))
                    )
            await asyncio.sleep(0.3)

    async def _block(self, node: Node, **params: int) -> None:
        session = self.session
        if signed := await session.call(node, "tw_block", 1, **params):
            block = await session.verified(node, signed, lambda: session.chain.block(signed))
            session.add(Published(node.name, "block", signed))
            self.height = max(self.height, block["height"])

    async def _compare_schedule(self, node: Node) -> None:
        chain, turns = self.session.chain, await self.session.call(node, "tw_schedule", 1)

        def check() -> None:
            for turn in turns:
                duty = chain.duty(turn["slot"])
                same = sorted(turn["witnesses"]) == sorted(map(chain.name, duty.witnesses))
                require(same and turn["leader"] == chain.name(duty.leader), "another schedule")

        await self.session.verified(node, turns, check)

    async def record_holdings(self) -> None:
        """Records the ledger's whole state as of the newest block."""
        newest: tuple[int, list[Json]] | None = None
        for node in self.session.random.sample(self.session.servers, 8):
            with suppress(NoAnswerError):
                found = await self._whole_state(node)
                newest = found if newest is None or found[0] > newest[0] else newest
        if newest:
            self.session.add(Holdings(newest[1]))

    async def _whole_state(self, node: Node) -> tuple[int, list[Json]]:
        session, query = self.session, {"first": "totals", "last": state.LAST_KEY}
        heights: set[int] = set()
        held: list[Json] = []

        def check(answer: Json) -> list[Json]:
            block = session.chain.block(answer["block"])
            heights.add(block["height"])
            return state.items(answer["answer"], query, block, paged=True)

        while True:
            answer = await session.call(node, "tw_ledger", query=query)
            page = await session.verified(node, answer, partial(check, answer))
            if len(heights) > 1:
                raise NoAnswerError("a block came between two pages of the state")
            # Each later page starts with the last item of the one before.
            held += page[1:] if held else page
            run = answer["answer"]
            if run["offset"] + len(run["items"]) == run["count"]:
                return heights.pop(), held
            query["first"] = state.key_of(page[-1])

    async def probe_readers(self) -> None:
        """Has every node serve the last settled entry."""
        await asyncio.gather(*(self._probe(node, read=True) for node in self.session.servers))

    async def probe_gateways(self) -> None:
        """Has every gateway save a new transaction."""
        gateways = filter(self._on_duty, self.session.gateways)
        await asyncio.gather(*(self._probe(node, read=False) for node in gateways))

    async def _probe(self, node: Node, *, read: bool) -> None:
        deadline, failure, last = time.monotonic() + PROBE_S, None, max(0, self.settled - 1)
        while time.monotonic() < deadline:
            try:
                await (self._serve(node, last) if read else self._save(node))
            except NoAnswerError as error:
                failure = f"{'reading' if read else 'saving'}: {error}"
                await asyncio.sleep(0.5)
            else:
                failure = None
                break
        self.session.add(Probed(node.name, failure))

    async def _serve(self, node: Node, last: int) -> None:
        status = await self.session.call(node, "tw_status")
        if status["settled"] <= last or not await self.session.read(node, last, f.SETTLED):
            raise NoAnswerError(f"entry {last} is not served, with {status['settled']} settled")
        if not status["ready"] and self._on_duty(node):
            raise NoAnswerError("it is not ready")

    def _on_duty(self, node: Node) -> bool:
        """False for a gateway that the ledger's schedule is about to do without."""
        members = self.session.chain.epochs[-1]["members"]
        return node.role != "gateway" or any(member["name"] == node.name for member in members)

    async def _save(self, node: Node) -> None:
        session, chain = self.session, self.session.chain
        expiry = max(self.highest("slot"), chain.clock_slot(time.time())) + 20
        data = chain.sign(SigningKey(session.random.randbytes(32)), 0, expiry, b"probe")
        id = f.transaction_id(data)
        session.add(Sent(time.time(), f"probe/{id}", 0, node.name, id, expiry, None))
        promise = await session.call(node, "tw_submit", 5, transaction=data.hex())
        await session.verified(node, promise, lambda: require(promise["id"] == id, "another id"))
        header, level = await session.accept_promise(node, promise, f.SAVED)
        session.add(
            Promised(time.time(), f"probe/{id}", 0, id, promise["index"], level, header.hash)
        )
