"""Scenarios of crashes, pauses, cuts and lost disks. Each gets a running cluster under load."""

import asyncio
import subprocess
from asyncio import sleep
from collections.abc import Callable
from time import time as now

from .cluster import Names, Settings
from .run import Run, Scenario

SCENARIOS: dict[str, tuple[Scenario, Settings]] = {}
SHORT_SCHEDULE = {"block_ms": 4000, "epoch_slots": 8, "lookahead_slots": 40}
SMALL_STORE = "[storage]\nsegment_bytes = 1048576\nretain_bytes = 1048576\n[settlement]\nmax_catch_up_slots = 40"
CUTS = ["isolate", "mute", "deaf", "nopeers", "noledger", "partial", "partial", "lossy"]


def scenario(settings: Settings) -> Callable[[Scenario], Scenario]:
    return lambda play: SCENARIOS.setdefault(play.__name__, (play, settings))[0]


async def hurt(run: Run, names: Names, fault: str, seconds: float, delay: float = 0) -> None:
    rng = run.rng
    await sleep(delay)
    if fault in ("kill", "wipe", "term"):
        if fault == "term":
            await asyncio.gather(*map(run.term, names))
        else:
            (run.kill if fault == "kill" else run.wipe)(*names)
        await sleep(seconds)
        run.start(*names)
    elif fault == "flap":
        for _ in range(rng.randint(2, 5)):
            await hurt(run, names, "kill", rng.uniform(0, 0.1))
            await sleep(rng.uniform(0.02, 0.8))
    elif fault == "pause":
        await run.pause(names, seconds)
    elif fault == "stutter":
        deadline = now() + min(seconds, 15)
        while now() < deadline:
            await run.pause(names, rng.uniform(0.05, 0.5))
            await sleep(rng.uniform(0.02, 0.4))
    elif fault in ("full-disk", "slow-disk", "clock-jump"):
        if run.settings.wrapped is None:
            raise ValueError(f"{fault} needs `wrapped`")
        spell = run.spell(fault, names)
        run.switch(names, fault)
        await sleep(seconds)
        if rng.random() < 0.4:
            await hurt(run, names, "kill", 0)
        run.switch(names)
        spell.end = now()
    elif fault == "application":
        spell = run.spell(fault, names)
        await sleep(seconds)
        spell.end = now()
    else:
        spell = run.disconnect(fault, names)
        await sleep(seconds)
        run.heal(spell)
    if run.options.get("grill") and names[0] not in run.replicas:
        run.spawn(run.grill(rng.choice(names)))


def begin(run: Run, seconds: float) -> float:
    """Acts on the options `loss` and `seconds`, and gives the time at which to end."""
    if percent := run.options.get("loss"):
        run.lose(percent)
    return now() + float(run.options.get("seconds", seconds))


@scenario(Settings())
async def calm(run: Run) -> None:
    """No fault at all."""
    await sleep(run.options.get("seconds", 20))


