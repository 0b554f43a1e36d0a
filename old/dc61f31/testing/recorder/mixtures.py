"""Scenarios in which one mechanism meets another: sign-offs, new rules, moves and archives."""

import asyncio
import shutil
from asyncio import sleep
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from time import time as now

from .cluster import Settings
from .faults import SHORT_SCHEDULE, SMALL_STORE, begin, hurt, rounds, scenario
from .operators import copy, move, order_sign_off
from .record import SignOff, Spell
from .returns import starts
from .run import Run

TWENTY = Settings(gateways=20, followers=1, rate=150, burst=300, asks=20, uneven=False, genesis={"block_ms": 4000})
SMALL_DISKS = f"[ledger]\nkeep_bytes = 1048576\n{SMALL_STORE}"


async def strand(run: Run, first: int, meanwhile: Callable[[list[str]], Awaitable[None]]) -> Spell:
    """Cuts off a slot's leader with enough witnesses to save. The rest sign it off, and get `meanwhile` as they do."""
    leader, witnesses = run.duty(first)
    spell = run.disconnect("isolate", [leader, *witnesses[: run.chain.witness_rule(first)[1]]])
    rest = [name for name in run.gateways if name not in spell.nodes]
    await sleep(6)
    for _ in range(4):
        if (slot := await order_sign_off(run, rest)) is None:
            await sleep(3)
            continue
        run.record.sign_offs.append(SignOff(range(first, slot + 1), spell))
        if len(run.record.sign_offs) == 1:
            await meanwhile(rest)
        if await run.resumed("signed off", 15, via=rest):
            break
    await sleep(6)
    return spell


@scenario(replace(TWENTY, genesis={"version": 4, "block_ms": 2000, "epoch_slots": 8, "lookahead_slots": 24}))
async def boundary(run: Run) -> None:
    """The last slot before version 5 is signed off, or with `shift=0` the first under it. Three holders lose disks."""
    await asyncio.gather(*(run.command(name, "rules", "adopt", "--version", 5) for name in run.gateways))
    async with asyncio.timeout(300):
        while not (firsts := [epoch["first_slot"] for epoch in run.chain.epochs if epoch.get("terms")]):
            await sleep(0.2)
        while run.slot < (first := firsts[0] + run.options.get("shift", -1)):
            await sleep(0.01)
    await sleep(0.3)
    spell = await strand(run, first, lambda _: sleep(0))
    await hurt(run, spell.nodes[:3], "wipe", 0)
    await hurt(run, spell.nodes, "kill", 0)
    run.heal(spell)
    await run.ready(*run.nodes)
    await sleep(10)


@scenario(TWENTY)
async def upheaval(run: Run) -> None:
    """As a sign-off is decided, its signers and the replicas get a `fault`. By default they move, and one is emptied.

    The stranded holders return on empty, moved and copied folders, and crash as they do."""

    async def meanwhile(rest: list[str]) -> None:
        await sleep(run.rng.uniform(1, 5.5))
        if fault := run.options.get("fault"):
            await hurt(run, rest + run.replicas, fault, 3)
        else:
            await asyncio.gather(*(move(run, name, True) for name in rest), hurt(run, run.replicas[:1], "wipe", 0))

    spell = await strand(run, await run.at(-1300), meanwhile)
    await asyncio.gather(*(move(run, name, True) for name in spell.nodes[3:6]))
    for node in (run.nodes[name] for name in spell.nodes[6:]):
        run.kill(node.name)
        copy(node.data.rename(node.data.with_name("data.old")), node.data)
        run.start(node.name)
    await hurt(run, spell.nodes[:3], "wipe", 0)
    run.heal(spell)
    await hurt(run, spell.nodes + run.replicas, "flap", 0, run.rng.uniform(0.5, 3))
    await run.ready(*run.nodes)
    await sleep(10)


