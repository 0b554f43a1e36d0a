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
        "straddle",
        "censor",
        "junk",
    )
)
DISK_LOSSES = ("wipe", "rollback", "corrupt")
RESTARTS = (*DISK_LOSSES, "kill", "terminate", "stop", "power-loss", "upgrade")
RESUME_S = 10
RETURN_S = 1
# A gateway may forget a promise that it gave this shortly before such a fault.
FORGETS_S = {"kill": 0.02, "power-loss": 5.0} | dict.fromkeys((*DISK_LOSSES, "upgrade"), inf)
Submission = tuple[str, int]


def promised(fate: r.Fate) -> Header:
    return Header.of(fate.promise["fragment"]["header"])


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
        self.saved = {p.fragment for p in record[r.Promised] if p.level >= f.SAVED}
        self.saved.update(*(read.fragments for read in record[r.Read] if read.level >= f.SAVED))
        self._full = [header for header, _ in self.log if header.entries]
        self.length = self.log[-1][0].end if self.log else self.began.first_index

        self.submissions: dict[str, list[r.Sent]] = defaultdict(list)
        for sent in record[r.Sent]:
            self.submissions[sent.id].append(sent)
        self.declined: dict[Submission, r.Declined] = {
            (event.lane, event.number): event for event in record[r.Declined]
        }
        self.answers: dict[str, list[r.Promised]] = defaultdict(list)
        for promise in record[r.Promised]:
            self.answers[promise.lane].append(promise)
        waits = (r.Fault(s.stalled, s.time, "sign-off", []) for s in record[r.SignedOff])
        self.faults = [*record[r.Fault], *waits]
        self.hits: dict[str, list[r.Fault]] = defaultdict(list)
        for fault in self.faults:
            for node in fault.nodes:
                self.hits[node].append(fault)
        lies = sorted((x for x in self.faults if x.action in LIES), key=lambda x: -x.start)
        self._first_lies = {node: lie.start for lie in lies for node in lie.nodes}
        self.liars = set(self._first_lies)
        polls = sorted((polled.answered, polled.slot) for polled in record[r.Polled])
        self._slots = list(accumulate(polls, lambda a, b: (b[0], max(a[1], b[1]))))
        self.growth = list(self._growth())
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

    def _growth(self) -> Iterator[tuple[float, int]]:
        """When senders saw the saved log grow, and to what length. Repeats show no progress."""
        length = 0
        for p in sorted(self.record[r.Promised]):
            if p.level >= f.SAVED and p.place >= length:
                length = p.place + 1
                yield p.time, length

    def saved_by(self, time: float) -> int:
        at = bisect_right(self.growth, (time, inf))
        return self.growth[at - 1][1] if at else 0

    def running_slot(self, time: float) -> int:
        """The highest slot that any node had shown by then."""
        at = bisect_right(self._slots, (time, inf))
        return self._slots[at - 1][1] if at else 0

    def highest_slot(self, time: float) -> int:
        return max(self.chain.clock_slot(time), self.running_slot(time))

    def honest(self, node: str, slot: int) -> bool:
        """Whether the slot was over before the node's first lie, if it told any."""
        lie = self._first_lies.get(node)
        return lie is None or slot < self.running_slot(lie)

    def witnesses(self, slot: int) -> set[str]:
        return set(map(self.chain.name, self.chain.duty(slot).witnesses))

    def leader(self, slot: int) -> str:
        return self.chain.name(self.chain.duty(slot).leader)

    def forked_by(self, header: Header) -> bool:
        """Whether its leader signed another fragment for the position of this one, which lost."""
        pair = self.forks.get(header.slot)
        if pair is None or pair[0].sequence > header.sequence:
            return False
        if sum(other[:2] == header[:2] for other in self.headers.values()) > 1:
            return True
        after = next((other for other, _ in self.log if other[:2] >= header[:2]), None)
        # Pages leave out empty fragments, so the rival may be one that nobody showed.
        return after is not None and (after.slot == header.slot or after.parent not in self.headers)

    def _hit(self, actions: tuple[str, ...], until: float) -> set[str]:
        """The nodes that met one of these faults, and may not have taken part in a slot since.

        A node that returns sits out the running slot, and the one that is being armed.
        """
        hit = set()
        for fault in self.faults:
            back = (fault.end or inf) + RETURN_S
            slots = {slot for time, slot in self._slots if back <= time <= until}
            if fault.action in actions and fault.start <= until and len(slots) <= 2:
                hit.update(fault.nodes)
        return hit

    def called_for(self, sign_off: r.SignedOff) -> bool:
        """Whether a slot that may have been armed lacked a quorum, or its witnesses, for good."""
        blank = self._hit(DISK_LOSSES, sign_off.stalled)
        for slot in range(self.running_slot(sign_off.stalled), sign_off.slot + 1):
            members, witnesses = self.chain.duty(slot).members, self.witnesses(slot)
            if len(set(map(self.chain.name, members)) - blank) < quorum(len(members)):
                return True
            if len(witnesses - blank) < self.chain.duty(slot).rule.seals:
                return True
        return False

    def receipts(self, fate: r.Fate) -> set[str]:
        """The witnesses that signed for a promise."""
        if fate.level != f.SAVED:
            return set()
        signatures = fate.promise["backing"]["certificate"]["certificate"]["signatures"]
        return {self.chain.name(signer) for signer, _ in signatures}

    def lost_with_disks(self, header: Header) -> bool:
        """Whether operators signed a fragment off that none of them or of its witnesses held."""
        sign_off = next((s for s in self.record[r.SignedOff] if s.slot >= header.slot), None)
        if sign_off is None or self.running_slot(sign_off.stalled) > header.slot + 1:
            return False
        blank = self._hit(DISK_LOSSES, sign_off.stalled)
        fates = (x for x in self.record[r.Fate] if promised(x) == header)
        signers = {name for fate in fates for name in self.receipts(fate)}
        served = {read.node for read in self.record[r.Read] if header.hash in read.fragments}
        holders = (served | {self.leader(header.slot)}) - self._hit(RESTARTS, sign_off.stalled)
        needed = self.chain.duty(header.slot).rule.receipts
        gone = signers <= blank and len(self.witnesses(header.slot) & blank) >= needed
        return gone and holders.isdisjoint(sign_off.nodes)

    def _payable(self, header: Header) -> bool:
        """Whether a saved fragment may lose, at a stake's expense."""
        return self.forked_by(header) or self.lost_with_disks(header)

    def owes_claim(self, promise: r.Promised) -> bool:
        """Whether the gateway that gave a promise out must claim for it, should it lose."""
        submission = promise.lane, promise.number
        sent = next(s for s in self.submissions[promise.id] if (s.lane, s.number) == submission)
        return sent.node not in self.liars and not any(
            sent.time <= (fault.end or inf)
            and fault.start <= promise.time + FORGETS_S[fault.action]
            for fault in self.hits[sent.node]
            if fault.action in FORGETS_S
        )

    def can_pool(self, fate: r.Fate) -> bool:
        """Whether all signers of a saved promise are honest with their disks, and so must claim."""
        signers = self.receipts(fate)
        faults = (fault.action for name in signers for fault in self.hits[name])
        intact = signers.isdisjoint(self.liars) and all(FORGETS_S.get(a) != inf for a in faults)
        return bool(signers) and intact and self.has_late_window(promised(fate).slot)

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

    def quorum_started_ahead(self) -> float:
        """When a fault first made a quorum start on clocks that were ahead, if one did."""
        gateways = {member["name"] for member in self.began.genesis["gateways"]}
        for jump in sorted(fault for fault in self.faults if fault.action == "clock-jump"):
            for restart in (fault for fault in self.faults if fault.action in RESTARTS):
                started = gateways.intersection(jump.nodes, restart.nodes)
                ahead = restart.end and jump.start <= restart.end <= (jump.end or inf)
                if ahead and len(started) >= quorum(len(gateways)):
                    return restart.start
        return inf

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

    def has_late_window(self, slot: int) -> bool:
        return self.chain.rules(slot) >= 3

    def holdings(self, kind: str) -> list[Json]:
        return [i[kind] for state in self.record[r.Holdings] for i in state.items if kind in i]
