"""The record, indexed for the checks."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from itertools import accumulate, pairwise
from math import inf

from . import formats as f
from . import record as r
from .borsh import Json
from .chain import Chain, quorum
from .formats import Header

LIES = frozenset(
    (
        "twin",
        "dawdle",
        "equivocate",
        "equivocate-saved",
        "withhold",
        "fork",
        "lie",
        "censor",
        "junk",
    )
)
DISK_LOSSES = ("wipe", "rollback", "corrupt")
SIGN_OFF = "sign-off"
RESUME_S = 10
# A slot can be armed 16 slots early, and a lost disk has no record until that one ends.
NO_RECORD_S = 17 * f.SLOT_MS / 1000
Submission = tuple[str, int]


def needs_sign_off(faults: list[r.Fault], time: float, gateways: int) -> bool:
    """Whether enough gateways may lack their record that the chain has to wait for operators."""
    blank = {
        node
        for fault in faults
        for node in fault.nodes
        if fault.action in DISK_LOSSES
        and node.startswith("gateway")
        and time - NO_RECORD_S <= fault.start <= time
    }
    return len(blank) >= 5 or gateways - len(blank) < quorum(gateways)


def _only(fault: r.Fault, *roles: str) -> bool:
    return bool(fault.nodes) and all(node.startswith(roles) for node in fault.nodes)


class History:
    def __init__(self, record: r.Record) -> None:
        self.record = record
        self.began, self.ended = record[r.Began][0], record[r.Ended][0].time
        self.chain = Chain(self.began.genesis)
        for published in record[r.Published]:
            if published.kind == "epoch":
                self.chain.add_epoch(published.signed)
        signed = [event.header for event in record[r.Signed]]
        for proved in record[r.Proved]:
            signed += proved.offence.get("conflicting_headers", [])
        unique = {header["signature"]: header["header"] for header in signed}
        self.headers = {header.hash: header for header in map(Header.of, unique.values())}

        self.log: list[tuple[Header, list[bytes]]] = []
        self.entries: dict[int, str] = {}
        self.places: dict[str, tuple[int, int]] = {}
        for settled in record[r.Settled]:
            header = self.headers[settled.fragment]
            transactions = f.split_transactions(bytes.fromhex(settled.transactions))
            self.log.append((header, transactions))
            for place, id in enumerate(map(f.transaction_id, transactions), header.first_index):
                self.entries[place] = id
                self.places.setdefault(id, (place, header.slot))
        self.settled = {header.hash for header, _ in self.log}
        self._full = [header for header, _ in self.log if header.entries]
        self.length = self.log[-1][0].end if self.log else self.began.first_index

        self.submissions: dict[str, list[r.Sent]] = defaultdict(list)
        for sent in record[r.Sent]:
            self.submissions[sent.id].append(sent)
        self.declined: dict[Submission, r.Declined] = {
            (event.lane, event.number): event for event in record[r.Declined]
        }
        self.faults = record[r.Fault]
        self.hits: dict[str, list[r.Fault]] = defaultdict(list)
        for fault in self.faults:
            for node in fault.nodes:
                self.hits[node].append(fault)
        self.liars = {node for fault in self.faults if fault.action in LIES for node in fault.nodes}
        polls = sorted((polled.answered, polled.slot) for polled in record[r.Polled])
        self._slots = list(accumulate(polls, lambda a, b: (b[0], max(a[1], b[1]))))
        self.told = {told.fragment: told.time for told in record[r.Told]}
        self.forks = dict(self._forks())
        self.payable = cache(self._payable)

    def _forks(self) -> Iterator[tuple[int, tuple[Header, Header]]]:
        """For each slot with conflicting headers, the lowest such pair."""
        slots: dict[int, list[Header]] = defaultdict(list)
        for header in sorted(self.headers.values()):
            slots[header.slot].append(header)
        for slot, headers in slots.items():
            if pair := next((p for p in pairwise(headers) if p[0].conflicts(p[1])), None):
                yield slot, pair

    def highest_slot(self, time: float) -> int:
        """The highest slot that the clock or any node had shown by then."""
        at = bisect_right(self._slots, (time, inf))
        return max(self.chain.clock_slot(time), self._slots[at - 1][1] if at else 0)

    def leader(self, slot: int) -> str:
        return self.chain.name(self.chain.duty(slot).leader)

    def _forked_by(self, header: Header) -> bool:
        """Whether its leader signed another fragment for the position of this one, which lost."""
        pair = self.forks.get(header.slot)
        if pair is None or pair[0].sequence > header.sequence:
            return False
        if sum(other[:2] == header[:2] for other in self.headers.values()) > 1:
            return True
        after = next((other for other, _ in self.log if other[:2] >= header[:2]), None)
        # Pages leave out empty fragments, so the rival may be one that nobody showed.
        return after is not None and (after.slot == header.slot or after.parent not in self.headers)

    def lost_disks(self, slot: int) -> set[str]:
        """The witnesses that lost their disks in a slot, if five did and operators signed off."""
        witnesses = map(self.chain.name, self.chain.duty(slot).witnesses)
        lost = {
            name
            for name in witnesses
            for fault in self.hits[name]
            if fault.action in DISK_LOSSES and self.highest_slot(fault.start) == slot
        }
        signed_off = any(fault.action == SIGN_OFF for fault in self.faults)
        return lost if signed_off and len(lost) >= 5 else set()

    def _payable(self, header: Header) -> bool:
        """Whether a saved fragment may lose, at a stake's expense."""
        return self._forked_by(header) or bool(self.lost_disks(header.slot))

    def holder(self, place: int) -> Header | None:
        """The settled fragment that has this index."""
        at = bisect_right(self._full, place, key=lambda header: header.first_index)
        return self._full[at - 1] if at and place < self.length else None

    def in_scope(self, header: Header) -> bool:
        return header.entries > 0 and header.first_index >= self.began.first_index

    def refusal(self, sent: r.Sent) -> str | None:
        declined = self.declined.get((sent.lane, sent.number))
        return declined.cause if declined and declined.outcome == "refused" else None

    def disturbed(self, node: str, start: float, end: float) -> bool:
        return any(
            fault.start <= end and start <= (fault.end or inf) for fault in self.hits.get(node, ())
        )

    def quiet(self, start: float, end: float) -> bool:
        """Whether no fault but a follower's was in force, or had ended in the 10 s before."""
        return not any(
            fault.start <= end and start - RESUME_S <= (fault.end or fault.start)
            for fault in self.faults
            if not _only(fault, "follower")
        )

    def calm_periods(self) -> Iterator[tuple[float, float]]:
        """The periods under load in which no gateway has a fault that has an end."""
        start = self.began.time
        faults = [fault for fault in self.faults if not _only(fault, "follower", "ledger")]
        for fault in sorted(faults, key=lambda fault: fault.start):
            if fault.start > start:
                yield start, min(fault.start, self.ended)
            start = max(start, fault.end or fault.start)
        yield start, self.ended

    def holdings(self, kind: str) -> list[Json]:
        return [i[kind] for state in self.record[r.Holdings] for i in state.items if kind in i]
