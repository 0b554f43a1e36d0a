"""Scenarios in which the chain has done without some nodes, folders or keys, which may then come back."""

import asyncio
import json
import re
import shutil
from asyncio import sleep
from time import time as now

from .cluster import Settings
from .faults import SHORT_SCHEDULE, begin, hurt, rounds, scenario
from .operators import copy
from .run import Run

QUICK_OWNERS = {"block_ms": 2000, "epoch_slots": 4, "lookahead_slots": 14, "claim_blocks": 1}


@scenario(Settings(gateways=22, followers=1, rate=150, asks=20, uneven=False, genesis=SHORT_SCHEDULE))
async def benched(run: Run) -> None:
    """Three witnesses are away as their slot is armed. Then its leader and four more go, and the three may join them.

    The rest have three witnesses, and must go on while the seven are apart. Nothing that those sign may be lost."""
    rng, deadline = run.rng, begin(run, 120)
    while now() < deadline:
        leader, witnesses = run.duty(slot := run.current_slot() + 4)
        before = [run.duty(slot - back)[0] for back in range(1, 5)]
        away = rng.sample([name for name in witnesses if name not in before], 3)
        holders = rng.sample([name for name in witnesses if name not in away], 4)
        side = [leader, *holders, *away]
        spell = run.disconnect(rng.choice(["isolate", "mute"]), away)
        while run.slot < slot and now() < spell.start + 45:
            await sleep(0.01)
        await sleep(rng.choice([0, 0.3, 0.8]))
        is_in_time = run.slot == slot and now() > spell.start + 5
        cut = run.disconnect("isolate", side)
        run.heal(spell)
        run.kill(*rng.choice([[], [], [leader, *holders], side]))
        # The chain may have to wait if the slot was armed too early for a bench, or is over.
        rest = [name for name in run.gateways if name not in side]
        await run.resumed(f"apart in slot {slot}", 10, may_be_slow=not is_in_time, via=rest)
        await sleep(2)
        run.heal(cut)
        run.start(*side)
        if not await run.resumed("together") or not await run.ready(*run.nodes):
            return
        # Slots were skipped, and restarted gateways sit the running one out.
        while run.slot > run.chain.slot_at(now()) and now() < deadline:
            await sleep(0.5)


def starts(run: Run, name: str) -> list[bool]:
    """For each time that a gateway has begun to vote, whether it believed its folder."""
    log = (run.nodes[name].folder / "node.log").read_text()
    return [blank == "false" for blank in re.findall(r"voting again.*blank=(\w+)", log)]


@scenario(Settings(gateways=12, rate=150, burst=400, asks=30, genesis=SHORT_SCHEDULE, wrapped={}))
async def left_behind(run: Run) -> None:
    """With the ledger down, gateways vote for a moment on empty folders or copies. All restart, those on the old."""
    rng, deadline = run.rng, begin(run, 120)
    while now() < deadline:
        await run.at(-rng.randrange(2000))
        names = rng.sample(run.gateways, rng.choice([1, 2]))
        nodes = [run.nodes[name] for name in names]
        run.kill(*run.replicas, *names)
        for node in nodes:
            node.data.rename(old := node.data.with_name("data.old"))
            if rng.random() < 0.5:
                copy(old, node.data)
        counts = {name: len(starts(run, name)) for name in names}
        run.start(*names)
        until = now() + rng.choice([rng.uniform(0.1, 0.6), 10, 10])
        while now() < until and any(len(starts(run, name)) == counts[name] for name in names):
            await sleep(0.02)
        await sleep(rng.choice([0, 0, 0.3, 3]))
        run.kill(*run.gateways)
        voted = {name: len(starts(run, name)) for name in names if len(starts(run, name)) > counts[name]}
        run.log("voted elsewhere:", *voted)
        run.wipe(*names)
        for node in nodes:
            node.data.with_name("data.old").rename(node.data)
            for note in node.folder.glob("node.key.runs*"):
                note.unlink()
        run.start(*run.gateways)
        await run.resumed("on old folders")
        run.start(*run.replicas)
        if not await run.ready(*run.nodes):
            return
        for name in (name for name, count in voted.items() if any(starts(run, name)[count:])):
            run.fail(name, "believed a folder that it had left behind")
        await sleep(5)


