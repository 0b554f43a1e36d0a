"""The way of a running chain from release 0.5.0 to these programs and their rules."""

import asyncio
import json
import subprocess
from asyncio import sleep
from pathlib import Path
from time import time as now

from .cluster import Settings
from .faults import SHORT_SCHEDULE, hurt, round_of_faults, scenario
from .formats import unhex
from .record import Transaction
from .run import Run

RULES = 7


async def use_old_client(run: Run) -> None:
    """It sends a transaction, verifies the promise, and reads the entry and a balance."""

    async def client(*words: str, given: bytes = b"") -> bytes:
        program, genesis = Path(run.settings.founder) / "tidewater", f"--genesis={run.out / 'genesis.json'}"
        pipe = subprocess.PIPE
        process = await asyncio.create_subprocess_exec(program, *words, genesis, stdin=pipe, stdout=pipe, stderr=pipe)
        said, error = await process.communicate(given)
        if process.returncode:
            run.fail("the old client", words, error[-300:])
        return said

    node, key = f"--node={run.nodes[run.rng.choice(run.gateways)].api}", f"--key={run.out / 'user.key'}"
    if said := await client("send", node, key, "--json", "--wait=final", "old"):
        promise = json.loads(said)
        expiry = int.from_bytes(unhex(promise["transaction"])[49:57], "little")
        run.record.transactions[unhex(promise["id"])] = Transaction(expiry, "plain", 0)
        await client("verify", "-", given=said)
        if promise["id"].encode() not in await client("log", node, "--level=final", f"--from={promise['index']}"):
            run.fail("the old client does not read its entry", promise["index"])
        await client("balance", node, key)


async def need_both_releases(run: Run) -> None:
    """Stops one replica of three, so that a block needs the signatures of an old one and a new one."""
    old = [name for name in run.replicas if not run.nodes[name].program]
    new = [name for name in run.replicas if name not in old]
    if not old or not new:
        return

    def height() -> int:
        return max(int(block["height"]) for _, block in run.record.blocks)

    await run.term(spare := max(old, new, key=len)[0])
    wanted, deadline = height() + 3, now() + 40
    while height() < wanted and now() < deadline:
        await sleep(0.2)
    if height() < wanted:
        run.fail("an old and a new replica make no blocks together", old, new)
    run.start(spare)
    await run.ready(spare)


async def name_providers(run: Run) -> None:
    """The first four gateways name one provider. Two of them are down while the rest name theirs."""

    async def name_one(name: str) -> None:
        provider = f"p{run.gateways.index(name) // 4}"
        if (refusal := await run.command(name, "gateway", "name-provider", "--provider", provider))[0]:
            run.fail(name, "cannot name its provider", refusal)

    def have_run() -> bool:
        members = run.chain.epoch(run.chain.nearest(run.current_slot() - 2))["members"]
        return all("@" in member["zone"] for member in members)

    await asyncio.gather(*map(name_one, run.gateways[:4]))
    absence = run.spawn(hurt(run, run.gateways[2:4], "kill", 30))
    await asyncio.gather(*map(name_one, run.gateways[4:]))
    deadline = now() + 200
    while not have_run() and now() < deadline:
        await run.resumed("naming", via=run.gateways[4:])
        await sleep(2)
    if not have_run():
        run.fail("the providers have not reached the schedule")
    await absence


GENESIS = SHORT_SCHEDULE | {"block_ms": 2000, "epoch_slots": 4, "lookahead_slots": 16}


@scenario(Settings(gateways=14, rate=200, burst=300, asks=20, uneven=False, genesis=GENESIS))
async def upgrade(run: Run) -> None:
    """Each node of `founder`'s chain is upgraded in turn, amid faults. Then it adopts version 7 and names providers."""
    if run.chain.version(0) >= RULES:
        raise ValueError("`founder` must be the folder with the programs of 0.5.0")
    run.spawn(run.keep_asking())
    program = run.programs / "tidewater"
    for number, name in enumerate(run.rng.sample(list(run.nodes), len(run.nodes))):
        run.nodes[name].program = program
        await hurt(run, [name], "term", 0)
        await run.ready(name)
        if name in run.replicas:
            await need_both_releases(run)
        if number % 3 == 2:
            await round_of_faults(run)
        if not await run.resumed("upgraded") or not await run.ready(*run.nodes):
            return
        await use_old_client(run)
    run.program, deadline = program, now() + 200
    await asyncio.gather(*(run.command(name, "rules", "adopt", "--version", RULES) for name in run.gateways))
    while run.chain.version(run.chain.end_slot() - 1) < RULES and now() < deadline:
        await sleep(0.5)
    # The new rules are published now, but have not begun.
    await use_old_client(run)
    await name_providers(run)
    await run.ready(*run.nodes)
    await run.at(-1200)
    absence = run.spawn(hurt(run, run.gateways[4:8], "kill", 12))
    await sleep(0.1)
    await run.resumed("a provider is lost", via=run.gateways[8:])
    await absence
    await run.ready(*run.nodes)
