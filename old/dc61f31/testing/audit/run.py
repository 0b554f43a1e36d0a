"""One run: clients in several processes, faults beside them, then settlement and claims."""

import asyncio
import math
import multiprocessing
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from multiprocessing.synchronize import Event
from pathlib import Path

from .claims import SETTLE_BLOCKS, Wallet
from .guards import try_guards
from .observer import Observer
from .reader import Reader
from .record import VERSION, Began, Ended
from .sender import BulkSender, HotSender, Sender
from .session import Cluster, Session, open_session, wait_until

RATE_PER_PROCESS = 750
HOT_RATE_PER_PROCESS = 3000
BULK_RATE_PER_PROCESS = 2500
START_S = 60

Faults = Callable[[Session, Observer], Awaitable[None]]


@dataclass(frozen=True)
class Load:
    seed: int
    rate: float
    hot_rate: float = 0
    readers: int = 0
    # The share of lost promises whose holders leave all claiming to their gateways.
    passive_share: float = 0.5


def _client(
    name: str, cluster: Cluster, load: Load, out: Path, first_index: int, rate: float, stop: Event
) -> None:
    parent = multiprocessing.parent_process()

    def stopped() -> bool:
        return stop.is_set() or not (parent and parent.is_alive())

    async def work() -> None:
        async with open_session(name, cluster, load.seed, out) as session:
            if name.startswith("bulk"):
                # It keeps no promise, since a wallet has to read the whole log.
                await BulkSender(session, lambda _: None, stopped).run(rate)
            elif rate:
                kind = HotSender if name.startswith("hot") else Sender
                wallet = Wallet(session, first_index, load.passive_share)
                await kind(session, wallet.keep, stopped).run(rate)
                await wallet.resolve()
            else:
                await Reader(session, first_index, stopped).run()

    asyncio.run(work())


def _split(name: str, rate: float, most: float) -> dict[str, float]:
    processes = math.ceil(rate / most)
    return {f"{name}{n}": rate / processes for n in range(processes)}


class Clients:
    """A process for each name, which sends at its rate, or reads if that is 0."""

    def __init__(
        self, rates: dict[str, float], cluster: Cluster, load: Load, out: Path, first_index: int
    ) -> None:
        context = multiprocessing.get_context("spawn")
        self.stop = context.Event()
        self._processes = [
            context.Process(
                target=_client,
                args=(name, cluster, load, out, first_index, rate, self.stop),
                daemon=True,
            )
            for name, rate in rates.items()
        ]
        for process in self._processes:
            process.start()

    async def ended(self) -> None:
        await wait_until(lambda: all(p.exitcode is not None for p in self._processes), math.inf)
        if any(process.exitcode for process in self._processes):
            raise RuntimeError("a client process failed")


async def send_bulk(cluster: Cluster, load: Load, out: Path, seconds: float) -> None:
    """Adds load to an audit that runs on another host. The files belong in that audit's record."""
    out.mkdir(parents=True)
    rates = _split(f"bulk-{load.seed}-", load.rate, BULK_RATE_PER_PROCESS)
    clients = Clients(rates, cluster, load, out, first_index=0)
    await asyncio.sleep(seconds)
    clients.stop.set()
    await clients.ended()


async def audit(cluster: Cluster, load: Load, out: Path, faults: Faults) -> None:
    """Writes a record of clients that run until `faults` returns."""
    out.mkdir(parents=True)
    async with open_session("observer", cluster, load.seed, out) as session:
        observer = Observer(session)
        if not await wait_until(lambda: observer.highest("ready"), START_S):
            raise RuntimeError("no node of the cluster is ready")
        first_index = observer.highest("settled")
        observer.follow(first_index)
        rates = _split("sender", load.rate, RATE_PER_PROCESS)
        rates |= _split("hot", load.hot_rate, HOT_RATE_PER_PROCESS)
        rates |= {f"reader{n}": 0 for n in range(load.readers)}
        clients = Clients(rates, cluster, load, out, first_index)
        session.add(Began(VERSION, time.time(), cluster.genesis, first_index))
        await faults(session, observer)
        clients.stop.set()
        session.add(Ended(time.time()))
        await observer.probe_gateways()

        block_s = cluster.genesis["block_ms"] / 1000
        await asyncio.sleep(1)
        await _settle(observer, observer.highest("saved"), SETTLE_BLOCKS * block_s)
        await clients.ended()
        await _settle(observer, observer.highest("settled"), block_s)
        await observer.probe_readers()
        await try_guards(session, observer.settled - 1)
        await observer.record_holdings()


async def _settle(observer: Observer, length: int, seconds: float) -> None:
    await wait_until(lambda: observer.settled >= length, seconds)