async def alternate(run: Run, name: str) -> None:
    node, rng, voted_on = run.nodes[name], run.rng, None
    run.kill(name)
    if (refusal := await run.command(name, "move"))[0]:
        run.fail(name, "cannot be moved", refusal)
    copies = [node.data.with_name(f"data.{letter}") for letter in "ab"]
    for folder in copies:
        copy(node.data, folder)
    run.wipe(name)
    for number, folder in enumerate(copies * 2):
        folder.rename(node.data)
        node.forget_runs()
        before, is_last = len(starts(run, name)), number == 3
        run.start(name)
        if is_last or rng.random() < 0.3:
            await run.ready(name)
            await sleep(rng.choice([0, 2]))
        else:
            await sleep(rng.uniform(0.05, 0.7))
        if not is_last:
            run.kill(name, what="wipe")
            node.data.rename(folder)
        for is_believed in starts(run, name)[before:]:
            if is_believed and voted_on not in (None, folder):
                run.fail(name, "believed one copy after it had voted on the other")
            voted_on = folder


@scenario(Settings(rate=150, burst=400, asks=30, uneven=False, genesis=SHORT_SCHEDULE))
async def copies(run: Run) -> None:
    """Two copies of a folder that is marked for a move are started in turn, while leaders and the ledger fail."""
    rng, deadline = run.rng, begin(run, 80)
    while now() < deadline:
        leader, _ = run.duty(await run.at(-rng.randrange(2000)))
        names = rng.sample([name for name in run.gateways if name != leader], 2)
        replicas, fault = rng.sample(run.replicas, rng.choice([1, 3])), rng.choice(["stutter", "mute", "flap", "lossy"])
        await asyncio.gather(
            *(alternate(run, name) for name in names),
            hurt(run, [leader], "kill", 0.5, rng.uniform(0, 2)),
            hurt(run, replicas, fault, rng.choice([0.5, 3]), rng.uniform(0, 1)),
        )
        if not await run.resumed("copied") or not await run.ready(*run.nodes):
            return
        await sleep(5)


async def spoil(run: Run, archive: Path) -> None:
    how = run.dice.choice(["away", "emptied", "damaged", "swapped"])
    spell = run.spell(f"archive {how}", [])
    files = [path for path in archive.glob("*/**/*") if path.is_file()]
    some = run.dice.sample(files, len(files) // 4)
    # The replicas write meanwhile.
    with suppress(FileNotFoundError, IndexError):
        match how:
            case "away":
                away = archive.rename(archive.with_name("away"))
                await sleep(3)
                shutil.rmtree(archive, ignore_errors=True)
                away.rename(archive)
            case "emptied":
                for folder in archive.iterdir():
                    shutil.rmtree(folder, ignore_errors=True)
            case "damaged":
                for file in some:
                    data = bytearray(file.read_bytes())
                    data[len(data) // 2] ^= 1
                    file.write_bytes(data)
            case "swapped":
                for file, other in pairwise(some):
                    file.write_bytes(other.read_bytes())
    spell.end = now()


@scenario(Settings(big=0.01, uneven=False, archives=2, config=SMALL_DISKS, genesis=SHORT_SCHEDULE | {"block_ms": 2000}))
async def archives(run: Run) -> None:
    """One of two archives keeps failing, while the replicas' disks are replaced in turn amid rounds of faults."""
    deadline = begin(run, 100)

    async def keep_spoiling() -> None:
        while now() < deadline:
            await sleep(7)
            await spoil(run, run.archives[0])

    async def replace_disks() -> None:
        for name in run.replicas:
            await hurt(run, [name, run.followers[0]], "wipe", 0)
            await run.ready(name)
            await sleep(2)
        until = now() + 10
        await rounds(run, lambda: now() < until, list(run.nodes))

    run.spawn(keep_spoiling())
    while now() < deadline:
        await replace_disks()
    for name in run.replicas:
        if not (await run.status(name)).get("history", {}).get("pruned_height"):
            run.fail(name, "has left nothing to the archives")
