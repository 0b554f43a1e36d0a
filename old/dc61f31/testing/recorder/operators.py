"""Scenarios in which operators act: they sign slots off, move gateways and change the rules."""

import asyncio
import re
import shutil
import signal
import subprocess
from asyncio import sleep
from pathlib import Path
from time import time as now

from .cluster import Names, Settings
from .faults import SHORT_SCHEDULE, begin, hurt, rounds, scenario
from .record import SignOff
from .run import Run


async def order_sign_off(run: Run, names: Names, beyond: int = 0) -> int | None:
    """These gateways' operators sign off the highest slot that their statuses name, if any does."""
    waits = " ".join([(await run.status(name)).get("waiting_for") or "" for name in names])
    slot = max((int(named) + beyond for named in re.findall(r"slot (\d+)", waits)), default=None)
    if slot is not None:
        await asyncio.gather(*(run.command(name, "sign-off", "--slot", slot) for name in names))
        run.spawn(give_up_missing(run, names, slot))
    return slot


async def give_up_missing(run: Run, names: Names, slot: int) -> None:
    """They give up what their sign-off lacks at two looks in a row."""
    before = None
    for _ in range(5):
        await sleep(2.5)
        _, said = await run.command(names[0], "sign-off", "--slot", slot, "--dry-run")
        end = said.partition("--give-up ")[2]
        if end and end == before:
            await asyncio.gather(*(run.command(name, "sign-off", "--slot", slot, "--give-up", end) for name in names))
        before = end


def can_run(run: Run, slot: int, names: Names) -> bool:
    (leader, witnesses), (_, receipts) = run.duty(slot), run.chain.witness_rule(run.chain.nearest(slot))
    return leader in names and sum(witness in names for witness in witnesses) >= receipts


@scenario(Settings(gateways=20, rate=200, burst=300, uneven=False, genesis={"block_ms": 4000}))
async def sign_off(run: Run) -> None:
    """The leader and seven witnesses are cut off from all, and save for a moment. The others sign the slot off.

    Later the cut is mended. With `destroy`, the leader and that many of those witnesses lose their disks before.
    With `restart`, all that were cut off crash before and while they return."""
    leader, witnesses = run.duty(first := await run.at(-1500))
    side = [leader, *witnesses[:7], *run.followers[:1]]
    rest = [name for name in run.gateways if name not in side]
    for name in (leader, witnesses[0], run.followers[0]):
        run.spawn(run.subscribe("saved", [name], 1000))
    await sleep(0.3)
    spell = run.disconnect("isolate", side)
    await sleep(run.options.get("after", 7))
    for _ in range(3):
        if (slot := await order_sign_off(run, rest)) is None:
            await sleep(3)
            continue
        run.record.sign_offs.append(SignOff(range(first, slot + 1), spell))
        if await run.resumed("signed off", 15, via=rest):
            break
    await sleep(run.options.get("apart", 8))
    if "destroy" in run.options:
        await hurt(run, side[: 1 + run.options["destroy"]], "wipe", 0)
    if run.options.get("restart"):
        await hurt(run, side, "kill", 0)
    run.heal(spell)
    if run.options.get("restart"):
        await hurt(run, side, "flap", 0)
    await run.ready(*run.nodes)
    await sleep(20)