@scenario(Settings(rate=150, asks=30, uneven=False, messages=True, genesis=SHORT_SCHEDULE | {"block_ms": 2000}))
async def bare_majority(run: Run) -> None:
    """A minority of replicas is away, and one more is stopped in order. It returns on any disk, or the minority does."""
    rng, deadline = run.rng, begin(run, 120)

    async def settles(label: str) -> None:
        saved, until = run.lengths["saved"], now() + 20
        while run.lengths["settled"] <= saved and now() < until:
            await sleep(0.1)
        if run.lengths["settled"] <= saved:
            run.fail("nothing settled in 20 s", label)

    while now() < deadline:
        name, *away = rng.sample(run.replicas, len(run.replicas) // 2 + 1)
        data = run.nodes[name].data
        run.kill(name)
        copy(data, old := data.with_name("data.old"))
        run.start(name)
        await run.ready(*run.replicas)
        spell = run.disconnect("isolate", away)
        await settles("with a bare majority")
        await run.term(name)
        disk, stands_in = rng.choice(["own", "empty", "old"]), rng.random() < 0.4
        run.log("ROUND", disk, "disk;", "the minority returns" if stands_in else "it restarts")
        if disk != "own":
            shutil.rmtree(data)
        if disk == "old":
            old.rename(data)
        if stands_in:
            run.heal(spell)
            await settles("with those that were away")
        run.start(name)
        if not stands_in:
            await settles(f"after a restart on its {disk} disk")
            run.heal(spell)
        if not await run.ready(*run.nodes):
            return
        await sleep(2)


@scenario(Settings(gateways=12, uneven=False, messages=True))
async def rolling(run: Run) -> None:
    """Each node in turn gets SIGTERM and is started again, as soon as the last is ready."""
    deadline = begin(run, 60)
    while now() < deadline:
        for name in run.rng.sample(list(run.nodes), len(run.nodes)):
            await hurt(run, [name], "term", 0)
            if not await run.ready(name) or not await run.resumed("restarted") or now() > deadline:
                return


@scenario(Settings(gateways=14, rate=100, burst=300, asks=20, genesis=QUICK_OWNERS))
async def new_keys(run: Run) -> None:
    """Two gateways' machines are lost, and their owner replaces their keys. The new ones enter amid rounds of faults."""
    genesis, key, order = f"--genesis={run.out / 'genesis.json'}", run.out / "owner.key", run.out / "order.json"
    owner, names, keys = run.set_up("owner", "new", key).strip(), run.gateways[:2], set[str]()

    def replace(name: str) -> None:
        node = run.nodes[name]
        for file in node.folder.glob("node.key*"):
            file.unlink()
        keys.add(new := run.set_up("key", "new", node.folder / "node.key").strip())
        run.set_up("init", "--config", node.config)
        words = ["replace-key", "--key", new, "--address", f"{node.host}:7400", "--api", node.api]
        run.set_up("owner", "draft", genesis, "--gateway", name, "--out", order, *words)
        run.set_up("owner", "sign", genesis, "--key", key, order)
        run.set_up("owner", "submit", genesis, order)
        order.unlink()

    def have_run() -> bool:
        return keys <= {m["key"] for m in run.chain.epoch(run.chain.nearest(run.current_slot() - 8))["members"]}

    for name in names:
        await run.command(name, "gateway", "name-owner", "--owner", owner)
    terms = run.chain.genesis
    await sleep(2 * terms["lookahead_slots"] + (10 * terms["claim_blocks"] + 3) * terms["block_ms"] / 1000)
    for name in names:
        run.wipe(name)
        await asyncio.to_thread(replace, name)
        run.start(name)
    deadline = begin(run, 200)
    await rounds(run, lambda: now() < deadline and not have_run(), [name for name in run.nodes if name not in names])
    await run.ready(*names)
    sets = [[member["name"] for member in epoch["members"]] for epoch in run.chain.epochs]
    if not have_run() or any(len(set(members)) < len(members) for members in sets):
        run.fail("the new keys are in no set, or in one with the old", json.dumps(sets[-1]))
