"""What the audit's clients sent and got back: a JSON line an event, in a file a process.

Evidence is verified as it arrives. Whatever fails is recorded whole, as `Broken`.
Times are Unix seconds on the auditing host.
"""

import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from .borsh import Json

VERSION = 4


class Began(NamedTuple):
    version: int
    time: float
    genesis: Json
    first_index: int


class Ended(NamedTuple):
    """The clients stopped sending."""

    time: float


class Fault(NamedTuple):
    start: float
    end: float | None
    action: str
    nodes: list[str]


class SignedOff(NamedTuple):
    """The chain stood still from `stalled` until these gateways' operators signed a slot off."""

    stalled: float
    time: float
    slot: int
    nodes: list[str]


class Sent(NamedTuple):
    """A submission. A lane is one connection or batch; `flaw` says why it must be refused."""

    time: float
    lane: str
    number: int
    node: str
    id: str
    expiry: int
    flaw: str | None


class Promised(NamedTuple):
    time: float
    lane: str
    number: int
    id: str
    place: int
    level: int
    fragment: str


class Declined(NamedTuple):
    """The end of a submission with no promise: `refused`, `unknown`, `cut` or `abandoned`."""

    time: float
    lane: str
    number: int
    outcome: str
    cause: str


class Signed(NamedTuple):
    """A header with its leader's valid signature."""

    header: Json


class Told(NamedTuple):
    """By the lab's notes, a leader first sent this header of its own to another node."""

    time: float
    fragment: str


class Read(NamedTuple):
    node: str
    level: int
    fragments: list[str]


class Settled(NamedTuple):
    """The next fragment of the settled log, with its entries end to end in hex."""

    fragment: str
    transactions: str


class Rewound(NamedTuple):
    node: str
    level: int
    start: int
    place: int


class Published(NamedTuple):
    """A signed block or epoch."""

    node: str
    kind: str
    signed: Json


class Polled(NamedTuple):
    """A node's status, which it gave between the two times."""

    asked: float
    answered: float
    node: str
    offenders: list[str]
    slot: int
    final: int
    settled: int
    schedule_end: int


class Proved(NamedTuple):
    node: str
    offender: str
    offence: Json


class Fate(NamedTuple):
    """The last known fate of a promise that lost. A `passive` holder never reports or claims."""

    id: str
    slot: int
    level: int
    sender: str
    fate: str
    amount: int
    promise: Json
    passive: bool = False


class Outcome(NamedTuple):
    """What a node said had become of a transaction. Only `ordered` has a promise's details."""

    time: float
    node: str
    id: str
    outcome: str
    place: int = 0
    level: int = 0
    fragment: str = ""


class Holdings(NamedTuple):
    """Verified items of the ledger's state at the end."""

    items: list[Json]


class Probed(NamedTuple):
    """Whether a node did its job at the end."""

    node: str
    failure: str | None


class Tried(NamedTuple):
    """A call that must be turned down, and the cause that came back, if any."""

    node: str
    call: str
    cause: str | None
    allowed: list[str]


class Exited(NamedTuple):
    """A node's process ended unasked, or failed when asked to stop."""

    node: str
    status: str


class Broken(NamedTuple):
    """An answer that does not verify, or that the API's description rules out."""

    time: float
    node: str
    rule: str
    answer: Json


Event = (
    Began | Ended | Fault | Sent | Promised | Declined | Signed | Read | Settled | Rewound
    | Published | Polled | Proved | Fate | Holdings | Probed | Told | Exited | Broken | SignedOff
    | Tried | Outcome
)  # fmt: skip
KINDS = {kind.__name__: kind for kind in Event.__args__}
E = TypeVar("E", bound=Event)


class Recorder:
    def __init__(self, path: Path) -> None:
        self.file = path.open("w")

    def add(self, event: Event) -> None:
        self.file.write(json.dumps([type(event).__name__, *event], separators=(",", ":")) + "\n")

    def close(self) -> None:
        self.file.close()


def append(folder: Path, events: Iterable[Event]) -> None:
    """Adds what is known of the cluster only once the clients have ended."""
    recorder = Recorder(folder / "cluster.jsonl")
    for event in events:
        recorder.add(event)
    recorder.close()


class Record:
    def __init__(self, events: Iterable[Event]) -> None:
        self._events: dict[type, list[Any]] = defaultdict(list)
        for event in events:
            self._events[type(event)].append(event)

    def __getitem__(self, kind: type[E]) -> list[E]:
        return self._events[kind]

    @staticmethod
    def load(folder: Path) -> "Record":
        def events() -> Iterable[Event]:
            for path in sorted(folder.glob("*.jsonl")):
                with path.open() as lines:
                    for kind, *fields in map(json.loads, lines):
                        yield KINDS[kind](*fields)

        record = Record(events())
        if [began.version for began in record[Began]] != [VERSION] or not record[Ended]:
            raise ValueError(f"{folder} holds no complete record of version {VERSION}")
        return record
