"""Scenarios that each aim at one part: successors, crowds, witnesses, parents, packs and bills."""

import asyncio
import re
import subprocess
from asyncio import sleep
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from time import time as now

from .cluster import Settings
from .faults import SHORT_SCHEDULE, SMALL_STORE, begin, hurt, rounds, scenario
from .formats import Reader, end, u32, u64
from .observers import TRANSPORT
from .record import Spell, Wait
from .run import Run
from .senders import Signed

DISK_FAULT = Path(__file__).parents[1] / "cases/lib/disk_fault.c"


@scenario(Settings(gateways=12, rate=150, asks=10, uneven=False))
async def successors(run: Run) -> None:
    """Leaders keep failing, while streams mix plain transactions, reversed pairs, and orphans with repeated parents."""
    dice, deadline = run.dice, begin(run, 50)

    async def send(name: str) -> None:
        while now() < deadline:
            orphan = run.make("orphan", run.make("withheld").id)
            behind_it, first = run.make("orphan", orphan.id), run.make("plain")
            pair = [run.make("after", first.id), first]
            run.submit(
                name, [run.make("plain"), behind_it, *pair[:: dice.choice([1, -1])], run.make("plain")], "stream"
            )
            for _ in range(dice.randrange(6)):
                run.submit(name, [orphan], dice.choice(["stream", "stream2"]))
                await sleep(dice.uniform(0.1, 0.45))
            await sleep(dice.uniform(0, 0.3))

    for name in run.gateways:
        run.spawn(send(name))
    while now() < deadline:
        slot = await run.at(run.rng.choice([-1200, -400, -100, -5, 40]))
        names = [run.duty(slot + ahead)[0] for ahead in range(run.rng.choice([1, 1, 2]))]
        await hurt(run, names, run.rng.choice(["kill", "pause", "mute", "isolate"]), run.rng.choice([0.3, 1]))
        await run.resumed("a takeover")
        await run.ready(*run.nodes)


@scenario(Settings(rate=200, asks=10, uneven=False))
async def crowd(run: Run) -> None:
    """`users`, each with an address of its own, lose their gateway. All move to the next at once, and send again."""
    deadline, users, home, answered = begin(run, 40), run.options.get("users", 3000), run.gateways[0], set[int]()
    moment = now()

    async def visit(number: int, name: str, transaction: Signed) -> None:
        source, start = f"127.8.{number // 250}.{number % 250 + 1}", moment
        reader, writer = await asyncio.open_connection(run.nodes[name].host, 7401, local_addr=(source, 0))
        with closing(writer):
            writer.write(
                b"GET /stream HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n"
            )
            if b" 101 " not in await reader.readuntil(b"\r\n\r\n"):
                return
            connection = run.connect(name, "stream")
            try:
                writer.write(u32(len(transaction.data)) + u64(run.tag(connection, transaction)) + transaction.data)
                frame = await reader.readexactly(int.from_bytes(await reader.readexactly(4), "little"))
                run.record.frames.append((now(), connection, frame))
                if "runs" in Reader(frame).answer():
                    answered.add(number)
                    run.record.waits.append(Wait("a user of a crowd", name, start, now() - start, 10))
                    await reader.read()
            finally:
                run.record.connections[connection].closed = now()

    async def user(number: int) -> None:
        transaction = run.make("plain")
        while True:
            with suppress(*TRANSPORT, asyncio.IncompleteReadError):
                await visit(number, home, transaction)
            is_fresh = number in answered and run.dice.random() < 0.7
            transaction = run.make("plain") if is_fresh else transaction._replace(kind="again")
            await sleep(0.1)

    # Those that `spawn` makes count against the other clients' room.
    tasks = [asyncio.create_task(user(number)) for number in range(users)]
    while True:
        while len(answered) < users and now() < moment + 20:
            await run.resumed("beside a crowd", via=[home])
            await sleep(0.1)
        if len(answered) < users:
            run.fail(home, "has not served", users - len(answered), "of a crowd")
        await run.ready(*run.nodes)
        if now() > deadline:
            break
        left, home, moment = home, run.rng.choice([name for name in run.gateways if name != home]), now()
        answered.clear()
        run.spawn(hurt(run, [left], "kill", 1))
    for task in tasks:
        task.cancel()


@scenario(Settings(gateways=16, rate=200, asks=10, uneven=False))
async def four(run: Run) -> None:
    """Four of the running slot's ten witnesses fail. That may cost one takeover, for which a second is allowed."""
    deadline = begin(run, 50)
    while now() < deadline:
        _, witnesses = run.duty(await run.at(run.rng.choice([-1700, -1300, -900])))
        names, fault = run.rng.sample(witnesses, 4), run.rng.choice(["kill", "pause", "isolate", "mute", "deaf"])
        absence = run.spawn(hurt(run, names, fault, 1.5))
        await sleep(0.005)
        await run.resumed(f"four witnesses: {fault}", via=[name for name in run.gateways if name not in names])
        resumption = run.record.resumptions[-1]
        run.record.waits.append(Wait("the loss of four witnesses", fault, resumption.time, resumption.seconds or 30, 1))
        await absence
        await run.ready(*run.nodes)
        await sleep(2)


MONITORED = 'limits.monitors = ["127.0.0.1"]'


