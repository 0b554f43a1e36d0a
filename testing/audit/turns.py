"""Finds the turns in which a sound leader had time to order whatever was waiting."""

from collections import defaultdict
from math import inf
from typing import NamedTuple

from . import formats as f
from . import record as r
from .history import EARLY_SLOTS, History

SHORTEST_TURN_S = 0.75
CHEATING = ("censor", "freeload", "flood-appeals")


class Turn(NamedTuple):
    """A slot began to extend the log between the two times."""

    slot: int
    not_before: float
    first_saved: float


def whole_turns(h: History) -> list[Turn]:
    """In the log's order. Repeats are answered long after a turn, so only growth measures it."""
    grew: dict[int, list[float]] = defaultdict(list)
    for time, length in h.growth:
        if header := h.holder(length - 1):
            grew[header.slot].append(time)
    starts = _earliest_starts(h)
    return [
        Turn(slot, starts[slot], times[0])
        for slot, times in sorted(grew.items())
        if times[-1] - times[0] > SHORTEST_TURN_S
        and h.leader(slot) not in h.liars
        and not h.disturbed(h.leader(slot), times[0], times[0] + f.SLOT_MS / 1000)
    ]


def censored_turns(h: History) -> dict[int, tuple[r.Sent, float]]:
    """For each slot, the first transaction that it left out for good, and how long it then went on.

    That runs from the answer to a later one of the same connection until the slot's newest entry
    was first sent, so late answers only shorten it. It counts only while a later slot may start,
    and while gateways at most censor or cheat on fees.
    """
    newest, found = _newest_entries(h), dict[int, tuple[r.Sent, float]]()
    saved = {(p.lane, p.number): p.time for p in h.record[r.Promised] if p.level == f.SAVED}
    lanes: dict[str, list[r.Sent]] = defaultdict(list)
    for sent in h.record[r.Sent]:
        if sent.id in h.places and len(h.submissions[sent.id]) == 1:
            lanes[sent.lane].append(sent)
    others = [fault for fault in h.faults if fault.action not in CHEATING]
    for lane, submissions in lanes.items():
        latest = submissions[0]
        for sent in submissions:
            slot, time = h.places[sent.id][1], saved.get((lane, sent.number), inf)
            if slot >= h.places[latest.id][1]:
                latest = sent
                continue
            is_calm = not any(x.start <= newest[slot] and time <= (x.end or inf) for x in others)
            can_end = time < inf and slot + 2 < h.chain.clock_slot(time) + EARLY_SLOTS
            if is_calm and can_end and sent.node != h.leader(slot):
                this = latest, max(0, newest[slot] - time)
                found[slot] = max(this, found.get(slot, this), key=lambda pair: pair[1])
    return found


def _newest_entries(h: History) -> dict[int, float]:
    """When the newest entry of each slot was first sent."""
    newest: dict[int, float] = defaultdict(float)
    for id, (_, slot) in h.places.items():
        first_sent = min((sent.time for sent in h.submissions.get(id, ())), default=0)
        newest[slot] = max(newest[slot], first_sent)
    return newest


def _earliest_starts(h: History) -> dict[int, float]:
    """For each slot of the log, a time at which it had not begun, however late answers came.

    It began after every earlier entry was sent, and after its leader last named an earlier slot.
    """
    newest = _newest_entries(h)
    polls: dict[str, list[r.Polled]] = defaultdict(list)
    for polled in h.record[r.Polled]:
        polls[polled.node].append(polled)

    starts, time = {}, 0.0
    for slot in sorted(newest):
        for polled in polls[h.leader(slot)]:
            # A leader that loses its disk afterwards names earlier slots again.
            if polled.slot >= slot or h.running_slot(polled.asked) > slot:
                break
            time = max(time, polled.asked)
        starts[slot] = time
        time = max(time, newest[slot])
    return starts
