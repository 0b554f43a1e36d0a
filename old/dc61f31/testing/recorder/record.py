"""All that a run's clients sent and got, and the faults that they met. Times are Unix seconds."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .formats import Json, Page, Predecessor, Reader, climb

NEVER = float("inf")


class Transaction(NamedTuple):
    expiry: int
    kind: str
    size: int
    after: Predecessor | None = None


class Submission(NamedTuple):
    """Its place in the record is its tag. A repeat has the kind `again`."""

    time: float
    connection: int
    id: bytes
    kind: str
    level: str


class Poll(NamedTuple):
    start: float
    end: float
    node: str
    life: int
    readyz: int
    reason: bytes
    status: Json


class Call(NamedTuple):
    """It has no `life` if its node restarted meanwhile."""

    start: float
    end: float
    node: str
    life: int
    method: str
    params: Json
    answer: Json


class Resumption(NamedTuple):
    """How long it took until a new transaction was saved, or else what the gateways waited for."""

    label: str
    seconds: float | None
    waiting_for: dict[str, str | None] | None
    may_be_slow: bool
    time: float


@dataclass
class Connection:
    node: str
    way: str
    life: int
    closed: float = NEVER


@dataclass
class Spell:
    start: float
    what: str
    nodes: list[str]
    end: float = NEVER
    # The senders and the receivers between which nothing passes.
    parted: Sequence[tuple[Sequence[str], Sequence[str]]] = ()


@dataclass
class Session:
    """A subscription."""

    node: str
    life: int
    level: str
    index: int
    start: float
    events: list[tuple[float, str, Json]] = field(default_factory=list)
    has_ended: bool = False


@dataclass
class SignOff:
    """Operators signed off `slots`, while the nodes of `stranded` could reach neither them nor the ledger."""

    slots: range
    stranded: Spell


@dataclass
class Record:
    genesis: Json
    start: float
    end: float = NEVER
    # The lengths of the settled log and of the longest saved one, at the end.
    settled: int = 0
    saved: int = 0
    # The machine's load at the end, and the longest that the recorder itself was kept from running.
    load: float = 0
    worst_lag: float = 0
    # When an earlier release's programs were replaced.
    upgraded: float = 0
    epochs: list[Json] = field(default_factory=list)
    transactions: dict[bytes, Transaction] = field(default_factory=dict)
    submissions: list[Submission] = field(default_factory=list)
    connections: list[Connection] = field(default_factory=list)
    # The binary stream's answers with their connections, and those of JSON-RPC with their tags.
    frames: list[tuple[float, int, bytes]] = field(default_factory=list)
    replies: list[tuple[float, int, Json]] = field(default_factory=list)
    sessions: list[Session] = field(default_factory=list)
    calls: list[Call] = field(default_factory=list)
    polls: list[Poll] = field(default_factory=list)
    blocks: list[tuple[str, Json]] = field(default_factory=list)
    slashings: dict[str, Json] = field(default_factory=dict)
    charges: dict[int, Json] = field(default_factory=dict)
    offences: dict[str, Json] = field(default_factory=dict)
    logs: dict[str, list[Page]] = field(default_factory=dict)
    # The last fate of each saved promise that lost, by transaction and slot.
    fates: dict[tuple[bytes, int], str] = field(default_factory=dict)
    # When the ledger accepted each payload for its queue, if ever, and the slots and messages of each level's feed.
    queued: dict[str, float] = field(default_factory=dict)
    feeds: dict[str, list[tuple[float, Json]]] = field(default_factory=dict)
    spells: list[Spell] = field(default_factory=list)
    sign_offs: list[SignOff] = field(default_factory=list)
    resumptions: list[Resumption] = field(default_factory=list)
    # Nodes that died or stayed stuck, and commands that failed.
    failures: list[tuple[object, ...]] = field(default_factory=list)

    def hurt(self, node: str | None, start: float, end: float, lasting: float = 0) -> list[str]:
        """The faults of a node, or of any, between two times. Each counts for `lasting` seconds more."""
        spells = (spell for spell in self.spells if node is None or node in spell.nodes)
        return [spell.what for spell in spells if spell.start <= end and spell.end + lasting >= start]

    def lost_promises(self, log: list[bytes]) -> Iterator[Json]:
        """The saved promises among the answers to submissions that this log has not kept."""

        def is_lost(index: int, id: bytes) -> bool:
            return index >= len(log) or log[index] != id

        for _, tag, reply in self.replies:
            promise = reply.get("result")
            if promise and promise["backing"] != "none" and is_lost(promise["index"], self.submissions[tag].id):
                yield promise
        for answer in (Reader(frame).answer() for _, _, frame in self.frames):
            for offset, tags, path in answer["runs"] if answer.get("backing", "none") != "none" else []:
                header, ids = answer["fragment"]["header"], [self.submissions[tag].id for tag in tags]
                for leaf, id in enumerate(ids, offset):
                    if is_lost(index := header["first_index"] + leaf, id):
                        own = [node.hex() for node in climb(header["count"], offset, ids, path, leaf)[1]]
                        evidence = {"fragment": answer["fragment"], "path": own, "backing": answer["backing"]}
                        yield {"id": id.hex(), "index": index} | evidence
