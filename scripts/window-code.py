#!/usr/bin/env python3
"""Compares an ideal sliding-window code with four copies, on a link that sends every 2 ms and loses 20%."""

import random
from collections.abc import Callable

TICKS = 100_000
TICK_MS = 2
NEVER = 999
# The chance that a loss follows a loss. The chain steps with each datagram, or with each send.
KINDS = {"single": (0.2, True), "sends": (0.2, False), "bursts": (0.75, True), "spells": (0.63, False)}


def link(kind: str) -> Callable[[int], list[bool]]:
    stay, by_datagram = KINDS[kind]
    enter, rng, losing = 0.2 * (1 - stay) / 0.8, random.Random(1), False

    def send(count: int) -> list[bool]:
        nonlocal losing
        arrived = []
        for at in range(count):
            if at == 0 or by_datagram:
                losing = rng.random() < (stay if losing else enter)
            arrived.append(not losing)
        return arrived

    return send


def p99_ms(delays: list[int]) -> int:
    return TICK_MS * sorted(delays)[int(len(delays) * 0.99)]


def window(kind: str, sources: int, repairs: int) -> int:
    send, owed = link(kind), 0
    waiting: list[int] = []
    delays: list[int] = []
    for tick in range(TICKS):
        arrived = send(sources + repairs)
        lost = sources - sum(arrived[:sources])
        (waiting if lost else delays).append(tick if lost else 0)
        owed = max(0, owed + lost - sum(arrived[sources:]))
        if not owed:
            delays += [tick - since for since in waiting]
            waiting = []
    return p99_ms(delays)


def copies(kind: str, sources: int) -> int:
    send = link(kind)
    sends = [send(4 * sources) for _ in range(TICKS + 9)]

    def delay(tick: int) -> int:
        shards = 0
        for copy, gap in enumerate((0, 1, 4, 8) if kind == "spells" else (0, 1, 2, 3)):
            shards += sum(sends[tick + gap][copy * sources : (copy + 1) * sources])
            if shards >= sources:
                return gap
        return NEVER

    return p99_ms([delay(tick) for tick in range(TICKS)])


for shards in (1, 3):
    for name in KINDS:
        print(shards, name, window(name, shards, shards), window(name, shards, 2 * shards), copies(name, shards))
