"""Asks nodes what became of a transaction, from just after it was sent until it has expired."""

import asyncio
import time
from contextlib import suppress

from . import formats as f
from .lanes import Transaction
from .record import Broken, Outcome
from .session import NoAnswerError, Node, Session


async def keep_asking(session: Session, transaction: Transaction) -> None:
    # A wrong "never" is likeliest while the last slot that could hold it is ending.
    expires = session.chain.slot_start(transaction.expiry + 1)
    times = time.time(), time.time() + 1, expires - 0.3, expires, expires + 1, expires + 6
    for due in sorted(times):
        await asyncio.sleep(due - time.time() + 0.3 * session.random.random() ** 3)
        with suppress(NoAnswerError):
            await _ask(session, session.anyone(), transaction)


async def _ask(session: Session, node: Node, transaction: Transaction) -> None:
    answer = await session.call(node, "tw_outcome", id=transaction.id, expiry=transaction.expiry)
    told = Outcome(time.time(), node.name, transaction.id, answer["outcome"])
    if told.outcome == "ordered":
        promise = answer["promise"]
        header, level = await session.accept_promise(node, promise, f.SIGNED)
        if promise["id"] != transaction.id:
            session.add(Broken(told.time, node.name, "a promise for another transaction", answer))
        told = told._replace(place=promise["index"], level=level, fragment=header.hash)
    session.add(told)
