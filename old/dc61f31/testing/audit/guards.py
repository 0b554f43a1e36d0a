"""Calls that every node must turn down, made once the log has settled."""

import asyncio
import time
from contextlib import suppress

from nacl.signing import SigningKey

from . import formats as f
from .borsh import Json
from .record import Tried
from .session import NoAnswerError, Node, Session, request


async def try_guards(session: Session, index: int) -> None:
    """`index` is that of a settled entry."""
    await asyncio.gather(*(_try_node(session, node, index) for node in session.servers))


async def _try_node(session: Session, node: Node, index: int) -> None:
    chain, key = session.chain, SigningKey(session.random.randbytes(32))
    slot = chain.clock_slot(time.time())

    async def attempt(call: str, allowed: list[str], method: str, **params: Json) -> None:
        response = await session.post(node, request(1, method, **params), 6)
        cause = response["error"]["data"]["cause"] if "error" in response else None
        session.add(Tried(node.name, call, cause, allowed))

    # A node that gives no answer at all has failed its probe.
    with suppress(NoAnswerError):
        if node.role == "follower":
            data = chain.sign(key, 0, slot + 20, b"").hex()
            await attempt("a submission", ["not_a_gateway"], "tw_submit", transaction=data)
        promise = await session.call(node, "tw_promise", index=index, level="settled")
        for fragment in (await session.read(node, index, f.SETTLED))[:1] if promise else ():
            signed = promise["fragment"]
            forged = {"header": signed | {"header": signed["header"] | {"parent": "00" * 32}}}
            await attempt("a forged rival", ["invalid_evidence"], "tw_report", evidence=forged)
            data = fragment.transactions[index - fragment.header.first_index].hex()
            claim = {"promise": promise, "transaction": data}
            refusals = ["ledger_rejected", "ledger_unavailable"]
            await attempt("a claim for a kept promise", refusals, "tw_claim", **claim)
