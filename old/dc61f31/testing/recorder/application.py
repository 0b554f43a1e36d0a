"""The chain's application: it admits transactions, queues messages on the ledger, and reads them from the feed."""

import asyncio
import json
import subprocess
from time import time as now

from aiohttp import web

from .formats import unhex
from .record import NEVER
from .senders import Senders


class Application(Senders):
    is_queueing = True

    async def admit(self) -> None:
        """Refuses unpaid transactions. It fails for a gateway that is under the fault `application`."""
        names = {self.nodes[name].host: name for name in self.gateways}

        async def answer(request: web.BaseRequest) -> web.Response:
            if "application" in self.record.hurt(names[str(request.url.host)], now(), now()):
                await asyncio.sleep(self.dice.choice([0, 1]))
                return web.Response(status=self.dice.choice([200, 500]), text="broken")
            asked = json.loads(await request.content.read())["transactions"]
            kinds = [self.record.transactions[unhex(each["id"])].kind for each in asked]
            return web.json_response({"verdicts": [kind != "unpaid" or kind for kind in kinds]})

        async with await asyncio.get_running_loop().create_server(web.Server(answer), list(names), 7500) as server:
            await server.serve_forever()

    async def client(self, *args: str) -> asyncio.subprocess.Process:
        words = [*args, f"--genesis={self.out / 'genesis.json'}", "--json"]
        with (self.out / "clients.log").open("a") as log:
            return await asyncio.create_subprocess_exec(
                self.program, *words, stdout=subprocess.PIPE, stderr=log, limit=1 << 24
            )

    async def keep_queueing(self) -> None:
        while self.is_queueing:
            self.record.queued[payload := self.dice.randbytes(self.dice.choice([8, 1024])).hex()] = NEVER
            process = await self.client("enqueue", f"--key={self.out / 'user.key'}", "--hex", payload)
            await process.communicate()
            if process.returncode == 0:
                self.record.queued[payload] = now()
            await asyncio.sleep(self.dice.choice([0, 0.5, 3]))

    async def read_feed(self, level: str) -> None:
        nodes = [f"--node={self.nodes[name].api}" for name in self.followers + self.gateways]
        process = await self.client("feed", "--follow", f"--level={level}", *nodes)
        events = self.record.feeds.setdefault(level, [])
        try:
            while process.stdout and (line := await process.stdout.readline()):
                if (event := json.loads(line))["event"] in ("slot", "message"):
                    events.append((now(), event))
            self.fail("the feed has ended", level, await process.wait())
        finally:
            if process.returncode is None:
                process.kill()

    async def await_messages(self) -> None:
        """The last one needs a block to be queued, and another to settle."""
        record, deadline = self.record, self.record.end + 2 * self.record.genesis["block_ms"] / 1000
        while now() < deadline and any(
            record.queued.keys() - {event.get("payload") for _, event in events} for events in record.feeds.values()
        ):
            await asyncio.sleep(0.5)
