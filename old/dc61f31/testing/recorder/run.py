"""One run: it starts the cluster and its clients, plays a scenario, and waits for what was saved to settle."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from time import time as now

from .application import Application
from .formats import LEVELS, Json, Reader, end, unhex
from .record import NEVER

Scenario = Callable[["Run"], Awaitable[None]]


class Run(Application):
    async def play(self, scenario: Scenario) -> None:
        try:
            self.load_filters()
            if self.settings.admission:
                self.spawn(self.admit())
            self.start(*self.nodes)
            await self.ready(*self.nodes)
            self.start_clients()
            await self.resumed("start")
            await asyncio.sleep(2)
            await scenario(self)
            self.is_queueing = False
            await self.drain()
            hurt = {name for spell in self.record.spells if spell.end == NEVER for name in spell.nodes}
            sound = [name for name in self.up(self.gateways + self.followers) if name not in hurt]
            wiped = [name for spell in self.record.spells if spell.what == "wipe" for name in spell.nodes]
            readers = [name for name in wiped if name in sound][-2:] + sound[-1:] + self.rng.sample(sound, 2)
            await asyncio.gather(*map(self.read_log, set(readers)))
            await self.await_payment(sound)
            await self.await_messages()
        finally:
            for task in list(self.tasks):
                task.cancel()
            self.shut_down()
            await asyncio.sleep(0.1)
            await self.http.close()
            await self.outside.close()

    def start_clients(self) -> None:
        for name in self.gateways:
            for way in ("stream", "stream2", "ws"):
                self.spawn(self.keep_link(name, way))
        for work in (*map(self.poll, self.nodes), self.keep_sending(), self.watch_ledger()):
            self.spawn(work)
        if self.settings.messages:
            for work in (self.keep_queueing(), self.read_feed("final"), self.read_feed("settled")):
                self.spawn(work)
        # The questions need today's API.
        if not self.settings.founder:
            self.spawn(self.keep_asking())
        for level in LEVELS[1:]:
            for pool in (self.followers or self.gateways, self.gateways):
                self.spawn(self.subscribe(level, pool))

    async def drain(self) -> None:
        is_alive = await self.resumed("end", 15)
        await asyncio.sleep(1.5)
        self.is_sending = False
        await asyncio.sleep(4)
        deadline, saved = now() + (40 if is_alive else 13), self.lengths["saved"]
        while self.lengths["settled"] < saved and now() < deadline:
            await asyncio.sleep(0.2)
        self.log("settled", self.lengths["settled"], "of", saved)
        await asyncio.sleep(2)
        self.is_asking = False
        record = self.record
        record.end, record.settled, record.saved, record.load = (
            now(),
            self.lengths["settled"],
            saved,
            os.getloadavg()[0],
        )

    async def read_log(self, name: str) -> None:
        pages, index = self.record.logs.setdefault(name, []), 0
        while index < self.record.settled:
            code, body = await self.get(name, f"/log?index={index}&level=settled&timeout_ms=8000", 20)
            if code != 200 or not (page := Reader(body).page()):
                self.log("cannot read", name, index, code, body[:200])
                return
            pages.append(page)
            index = end(page[0][-1][0]["header"])

    async def await_payment(self, names: list[str]) -> None:
        """Asks after the saved promises that lost, for two claim windows. It claims for none of them."""

        def key(promise: Json) -> tuple[bytes, int]:
            return unhex(promise["id"]), promise["fragment"]["header"]["slot"]

        record, genesis = self.record, self.record.genesis
        logs = [[id for page in pages for _, ids in page[0] for id in ids] for pages in record.logs.values()]
        unpaid = {key(promise): promise for promise in record.lost_promises(max(logs, key=len))}
        deadline = now() + 2 * genesis["claim_blocks"] * genesis["block_ms"] / 1000
        while unpaid and record.sign_offs and now() < deadline:
            for promise in list(unpaid.values()):
                answer = await self.rpc(self.dice.choice(names), "tw_fate", 3, promise=promise)
                record.fates[key(promise)] = fate = answer.get("result", {}).get("fate", str(answer))
                if fate == "paid":
                    del unpaid[key(promise)]
            await asyncio.sleep(2)
