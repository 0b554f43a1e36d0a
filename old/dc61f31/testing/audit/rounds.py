"""Plays rounds of overlapping faults on a devnet, each round aimed at one handoff."""

import asyncio
import itertools
import re
import signal
import time
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from .borsh import Json
from .chain import quorum
from .devnet import Process
from .history import DISK_LOSSES
from .observer import Observer
from .record import Broken, Fault, SignedOff
from .session import NoAnswerError, Session, wait_until

ACTIONS = ("kill", "terminate", "hangup", "pause", "wipe", "rollback", "upgrade")
AIM_S = 0.5
CALM_S = 11
# After a quorum's orders the ledger waits this long for the nodes' tails.
SIGN_OFF_GRACE_S = 4
MAX_EARLY_SLOTS = 16


@dataclass(frozen=True)
class Blow:
    """One fault of a round. The two times are ranges to draw from."""

    target: str
    action: str
    offset_ms: tuple[float, float] = (0, 0)
    for_s: tuple[float, float] = (0, 0)
    count: int = 1

    def __post_init__(self) -> None:
        if self.action not in ACTIONS:
            raise ValueError(f"unknown action {self.action}")


def _rounds(entries: list[Json]) -> list[list[Blow]]:
    return [[Blow(**blow) for blow in entry["faults"]] for entry in entries]


class Rounds:
    def __init__(self, scenario: Json, processes: dict[str, Process], programs: Path) -> None:
        self.openings = _rounds(scenario.get("opening", []))
        self.rounds = _rounds(scenario["round"])
        self.programs = programs
        self.duration_s = scenario["duration_s"]
        self.processes = processes
        self.hit: set[str] = set()
        self.faults: list[Fault] = []

    async def __call__(self, session: Session, observer: Observer) -> None:
        self.session, self.observer = session, observer
        end = time.time() + self.duration_s
        await asyncio.sleep(2)
        drawn = session.random.sample(self.rounds, len(self.rounds))
        for blows in itertools.chain(self.openings, itertools.cycle(drawn)):
            if time.time() > end:
                break
            slot = await self._approach_handoff()
            self.hit.clear()
            aimed = [(blow, name) for blow in blows for name in await self._choose(blow, slot)]
            handoff = session.chain.slot_start(slot + 1)
            await asyncio.gather(*(self._strike(blow, name, handoff) for blow, name in aimed))
            if not (await self._resumes() or await self._sign_off()):
                break
        await asyncio.sleep(CALM_S)

    async def _resumes(self) -> bool:
        """Gives a stalled chain more than its 10 s, so that the next round cannot excuse it."""
        await asyncio.sleep(0.3)
        saved = self.observer.highest("saved")
        return await wait_until(lambda: self.observer.highest("saved") > saved, CALM_S)

    async def _sign_off(self) -> bool:
        """Acts as a bare quorum of operators, if disks were lost. True if that helps."""
        session, stalled = self.session, max(fault.start for fault in self.faults)
        waits = " ".join(status["waiting_for"] or "" for status in self.observer.statuses.values())
        slots = [int(slot) for slot in re.findall(r"slot (\d+)", waits)]
        if not any(fault.action in DISK_LOSSES for fault in self.faults):
            return False
        if not slots:
            session.add(Broken(time.time(), "all", "no status names a slot to sign off", waits))
            slots = [self.observer.highest("slot")]
        signers = session.random.sample(session.gateways, quorum(len(session.gateways)))
        # A gateway that has only just started does not know yet that the chain waits.
        give_up = time.time() + 2 * session.chain.genesis["block_ms"] / 1000
        for node in signers:
            while (
                not await self.processes[node.name].sign_off(max(slots)) and time.time() < give_up
            ):
                await asyncio.sleep(1)
        await asyncio.sleep(SIGN_OFF_GRACE_S)
        if end := await self.processes[signers[0].name].missing_end(max(slots)):
            for node in signers:
                await self.processes[node.name].sign_off(max(slots), "--give-up", end)
        blank = {n for fault in self.faults if fault.action in DISK_LOSSES for n in fault.nodes}
        if len(blank) >= len(signers):
            # A quorum may have forgotten votes for any of those slots, so the chain waits them out.
            first_start = session.chain.slot_start(max(slots) + 1 - MAX_EARLY_SLOTS)
            await asyncio.sleep(first_start - time.time())
        session.add(SignedOff(stalled, time.time(), max(slots), [node.name for node in signers]))
        return await self._resumes()

    async def _approach_handoff(self) -> int:
        """Returns the running slot shortly before it ends."""
        chain = self.session.chain
        while True:
            slot = max(self.observer.highest("slot"), chain.clock_slot(time.time()))
            if AIM_S - 0.1 < chain.slot_start(slot + 1) - time.time() <= AIM_S:
                return slot
            await asyncio.sleep(0.01)

    async def _choose(self, blow: Blow, slot: int) -> list[str]:
        names = [name for name in await self._candidates(blow.target, slot) if name not in self.hit]
        chosen = names if blow.target in ("zone", "all") else names[: blow.count]
        self.hit.update(chosen)
        return chosen

    async def _candidates(self, target: str, slot: int) -> list[str]:
        chain, cluster, random = self.session.chain, self.session.cluster, self.session.random
        nodes = random.sample(cluster.nodes, len(cluster.nodes))
        match target:
            case "leader":
                return [chain.name(chain.duty(slot).leader)]
            case "successors":
                return [chain.name(chain.duty(slot + n).leader) for n in range(1, 8)]
            case "witnesses" | "next-witnesses":
                witnesses = chain.duty(slot + (target != "witnesses")).witnesses
                return [chain.name(id) for id in random.sample(witnesses, len(witnesses))]
            case "gateways" | "followers" | "ledger":
                return [node.name for node in nodes if node.role == target.removesuffix("s")]
            case "ledger-leader":
                for node in cluster.having("ledger"):
                    with suppress(NoAnswerError):
                        if (await self.session.call(node, "tw_status", 0.1))["is_leader"]:
                            return [node.name]
                return []
            case "busiest-gateway":
                return [self.session.gateways[0].name]
            case "zone":
                return [node.name for node in nodes if node.zone == nodes[0].zone]
            case "all":
                return [node.name for node in nodes]
        raise ValueError(f"unknown target {target}")

    async def _strike(self, blow: Blow, name: str, handoff: float) -> None:
        process, random = self.processes[name], self.session.random
        due, length = handoff + random.uniform(*blow.offset_ms) / 1000, random.uniform(*blow.for_s)
        start = time.time() if blow.action == "rollback" else due
        if blow.action == "rollback":
            await process.back_up()
        await asyncio.sleep(due - time.time())
        if process.gone():
            # A node that died by itself stays dead, and is reported at the end.
            return
        if blow.action == "hangup":
            process.signal(signal.SIGHUP)
        elif blow.action == "pause":
            process.signal(signal.SIGSTOP)
            await asyncio.sleep(length)
            process.signal(signal.SIGCONT)
        else:
            await process.end(signal.SIGTERM if blow.action == "terminate" else signal.SIGKILL)
            if blow.action in ("wipe", "rollback"):
                await process.replace_data(restore=blow.action == "rollback")
            if blow.action == "upgrade":
                process.command[0] = self.programs.resolve() / "tidewater"
            await asyncio.sleep(length)
            process.start()
        self.faults.append(Fault(start, time.time(), blow.action, [name]))
        self.session.add(self.faults[-1])
