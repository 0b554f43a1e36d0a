"""Which parent an opening leads to, under version 8 of the rules. No signature is checked."""

from collections.abc import Iterable
from itertools import pairwise

from . import formats as f
from .borsh import Json, variant
from .chain import Chain, quorum
from .formats import Header

MAX_OPENING_BYTES = 2 << 20


class LeadsNowhereError(Exception):
    """The opening gives no parent at all."""


def _need(condition: object) -> None:
    if not condition:
        raise LeadsNowhereError


def are_a_quorum(chain: Chain, slot: int, signed: Iterable[Json]) -> bool:
    members = chain.duty(slot).members
    return len({each["signer"] for each in signed} & set(members)) >= quorum(len(members))


def left_out(seal: Json, slot: int) -> int:
    """A bit for each witness of the slot that the seal's signer says it did not admit."""
    benched = next((bits for of, bits in seal.get("benched", []) if of == slot), 0)
    return int(benched) if slot in seal["armed"] else -1


def _ascend(signed: list[Json]) -> bool:
    return all(one["signer"] < other["signer"] for one, other in pairwise(signed))


def parent(chain: Chain, slot: int, opening: Json) -> str | None:
    """The parent's hash, if the opening leads to any."""
    try:
        return _parent(chain, slot, opening).hash
    except LeadsNowhereError:
        return None


def _parent(chain: Chain, slot: int, opening: Json) -> Header:
    votes, duty, (kind, basis) = opening["votes"], chain.duty(slot), variant(opening["basis"])
    _need(len(f.OPENING.encode(opening)) <= MAX_OPENING_BYTES)
    _need(_ascend(votes) and all(vote["slot"] == slot for vote in votes))
    admitted = sum(
        are_a_quorum(
            chain, slot, (vote for vote in votes if not vote.get("benched", 0) >> place & 1)
        )
        for place in range(duty.rule.witnesses)
    )
    _need(admitted >= duty.rule.receipts)
    if kind == "closing":
        closing = Header.of(basis)
        named = [vote for vote in votes if vote["previous"] <= closing.slot]
        _need(closing.closing and closing.slot < slot)
        _need(all(are_a_quorum(chain, each, named) for each in range(closing.slot + 1, slot + 1)))
        return closing
    seals = [signed["seal"] for signed in basis["seals"]]
    floors = [Header.of(it["floor"]["header"]["header"]) for it in (basis, *seals)]
    _need(are_a_quorum(chain, slot, (vote for vote in votes if vote["previous"] <= slot)))
    _need(floors[0].slot < slot and _ascend(seals) and all(seal["slot"] == slot for seal in seals))
    floor = max(floors, key=lambda header: header[:2])
    for looked_at in reversed(range(floor.slot + floor.closing, slot)):
        tip = _longest(chain, looked_at, slot, floor if looked_at == floor.slot else None, seals)
        if tip:
            return tip
    return floor


def _chains(reports: list[Json], slot: int) -> list[list[Header]]:
    """Those of the slot, each with its tip last."""
    chains = ([*report["ancestors"], report["tip"]["header"]] for report in reports)
    return [list(map(Header.of, headers)) for headers in chains if headers[-1]["slot"] == slot]


def _at(headers: list[Header], sequence: int) -> Header | None:
    back = headers[-1].sequence - sequence
    return headers[-1 - back] if 0 <= back < len(headers) else None


def _longest(
    chain: Chain, slot: int, opened: int, floor: Header | None, seals: list[Json]
) -> Header | None:
    """The end of the chain that the seals oblige a leader to keep of this slot, if any."""
    duty, rules = chain.duty(slot), chain.rules(slot)
    counted = [s for s in seals if s["covers_from"] <= slot and s["signer"] in duty.members]
    is_signed_off = are_a_quorum(chain, slot, (s for s in seals if s["signed_off_below"] > slot))
    has_quorum = are_a_quorum(chain, slot, counted)
    _need(has_quorum or is_signed_off)
    if not floor and are_a_quorum(chain, slot, (s for s in counted if slot not in s["armed"])):
        return None
    witnesses = [s for s in counted if s["signer"] in duty.witnesses]
    benched = {
        witness
        for place, witness in enumerate(duty.witnesses)
        if are_a_quorum(chain, slot, (s for s in counted if left_out(s, slot) >> place & 1))
    }
    has_benches = rules >= 5 and any("benched" in s for s in counted)
    if not has_benches or len(benched) > duty.rule.witnesses - duty.rule.receipts:
        benched = set()
    has_witnesses = len(benched | {s["signer"] for s in witnesses}) >= duty.rule.seals
    _need(has_witnesses or is_signed_off)

    reports = [each for s in witnesses for each in _chains(s["reports"], slot)[:1]]
    others = []
    if is_signed_off and rules >= 5:
        uncounted = (s for s in seals if s["signer"] in duty.witnesses and s["covers_from"] > slot)
        others += [each for s in uncounted for each in _chains(s["reports"], slot)[:1]]
    if not (has_quorum and has_witnesses):
        leaders = (s for s in seals if s["signer"] == chain.duty(opened).leader)
        others += [each for s in leaders for each in _chains(s["passed_on"], slot)]

    def holders(header: Header) -> int:
        return sum(_at(report, header.sequence) == header for report in reports)

    held = (
        [header for header in report if holders(header) >= duty.rule.seals] for report in reports
    )
    raised = max((each[-1] for each in held if each), key=lambda h: (h[:2], h.hash), default=None)
    if raised and (not floor or raised[:2] > floor[:2]):
        floor = raised

    def extends_floor(headers: list[Header]) -> bool:
        if not floor:
            return True
        child = _at(headers, floor.sequence + 1)
        return child is not None and child.parent == floor.hash

    tips = [headers[-1] for headers in reports + others if extends_floor(headers)]
    return min(tips, key=lambda tip: (-tip.sequence, -holders(tip), tip.hash), default=floor)