@scenario(Settings(gateways=20, rate=80, burst=300, asks=20, uneven=False, genesis=SHORT_SCHEDULE))
async def late(run: Run) -> None:
    """One sign-off after another, whose stranded holders return just as it is decided: to the ledger, or to peers."""
    rng, deadline = run.rng, begin(run, 150)
    while now() < deadline:
        leader, witnesses = run.duty(first := await run.at(-1500))
        side = [leader, *witnesses[:7]]
        rest = [name for name in run.gateways if name not in side]
        spell = run.disconnect("isolate", side)
        await sleep(4)
        if (slot := await order_sign_off(run, rest)) is not None:
            run.record.sign_offs.append(SignOff(range(first, slot + 1), spell))
        await sleep(rng.uniform(2.5, 7))
        returning = rng.sample(side, rng.choice([1, 3, 8]))
        cuts = [run.disconnect(rng.choice(["nopeers", "noledger"]), returning)]
        cuts += [run.disconnect("isolate", away) for away in [[name for name in side if name not in returning]] if away]
        run.heal(spell)
        await sleep(rng.choice([0.5, 2, 6]))
        for cut in cuts:
            run.heal(cut)
        spell.end = now()
        if not await run.resumed("together") or not await run.ready(*run.nodes):
            return
        await sleep(rng.choice([1, 4]))


@scenario(Settings(gateways=16, rate=100, burst=300, asks=20, uneven=False, genesis=SHORT_SCHEDULE))
async def board(run: Run) -> None:
    """Too many witnesses die, or reach only the ledger. Operators sign off or not, amid restarts. Nothing is lost."""
    rng, deadline = run.rng, begin(run, 200)
    while now() < deadline:
        leader, witnesses = run.duty(await run.at(-1500))
        side = rng.choice([[leader, *witnesses[:5]], witnesses[:6]])
        rest = [name for name in run.gateways if name not in side]
        fault = rng.choice(["nopeers", "nopeers", "mute", "deaf", "kill"])
        ledger = rng.choice(["sound", "down before", "restarts", "one pauses"])
        run.log("ROUND", fault, "ledger", ledger)
        if ledger == "down before":
            run.kill(*run.replicas)
        spell = None if fault == "kill" else run.disconnect(fault, side)
        run.kill(*side * (fault == "kill"))
        await sleep(4)
        run.start(*run.replicas)
        await run.ready(*run.replicas)
        if fault == "kill" or rng.random() < 0.5:
            await order_sign_off(run, rest, rng.choice([0, 0, 1, 3]))
        await sleep(rng.uniform(0, 5))
        if rng.random() < 0.5:
            run.start(*side)
        if ledger == "restarts":
            await hurt(run, run.replicas, "kill", rng.choice([0.1, 3]))
        if ledger == "one pauses":
            await hurt(run, rng.sample(run.replicas, 1), "pause", 3)
        if rng.random() < 0.4:
            await hurt(run, rng.sample(rest, rng.choice([1, 3, len(rest)])), "kill", 0.2)
        # The fault is still in force, so the chain may wait, but only for a slot that the rest can run.
        if not await run.resumed("apart", may_be_slow=True, via=rest):
            within_reach = range(run.slot + 1, run.chain.slot_at(now() - 10) + 16)
            if runnable := [slot for slot in within_reach if can_run(run, slot, rest)]:
                run.fail("the chain still waits, though these slots can run", runnable)
        await sleep(rng.choice([0, 4]))
        if spell:
            run.heal(spell)
        run.start(*side)
        if not await run.resumed("together") or not await run.ready(*run.nodes):
            return
        await sleep(rng.choice([0, 3]))


