"""Clients that ask, poll and subscribe."""

import asyncio
import json
import random
import traceback
from collections import deque
from collections.abc import Coroutine
from pathlib import Path
from time import time as now

import aiohttp

from .cluster import Cluster, Names, Settings
from .formats import LEVELS, Json, Reader, page_of
from .record import Call, Poll, Session

TRANSPORT = (aiohttp.ClientError, OSError, TimeoutError)
MAX_TASKS = 1500
POLLED = ["ready", "slot", "saved", "final", "settled", "first_index", "lag", "idle_ms", "pending", "waiting_for"]
POLLED += ["missing", "gateways_alive", "declines", "schedule_end"]


class Observers(Cluster):
    def __init__(self, programs: Path, out: Path, settings: Settings) -> None:
        super().__init__(programs, out, settings)
        # The clients draw apart from the faults, so that a seed gives the same faults under any traffic.
        self.dice = random.Random(settings.seed + 1)
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=5))
        self.tasks: set[asyncio.Task[None]] = set()
        self.lengths = dict.fromkeys(LEVELS[1:], 0)
        self.ids: list[bytes] = []
        self.promises: deque[Json] = deque(maxlen=3000)
        self.is_asking = True

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        def done(task: asyncio.Task[None]) -> None:
            self.tasks.discard(task)
            if not task.cancelled() and (error := task.exception()):
                self.fail("the recorder", "".join(traceback.format_exception(error)))

        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(done)
        return task

    async def post(self, name: str, body: Json, seconds: float) -> Json:
        try:
            timeout = aiohttp.ClientTimeout(total=seconds)
            async with self.http.post(self.nodes[name].api, data=json.dumps(body), timeout=timeout) as response:
                return json.loads(await response.read())
        except TRANSPORT as error:
            return {"transport": type(error).__name__}

    async def get(self, name: str, path: str, seconds: float = 2) -> tuple[int, bytes]:
        try:
            timeout = aiohttp.ClientTimeout(total=seconds)
            async with self.http.get(self.nodes[name].api + path, timeout=timeout) as response:
                return response.status, await response.read()
        except TRANSPORT:
            return 0, b""

    async def rpc(self, name: str, method: str, seconds: float, **params: Json) -> Json:
        return await self.post(name, {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}, seconds)

    async def status(self, name: str) -> Json:
        return (await self.rpc(name, "tw_status", 1)).get("result") or {}

    async def ready(self, *names: str, limit: float = 45) -> bool:
        deadline, why = now() + limit, dict.fromkeys(names, (0, b""))
        while why and now() < deadline:
            why = {name: answer for name in why if (answer := await self.get(name, "/readyz"))[0] != 200}
            await asyncio.sleep(0.1 if why else 0)
        for name, answer in why.items():
            self.log("NOT READY", await self.status(name) | {"events": 0, "peers": 0})
            self.fail(name, f"not ready {limit} s after its fault", answer)
        return not why

    def note_call(self, start: float, name: str, life: int, method: str, params: Json, answer: Json) -> None:
        life = life if life == self.nodes[name].life else 0
        self.record.calls.append(Call(start, now(), name, life, method, params, answer))

    async def ask(self, name: str, method: str, wait: float = 0, **params: Json) -> Json:
        start, life = now(), self.nodes[name].life
        answer = await self.rpc(name, method, 25 + wait, **params)
        if method == "tw_read" and answer.get("result"):
            answer["result"] = page_of(answer["result"])
        if method == "tw_fate" and answer.get("result"):
            del answer["result"]["slashings"], answer["result"]["claim"]
        self.note_call(start, name, life, method, params, answer)
        return answer

    async def ask_about(self, name: str, id: bytes, delay: float = 0) -> None:
        await asyncio.sleep(delay)
        if self.dice.random() < 0.3:
            await self.ask(name, "tw_lookup", id=id.hex())
        else:
            await self.ask(name, "tw_outcome", id=id.hex(), expiry=self.record.transactions[id].expiry)

    async def ask_anything(self, name: str) -> None:
        dice = self.dice
        lot, level = dice.random(), dice.choice(LEVELS[1:])
        if lot < 0.45 and self.ids:
            await self.ask_about(name, self.ids[-1 - int(len(self.ids) * dice.random() ** 3)])
        elif lot < 0.5 and self.promises:
            await self.ask(name, "tw_fate", promise=dice.choice(self.promises))
        elif lengths := (await self.ask(name, "tw_lengths")).get("result"):
            top, settled = lengths[level], lengths["settled"]
            edges = [top - 1, top - 1, top, top + 3, lengths["final"], settled, settled - 1, dice.randrange(top + 1)]
            index, ms = max(0, dice.choice(edges)), dice.choice([0, 0, 500, 3000])
            params = {"index": index, "level": level, "timeout_ms": ms}
            if lot < 0.98:
                await self.ask(name, "tw_promise" if lot < 0.96 else "tw_read", 3, **params)
                return
            start, life = now(), self.nodes[name].life
            code, body = await self.get(name, f"/log?index={index}&level={level}&timeout_ms={ms}", 25)
            answer = {"result": Reader(body).page()} if code == 200 else json.loads(body or '{"transport": ""}')
            self.note_call(start, name, life, "tw_read", params, answer)

    async def keep_asking(self) -> None:
        while self.is_asking:
            await asyncio.sleep(self.dice.expovariate(self.settings.asks))
            name = self.dice.choice(self.gateways + self.followers * 2)
            if self.nodes[name].process and len(self.tasks) < MAX_TASKS:
                self.spawn(self.ask_anything(name))

    async def poll(self, name: str) -> None:
        node = self.nodes[name]
        while True:
            due = now() + 0.4
            await asyncio.sleep(0.4)
            start, life = now(), node.life
            self.record.worst_lag = max(self.record.worst_lag, start - due)
            if not node.process:
                continue
            code, reason = await self.get(name, "/readyz")
            status = {} if name in self.replicas else await self.status(name)
            if status:
                self.slot = max(self.slot, status["slot"])
                self.lengths = {level: max(length, status[level]) for level, length in self.lengths.items()}
                if status["offences"]:
                    self.record.offences[name] = status["offences"]
            if life == node.life:
                kept = {key: status[key] for key in POLLED if key in status}
                self.record.polls.append(Poll(start, now(), name, life, code, reason[:200] * (code != 200), kept))

    async def subscribe(self, level: str, pool: Names, stay: float = 0) -> None:
        """Stays with one node for as long as it serves, or hops."""
        while True:
            name, shift = self.dice.choice(pool), self.dice.choice([0, 0, -1, -50, -3000, 7])
            session = Session(name, self.nodes[name].life, level, max(0, self.lengths[level] + shift), now())
            try:
                async with self.http.ws_connect(self.nodes[name].api, max_msg_size=0) as socket:
                    params = {"index": session.index, "level": level}
                    await socket.send_json({"jsonrpc": "2.0", "id": 1, "method": "tw_subscribe", "params": params})
                    self.record.sessions.append(session)
                    await self.listen(socket, session, now() + (stay or self.dice.choice([10, 40, 1000])))
            except TRANSPORT:
                pass
            session.has_ended = True
            await asyncio.sleep(0.2)

    async def listen(self, socket: aiohttp.ClientWebSocketResponse, session: Session, until: float) -> None:
        async for message in socket:
            if message.type != aiohttp.WSMsgType.TEXT or now() > until:
                return
            for kind, value in json.loads(message.data).get("params", {}).get("result", {}).items():
                session.events.append((now(), kind, page_of(value) if kind == "page" else value))
                if kind in ("rewind", "error"):
                    self.log(kind.upper(), session.node, session.level, value)
                if kind == "error":
                    await asyncio.sleep(1)
                    return

    async def watch_ledger(self) -> None:
        while True:
            await asyncio.sleep(0.3)
            self.notice_deaths()
            name = self.dice.choice(self.up(self.gateways + self.followers) or self.gateways)
            while epoch := (await self.rpc(name, "tw_epoch", 0.5, slot=self.chain.end_slot())).get("result"):
                if epoch["value"]["first_slot"] != self.chain.end_slot():
                    break
                self.chain.add_epoch(epoch)
                self.record.epochs.append(epoch)
            if state := (await self.rpc(name, "tw_ledger", 0.5)).get("result"):
                self.record.blocks.append((name, state["block"]["value"]))
                for item in state["answer"]["items"]:
                    if slashing := item.get("slashing"):
                        self.record.slashings[slashing["name"]] = slashing
                    if charge := item.get("charge"):
                        self.record.charges[charge["slot"]] = charge
