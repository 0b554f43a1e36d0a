"""A process that subscribes to the log and reads ranges of it, at every level."""

import asyncio
import json
import time
from collections.abc import Callable
from contextlib import suppress

import aiohttp

from . import formats as f
from .borsh import require, variant
from .record import Broken, Read, Rewound
from .session import (
    MAX_MESSAGE_BYTES,
    UNREACHABLE,
    NoAnswerError,
    Node,
    Session,
    request,
    wait_until,
)  # fmt: skip


class Reader:
    def __init__(self, session: Session, first_index: int, stopped: Callable[[], bool]) -> None:
        self.session, self.first_index, self.stopped = session, first_index, stopped

    async def run(self) -> None:
        for level in (f.SAVED, f.SAVED, f.FINAL, f.SETTLED):
            self.session.spawn(self._subscriber(level))
        self.session.spawn(self._browser())
        await wait_until(self.stopped, float("inf"))

    async def _subscriber(self, level: int) -> None:
        """Stays with a node until that fails or some seconds pass, then resumes on another."""
        cursor = [self.first_index]
        while True:
            with suppress(*UNREACHABLE, NoAnswerError):
                async with asyncio.timeout(self.session.random.uniform(3, 20)):
                    await self._subscribe(self.session.anyone(), level, cursor)
            await asyncio.sleep(0.02)

    async def _subscribe(self, node: Node, level: int, cursor: list[int]) -> None:
        session = self.session
        # Starting a little early makes two nodes answer for the same entries.
        start = index = max(self.first_index, cursor[0] - session.random.randrange(300))
        async with session.http.ws_connect(node.api, max_msg_size=MAX_MESSAGE_BYTES) as socket:
            await socket.send_json(request(1, "tw_subscribe", index=index, level=f.LEVELS[level]))
            async for message in socket:
                if message.type != aiohttp.WSMsgType.TEXT:
                    return
                notification = json.loads(message.data)
                if "params" not in notification:
                    continue
                kind, body = variant(notification["params"]["result"])
                if kind == "page":
                    fragments = await session.accept_page(node, body, index, level)
                    index = cursor[0] = fragments[-1].header.end
                elif kind == "rewind":
                    session.add(Rewound(node.name, level, start, body))
                    index = body
                elif kind == "error":
                    return

    async def _browser(self) -> None:
        while True:
            with suppress(NoAnswerError):
                await self._browse(self.session.anyone())
            await asyncio.sleep(0.1)

    async def _browse(self, node: Node) -> None:
        """Asks for one entry, recent as a rule, by each of the calls that can give it."""
        session, random = self.session, self.session.random
        level = random.choice((f.SAVED, f.FINAL, f.SETTLED))
        name = f.LEVELS[level]
        lengths = await session.call(node, "tw_lengths", 1)
        if not lengths["saved"] >= lengths["final"] >= lengths["settled"]:
            session.add(Broken(time.time(), node.name, "lengths are out of order", lengths))
        span = lengths[name] - self.first_index
        if span <= 0:
            return
        index = lengths[name] - 1 - int(span * random.random() ** 6)
        if random.random() < 0.1 and (
            page := await session.call(node, "tw_read", index=index, level=name)
        ):
            await session.accept_page(node, page, index, level)
        promise = await session.call(node, "tw_promise", 1, index=index, level=name)
        if not promise:
            return
        await session.verified(node, promise, lambda: require(promise["index"] == index, "index"))
        header, reached = await session.accept_promise(node, promise, level)
        session.add(Read(node.name, reached, [header.hash]))
        other = session.anyone()
        if found := await session.call(other, "tw_lookup", 1, id=promise["id"]):
            await session.verified(
                other, found, lambda: require(found["id"] == promise["id"], "id")
            )
            header, reached = await session.accept_promise(other, found, f.SIGNED)
            session.add(Read(other.name, reached, [header.hash]))
