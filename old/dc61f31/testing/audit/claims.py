"""Holds a sender's promises until they settle, and follows those that lose until they are paid."""

import asyncio
from collections import Counter, defaultdict
from contextlib import suppress

from . import formats as f
from . import offences, state
from .borsh import Json
from .lanes import Held
from .record import Fate, Proved
from .session import NoAnswerError, Node, Session, wait_until

SETTLE_BLOCKS = 5
SIGNED_CLAIMS_A_SLOT = 25


class Wallet:
    def __init__(self, session: Session, first_index: int, passive_share: float) -> None:
        self.session, self.first_index, self.passive_share = session, first_index, passive_share
        self.held: dict[int, list[Held]] = defaultdict(list)
        self.settled: list[str] = []
        self.claims: dict[tuple[str, int], Held] = {}
        self._signed_claims: Counter[int] = Counter()
        self._open_claims = 0
        self._leaving = False
        self._calls = asyncio.Semaphore(16)
        session.spawn(self._follow())

    def keep(self, held: Held) -> None:
        offset = held.place - self.first_index
        if offset >= len(self.settled):
            self.held[held.place].append(held)
        elif offset >= 0 and self.settled[offset] != held.transaction.id:
            self._lose([held])

    async def resolve(self) -> None:
        """Waits until every promise has settled, has been paid for, or has had its time."""
        genesis = self.session.chain.genesis
        block_s = genesis["block_ms"] / 1000

        def saved_ones_settled() -> bool:
            return all(held.level == f.SIGNED for group in self.held.values() for held in group)

        await wait_until(saved_ones_settled, SETTLE_BLOCKS * block_s)
        self._lose([held for group in self.held.values() for held in group])
        self.held.clear()
        self._leaving = True
        await wait_until(lambda: not self._open_claims, (genesis["claim_blocks"] + 4) * block_s)

    async def _follow(self) -> None:
        async for fragment in self.session.settled_log(self.first_index):
            for place, id in enumerate(fragment.ids, fragment.header.first_index):
                if place >= self.first_index:
                    self.settled.append(id)
                    self._lose([h for h in self.held.pop(place, ()) if h.transaction.id != id])

    def _lose(self, losers: list[Held]) -> None:
        for held in sorted(losers, key=lambda held: -held.level):
            slot = held.header.slot
            if (held.transaction.id, slot) in self.claims:
                continue
            if held.level == f.SIGNED:
                self._signed_claims[slot] += 1
                if self._signed_claims[slot] > SIGNED_CLAIMS_A_SLOT:
                    continue
            self.claims[held.transaction.id, slot] = held
            self._open_claims += 1
            self.session.spawn(self._pursue(held))

    async def _pursue(self, held: Held) -> None:
        """A stake pays for any slot of its owner, so `lost` is not the end while lies can come."""
        promise, fate, amount = held.promise(), "unanswered", 0
        passive = self.session.random.random() < self.passive_share
        try:
            while True:
                with suppress(NoAnswerError):
                    async with self._calls:
                        node, last = self.session.anyone(), self._leaving
                        found, amount = await self._fate(node, promise)
                        # A claim that was in time has no business in the late window.
                        fate = "claimed" if (fate, found) == ("claimed", "claimed_late") else found
                        if fate in ("paid", "settled", "claimed_late"):
                            return
                        shown = None if passive else promise
                        alone = fate == "lost" and not await self._convicted(node, held, shown)
                        # The claim for a saved promise is what convicts those who lost it.
                        if alone and held.level == f.SIGNED:
                            if last:
                                return
                        elif fate in ("lost", "claimable") and not passive:
                            data = held.transaction.data.hex()
                            await self.session.call(
                                node, "tw_claim", 6, promise=promise, transaction=data
                            )
                await asyncio.sleep(3)
        finally:
            self._open_claims -= 1
            sender = held.transaction.data[9:41].hex()
            facts = held.transaction.id, held.header.slot, held.level, sender
            self.session.add(Fate(*facts, fate, amount, promise, passive))

    async def _fate(self, node: Node, promise: Json) -> tuple[str, int]:
        session = self.session
        evidence = await session.call(node, "tw_fate", 6, promise=promise)
        return await session.verified(
            node, evidence, lambda: state.fate(session.chain, promise, evidence)
        )

    async def _convicted(self, node: Node, held: Held, promise: Json | None) -> bool:
        """Shows a node the promise, if given. True if it then has a proof against the leader."""
        session, chain = self.session, self.session.chain
        leader = chain.duty(held.header.slot).leader
        proof = promise and await session.call(node, "tw_report", evidence={"promise": promise})
        if proof:
            offence = proof["offence"]
            guilty = await session.verified(node, proof, lambda: offences.offender(chain, offence))
            session.add(Proved(node.name, chain.name(guilty), offence))
            return True
        status = await session.call(node, "tw_status")
        return any(entry["name"] == chain.name(leader) for entry in status["offences"])