@scenario(Settings(followers=20, asks=20, uneven=False, network="relay_fanout = 1", config=MONITORED))
async def parents(run: Run) -> None:
    """The followers with the most children are paused, slow or cut off. The others must stay within 2 s of the log."""
    deadline = begin(run, 50)

    async def children(name: str) -> int:
        counted = re.search(rb"\n\w*relay_children (\d+)", (await run.get(name, "/metrics"))[1])
        return int(counted[1]) if counted else 0

    async def trail(name: str) -> None:
        start, index = now(), run.lengths["saved"] - 1
        answer = await run.ask(name, "tw_promise", 10, index=index, level="saved", timeout_ms=10_000)
        run.record.waits.append(Wait("a follower's lag", name, start, now() - start if answer.get("result") else 10, 2))

    while now() < deadline:
        counts = {name: await children(name) for name in run.followers}
        names = sorted(counts, key=counts.__getitem__)[-run.rng.randint(2, 6) :]
        run.log("children", {name: counts[name] for name in names})
        if not counts[names[-1]]:
            run.fail("no follower has a child")
        faults = ["pause", "stutter", "stutter", "lossy", "mute", "deaf", "mtu"]
        absence = asyncio.gather(*(hurt(run, [name], run.rng.choice(faults), 7) for name in names))
        while not absence.done():
            await asyncio.gather(sleep(0.3), *(trail(name) for name in run.followers if name not in names))
        await run.ready(*run.nodes)
        await sleep(1)


async def spoil_pack(run: Run, name: str, how: str) -> None:
    """A pack that cannot be read or opened is sound again at the next start. Other damage stays."""
    node = run.nodes[name]
    await run.term(name)
    pack = run.rng.choice(sorted(node.data.glob(f"{run.rng.choice(['pieces', 'pieces', 'blocks', 'leaves'])}/*.pack")))
    data, aside = bytearray(pack.read_bytes()), node.folder / "aside"
    spell = run.spell(f"{pack.parent.name} {how}", [name])
    if how == "garbled":
        for at in run.rng.sample(range(0, len(data), 4096), len(data) // 4096 // 5 + 1):
            data[at + run.rng.randrange(100)] ^= 1
        pack.write_bytes(data)
    elif how == "cut":
        pack.write_bytes(data[: len(data) // 2])
    elif how == "deleted":
        pack.unlink()
    elif how == "unopenable":
        pack.rename(aside)
        pack.mkdir()
    else:
        node.environment = {"LD_PRELOAD": str(run.out / "disk_fault.so"), "UNREADABLE": str(pack)}
    run.start(name)
    if how in ("unopenable", "unreadable"):
        await sleep(5)
        run.log(" ", name, await run.get(name, "/readyz"))
        run.kill(name)
        node.environment = {}
        if how == "unopenable":
            pack.rmdir()
            aside.rename(pack)
        run.start(name)
    spell.end = now()


@scenario(Settings(big=0.01, asks=10, uneven=False, config=SMALL_STORE, genesis=SHORT_SCHEDULE | {"block_ms": 1000}))
async def packs(run: Run) -> None:
    """A replica's pack is spoilt in each of five ways. Once it is ready again, it alone must serve what gateways have pruned."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", run.out / "disk_fault.so", DISK_FAULT], check=True)
    async with asyncio.timeout(200):
        while not all([(await run.status(name)).get("first_index") for name in run.gateways]):
            await sleep(1)
    for number, how in enumerate(run.rng.sample(["garbled", "cut", "deleted", "unopenable", "unreadable"], 5)):
        await spoil_pack(run, name := run.rng.choice(run.replicas), how)
        await run.ready(*run.replicas)
        await sleep(3)
        run.kill(*(others := [other for other in run.replicas if other != name]))
        reader, index = run.gateways[number], 0
        pruned = (await run.status(reader))["first_index"]
        while index < pruned:
            if not (page := (await run.ask(reader, "tw_read", 8, index=index, level="settled")).get("result")):
                run.fail(name, f"was ready after a pack was {how}, and does not serve", index)
                break
            index = end(page[0][-1][0]["header"])
        run.log("read", index, "of", pruned)
        run.start(*others)
        await run.ready(*run.nodes)


FEES = {"free_bytes_per_s": 256, "target_bytes_per_s": 20_000, "least_price": 5000, "most_price": 15_258}
BILLED = SHORT_SCHEDULE | {"block_ms": 500, "money": {"fees": FEES}}


@scenario(Settings(asks=10, admission=True, genesis=BILLED))
async def bills(run: Run) -> None:
    """Rounds of faults on a chain whose allowance is tiny. It ends when all slots are charged. `seconds=0` has no fault."""
    deadline = begin(run, 40)
    await rounds(run, lambda: now() < deadline, list(run.nodes))
    await sleep(10)
    run.awaits_bills = True


CHEATED = Settings(
    gateways=16, asks=10, uneven=False, wrapped={}, liars=True, messages=True, genesis=BILLED | {"block_ms": 1000}
)


@scenario(replace(CHEATED, big=0.01, network="line_mbit_s = 100", options={"lies": ["censor", "old-heights"]}))
async def cheats(run: Run) -> None:
    """`count` gateways tell each of `lies` that no proof shows. With `killing`, leaders also crash. It ends when all is charged.

    The lines are stated as thin, so that hubs pool."""
    deadline, honest = begin(run, 50), run.rng.sample(run.gateways, len(run.gateways))
    for lie in run.options["lies"]:
        names = [honest.pop() for _ in range(run.options.get("count", 3))]
        run.record.lies.append(Spell(now(), lie, names))
        run.switch(names, lie)
        run.log(lie, *names)
    while now() < deadline:
        leader, _ = run.duty(await run.at(-run.rng.randrange(2000)))
        if run.options.get("killing") and leader in honest:
            await hurt(run, [leader], "kill", 0.5)
            await run.ready(leader)
        await run.resumed("among liars", via=honest)
    run.switch(run.gateways)
    notes = "".join(path.read_text() for path in run.out.glob("g*/notes.jsonl"))
    told = {lie: notes.count(f'"lie":"{lie}"') for lie in run.options["lies"]}
    run.log("told", told)
    if not all(told.values()):
        run.fail("a lie has found no occasion", told)
    run.awaits_bills = True
