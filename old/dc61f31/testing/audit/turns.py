"""Finds the turns in which a sound leader had time to order whatever was waiting."""

from collections import defaultdict
from typing import NamedTuple

from . import formats as f
from . import record as r
from .history import History

SHORTEST_TURN_S = 0.75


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


def _earliest_starts(h: History) -> dict[int, float]:
    """For each slot of the log, a time at which it had not begun, however late answers came.

    It began after every earlier entry was sent, and after its leader last named an earlier slot.
    """
    newest: dict[int, float] = defaultdict(float)
    for id, (_, slot) in h.places.items():
        first_sent = min((sent.time for sent in h.submissions.get(id, ())), default=0)
        newest[slot] = max(newest[slot], first_sent)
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