def copy(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


async def move(run: Run, name: str, crash: bool) -> None:
    """Moves a gateway as the manual says, but keeps the old folder and a copy of it."""
    data = run.nodes[name].data
    if crash:
        run.kill(name)
    await run.term(name)
    if (refusal := await run.command(name, "move"))[0]:
        run.fail(name, "cannot be moved", refusal)
    else:
        shutil.rmtree(old := data.with_name("data.old"), ignore_errors=True)
        data.rename(old)
        copy(old, data)
        copy(old, data.with_name("data.copy"))
    await sleep(run.rng.choice([0, 0, 1, 5]))
    run.start(name)


async def go_back(run: Run, name: str) -> None:
    """Starts a gateway on a folder from before its last move, on a machine that knows nothing of later runs."""
    node, olds = run.nodes[name], sorted(run.nodes[name].folder.glob("data.*"))
    if olds:
        run.wipe(name)
        run.rng.choice(olds).rename(node.data)
        node.forget_runs()
        run.start(name)


@scenario(Settings(rate=150, burst=400, asks=30, genesis=SHORT_SCHEDULE))
async def moves(run: Run) -> None:
    """Any number of gateways move, in takeovers and ledger outages too, and up to two go back to old folders."""
    rng, deadline = run.rng, begin(run, 150)
    while now() < deadline:
        leader, _ = run.duty(await run.at(rng.choice([-1200, -100, 0, 40])))
        order = rng.sample(run.gateways, len(run.gateways))
        returning = order[: rng.choice([0, 0, 1, 2])]
        moving = order[len(returning) :][: rng.choice([1, 3, 6, len(order)])]
        jobs = [move(run, name, rng.random() < 0.5) for name in moving] + [go_back(run, name) for name in returning]
        if leader not in moving + returning and rng.random() < 0.5:
            jobs.append(hurt(run, [leader], "kill", 1))
        if rng.random() < 0.5:
            fault, replicas = rng.choice(["kill", "pause", "isolate"]), rng.sample(run.replicas, rng.choice([1, 3]))
            jobs.append(hurt(run, replicas, fault, rng.choice([1, 6]), delay=rng.choice([0, 0.5, 2])))
        await asyncio.gather(*jobs)
        if rng.random() < 0.4:
            await hurt(run, moving, "flap", 0)
        if not await run.resumed("moved") or not await run.ready(*run.nodes):
            return
        await sleep(5 if returning else rng.choice([0, 2]))


async def stop_all(run: Run, how: str) -> None:
    leader, _ = run.duty(await run.at(-run.rng.randrange(2000)))
    if how == "takeover":
        run.kill(leader)
        await sleep(run.rng.uniform(0.05, 0.2))
    if how == "interrupt":
        await asyncio.gather(*(run.term(name, signal.SIGINT) for name in run.nodes))
    run.kill(*run.nodes)
    run.log("stopped at", run.lengths)


@scenario(Settings(gateways=12, rate=200, burst=300, asks=20, uneven=False, genesis=SHORT_SCHEDULE))
async def adopt(run: Run) -> None:
    """The programs of `founder` make a chain. These take it over, and adopt version 5 amid rounds of faults.

    The old ones see a takeover and a few epochs. They end with an unsettled tail, by `stop`: `kill`, `interrupt`, or
    `takeover` for a kill just after their leader's. `terms` are further words of each vote."""

    async def vote(name: str, delay: float) -> None:
        await sleep(delay)
        while (await run.command(name, "rules", "adopt", "--version", 5, *run.options.get("terms", [])))[0]:
            await sleep(2)

    def has_adopted() -> bool:
        return run.chain.version(run.chain.nearest(run.current_slot() - 10)) == 5

    if has_adopted():
        raise ValueError("`founder` must be the folder of an earlier release's programs")
    await hurt(run, [run.duty(await run.at(-1000))[0]], "kill", 1)
    await sleep(run.options.get("age", 20))
    await stop_all(run, run.options.get("stop", "kill"))
    if not 0 < run.lengths["settled"] < run.lengths["saved"]:
        run.fail("the old chain lacks a settled part or a tail", run.lengths)
    run.program, run.record.upgraded, deadline = run.programs / "tidewater", now(), begin(run, 400)
    run.start(*run.nodes)
    run.spawn(run.keep_asking())
    await run.resumed("upgraded")
    await run.ready(*run.nodes)
    for name in run.gateways:
        run.spawn(vote(name, run.rng.uniform(0, 10)))
    await rounds(run, lambda: now() < deadline and not has_adopted(), list(run.nodes))
    if not has_adopted():
        run.fail("version 5 was not adopted")
    # The run ends with a read of the whole log through these.
    await hurt(run, [run.replicas[0], run.gateways[0], run.followers[0]], "wipe", 0)
    await run.ready(*run.nodes)