async def round_of_faults(run: Run) -> int:
    """Up to five overlapping faults around a handoff. Gives how many gateways lost their disks."""
    rng, slot = run.rng, await run.at(run.rng.choice([-1200, -600, -300, -100, -30, -5, 0, 10, 40]))
    (leader, witnesses), (successor, next_witnesses) = run.duty(slot), run.duty(slot + 1)
    used, jobs, disks, replica_disks = set[str](), [], 0, 0
    for _ in range(rng.randint(1, 5)):
        targets = [[leader], [leader], [successor], [run.duty(slot + 2)[0]]]
        targets += [rng.sample(witnesses, count) for count in (1, 2, rng.randint(3, 6))]
        targets += [rng.sample(next_witnesses, rng.randint(1, 4))]
        targets += [[leader, *rng.sample(witnesses, len(witnesses) * 2 // 3 + 1)]]
        targets += [rng.sample(run.replicas, 1), rng.sample(run.replicas, 2)]
        targets += [run.followers[:1], run.followers, run.gateways]
        names = [name for name in rng.choice(targets) if name not in used]
        fault = rng.choice(["kill", "kill", "wipe", "wipe", "flap", "pause", "pause", "term", "stutter", *CUTS])
        if names and fault == "wipe" and names[0] in run.replicas:
            names, replica_disks = names[: 1 - replica_disks], 1
        elif names and fault == "wipe" and names[0] in run.gateways:
            names = names[: 2 - disks]
            disks += len(names)
        if names:
            used.update(names)
            delay = rng.choice([0, 0, rng.uniform(0, 0.05), rng.uniform(0.05, 0.25), rng.uniform(0.2, 2.5)])
            seconds = rng.choice(run.options.get("lengths", [0, 0.1, 0.4, 1, 3, 5, 9])) + 0.02
            jobs.append(hurt(run, names, fault, seconds, delay))
    await asyncio.gather(*jobs)
    return disks


async def rounds(run: Run, goes_on: Callable[[], bool], steady: Names) -> None:
    while goes_on():
        disks = await round_of_faults(run)
        if not await run.resumed("a round") or not await run.ready(*steady):
            return
        await sleep(5 if disks else run.rng.choice([0, 0, 2]))


@scenario(Settings())
async def fuzz(run: Run) -> None:
    """Rounds of overlapping faults, with at most two disks lost at a time. `churn` gateways leave and rejoin."""
    deadline, restless = begin(run, 120), run.gateways[: run.options.get("churn", 0)]

    async def churn() -> None:
        gone = set[str]()
        while restless and now() < deadline:
            gone ^= {name := run.rng.choice(restless)}
            await run.command(name, "gateway", "leave" if name in gone else "rejoin")
            await sleep(run.rng.uniform(2, 10))

    run.spawn(churn())
    await rounds(run, lambda: now() < deadline, [name for name in run.nodes if name not in restless])


@scenario(Settings(gateways=12, rate=500, asks=30, uneven=False, wrapped={}))
async def power(run: Run) -> None:
    """Power cuts of all who hold the newest answers, some with slow syncs before, and some again as they start."""
    rng, deadline = run.rng, begin(run, 120)
    while now() < deadline:
        leader, witnesses = run.duty(await run.at(rng.choice([-1900, -1500, -1000, -730, -705, -690])))
        holders, others = [leader, *witnesses], [name for name in run.gateways if name not in witnesses]
        names = rng.choice([list(run.nodes)] * 2 + [run.gateways + run.followers] * 2 + [holders, witnesses, others])
        slow = rng.choice([[], [], names, rng.sample(names, len(names) // 2)])
        spell = run.spell("slow disk", slow)
        run.switch(slow, "slow-disk")
        await sleep(0.7)
        run.kill(*names)
        spell.end = now()
        # Those that return first must make do without the leader and a witness.
        late = rng.choice([[], [leader], [leader, rng.choice(witnesses)]])
        first = [name for name in names if name not in late]
        run.start(*first)
        if first and rng.random() < 0.3:
            await hurt(run, first, "flap", 0, rng.uniform(0.05, 1))
        await sleep(2.5 if late else 0)
        run.start(*names)
        if not await run.resumed("power back") or not await run.ready(*run.nodes):
            return


@scenario(Settings())
async def minority(run: Run) -> None:
    """At every moment `bad` gateways, a replica and a follower are under some fault. The rest must go on saving."""
    rng, deadline, busy = run.rng, begin(run, 180), set[str]()
    faults = run.options.get("faults", ["kill", "wipe", "flap", "pause", "term", "stutter", *CUTS])

    async def lane(pool: Names) -> None:
        while now() < deadline:
            name = run.duty()[0] if pool is run.gateways and rng.random() < 0.5 else rng.choice(pool)
            if name in busy:
                await sleep(0.1)
                continue
            busy.add(name)
            fault, seconds = rng.choice(faults), rng.choice(run.options.get("lengths", [1, 3, 8, 20, 45, 100]))
            await hurt(run, [name], fault, min(seconds, max(1, deadline - now())))
            await run.ready(name)
            await sleep(3)
            busy.discard(name)

    async def check() -> None:
        while now() < deadline:
            await run.resumed("under faults", via=[name for name in run.gateways if name not in busy])
            await sleep(2)

    for name in run.followers + run.gateways[:4]:
        run.spawn(run.subscribe("saved", [name], 1000))
    pools = [run.replicas] + [run.followers] * len(run.followers[1:]) + [run.gateways] * run.options.get("bad", 2)
    await asyncio.gather(check(), *map(lane, pools))


@scenario(Settings(options={"faults": ["kill", "deaf"]}))
async def forever(run: Run) -> None:
    """`faults` that never end, on one gateway each. The rest must go on saving and settling."""
    await sleep(4)
    deadline, faults = begin(run, 100), run.options["faults"]
    for name, fault in zip(run.gateways, faults, strict=False):
        if fault == "kill":
            run.kill(name)
        else:
            run.disconnect(fault, [name])
        await sleep(run.options.get("gap", 6))
    while now() < deadline:
        await run.resumed("under faults", via=run.gateways[len(faults) :])
        await sleep(2)


@scenario(Settings(rate=100, burst=300, asks=30, options={"faults": ["pause", "isolate"]}))
async def longs(run: Run) -> None:
    """Each of `faults` in turn on `count` nodes of a `role`, for so long that expiries and sessions run out."""
    options = run.options
    pool = {"gateways": run.gateways, "ledger": run.replicas, "all": list(run.nodes)}[options.get("role", "gateways")]
    for fault in options["faults"]:
        await run.at(-run.rng.randrange(2000))
        await hurt(run, run.rng.sample(pool, min(len(pool), options.get("count", 3))), fault, options.get("length", 35))
        await run.resumed(f"after {fault}", 45)
        await run.ready(*run.nodes)
        await sleep(4)


@scenario(Settings(gateways=16, rate=150, burst=300, asks=30, uneven=False))
async def no_quorum(run: Run) -> None:
    """The leader and `keep` witnesses go on with no quorum, so one slot runs for minutes with no checkpoint."""
    leader, witnesses = run.duty(await run.at(-1300))
    others = [name for name in run.gateways if name not in [leader, *witnesses[: run.options.get("keep", 8)]]]
    await hurt(run, others, run.options.get("fault", "kill"), run.options.get("length", 120))
    await run.resumed("quorum back", 60)
    await run.ready(*run.nodes)
    await sleep(15)


@scenario(Settings(gateways=12, rate=300, big=0.03, burst=600, asks=30))
async def thin(run: Run) -> None:
    """Every gateway's line is policed to `kbytes` a second, under more load than fits, while leaders fail."""
    deadline, limit = begin(run, 90), f"limit rate over {run.options.get('kbytes', 2000)} kbytes/second"
    spell = run.cut("thin", [], [([name], run.gateways + run.followers) for name in run.gateways], limit)
    while now() < deadline:
        leader, _ = run.duty(await run.at(-run.rng.randrange(2000)))
        fault = run.rng.choice(["kill", "pause", "isolate", "mute", "term"])
        await hurt(run, [leader], fault, run.rng.choice([0.3, 1, 3]))
        await run.resumed("thin lines", may_be_slow=True)
        await sleep(4)
    run.heal(spell)
    await run.resumed("lines whole")
    await run.ready(*run.nodes)


@scenario(Settings(gateways=16, rate=100, burst=300, asks=20))
async def known(run: Run) -> None:
    """Two known waits, so it fails: five witnesses die, and a replica restarts while another is dead."""
    _, witnesses = run.duty(await run.at(-1200))
    run.kill(*witnesses[:5])
    await run.resumed("five of ten witnesses dead, 11 of 16 up", 20)
    run.start(*witnesses)
    await run.resumed("witnesses back")
    await run.ready(*run.nodes)
    run.kill(run.replicas[0])
    await hurt(run, run.replicas[1:2], "kill", 0, delay=14)
    await sleep(13)
    before = run.lengths["settled"]
    await sleep(30)
    if run.lengths["settled"] == before < run.lengths["saved"]:
        run.fail("nothing settled in 30 s with two of three replicas up")
    run.start(run.replicas[0])
    await run.ready(*run.nodes)


@scenario(Settings(big=0, uneven=False, asks=10))
async def lossy_ledger(run: Run) -> None:
    """`loss` percent of all packets are lost, at 1,500 bytes each. The log shows whether settlement keeps up."""
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500 gso_max_segs 1", shell=True, check=True)
    spell = run.lose(run.options.get("loss", 20), hurt=run.replicas)
    for _ in range(run.options.get("seconds", 120) // 10):
        await sleep(10)
        run.log("lengths", run.lengths)
        await run.resumed("under loss")
    run.heal(spell)


@scenario(Settings(gateways=14, rate=60, burst=200, asks=15, genesis=SHORT_SCHEDULE, config=SMALL_STORE))
async def absent(run: Run) -> None:
    """Four gateways stay away until a smaller set runs. They return, one on an empty disk, amid rounds of faults."""

    def size() -> int:
        return len(run.chain.epoch(run.chain.nearest(run.current_slot()))["members"])

    away, deadline = run.gateways[:4], now() + 800
    run.kill(*away[:2])
    run.wipe(away[2])
    spell = run.disconnect("isolate", away[3:])
    while size() == len(run.gateways) and now() < deadline:
        await sleep(10)
        await run.resumed("four away", via=run.gateways[4:])
    await sleep(20)
    run.log("set of", size())
    run.start(*away)
    run.heal(spell)
    await run.ready(*run.nodes, limit=150)
    await fuzz(run)
    run.log("set of", size())


@scenario(Settings(gateways=12, rate=200, burst=600, asks=20, genesis=SHORT_SCHEDULE, config=SMALL_STORE))
async def outage(run: Run) -> None:
    """The ledger is down until past the schedule's end, while gateways and followers fail and return."""
    rng, gateways = run.rng, run.gateways
    for _ in range(run.options.get("times", 2)):
        await sleep(70)
        run.kill(*run.replicas)
        deadline = now() + run.options.get("length", 130)
        while now() < deadline:
            one = [rng.choice(gateways), *run.followers[:1]]
            names = rng.choice([gateways + run.followers, rng.sample(gateways, 4), one])
            await hurt(run, names, rng.choice(["kill", "term", "flap", "pause", "isolate"]), rng.choice([0.2, 2, 8]))
            await sleep(rng.uniform(2, 10))
        run.start(*run.replicas)
        await run.resumed("ledger back", 60)
        await run.ready(*run.nodes)
