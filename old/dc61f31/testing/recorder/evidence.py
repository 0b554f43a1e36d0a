"""The settled log of a record, and the checks that hold any answer against it."""

import bisect
from collections import defaultdict

from .formats import SAVED, SETTLED, Chain, InvalidError, Json, Page, end, follows, require, run_root, unhex
from .record import NEVER, Record

# The code and the retry time of each cause that the recorder's clients can meet.
ERRORS: dict[str, tuple[int, int | None]] = {
    **dict.fromkeys(["malformed", "unknown_version", "payload_too_large", "wrong_chain"], (1, None)),
    **dict.fromkeys(["bad_signature", "expired", "not_a_gateway", "not_admitted"], (1, None)),
    **dict.fromkeys(["expiry_too_far", "backlog_full", "schedule_ended"], (1, 2000)),
    **dict.fromkeys(["overloaded", "predecessor_missing"], (1, 100)),
    "unavailable": (1, 250),
    "no_block_yet": (4, 2000),
    "invalid_evidence": (5, None),
    "ledger_unavailable": (7, 2000),
}
LENGTHS = ("saved", "final", "settled")


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record, self.hurt, self.chain = record, record.hurt, Chain(record.genesis)
        for epoch in record.epochs:
            self.chain.add_epoch(epoch)
        # A name that starts with ~ is a note: worth a look, but no broken promise by itself.
        self.findings: dict[str, list[object]] = defaultdict(list)
        self.headers: dict[int, dict[object, Json]] = defaultdict(dict)
        # The lowest index that a sign-off gave up, for each node that it left stranded.
        self.forks: dict[str, int] = {}
        self.logs: dict[str, list[tuple[bytes, int]]] = {}
        for name, pages in record.logs.items():
            log = self.logs[name] = []
            for page in pages:
                log += self.page(page, len(log), SETTLED, name)
        # Each entry's id and slot.
        self.log = max(self.logs.values(), key=len)
        self.index = {id: index for index, (id, _) in enumerate(self.log)}

        # What each node said of its lengths in each of its lives: when it had answered, when it was asked, and what.
        self.said: dict[tuple[str, int], list[tuple[float, float, Json]]] = defaultdict(list)
        for poll in record.polls:
            if poll.status:
                self.said[poll.node, poll.life].append((poll.end, poll.start, poll.status))
        for call in record.calls:
            if call.method == "tw_lengths" and call.life and "result" in call.answer:
                self.said[call.node, call.life].append((call.end, call.start, call.answer["result"]))
        for answers in self.said.values():
            answers.sort(key=lambda answer: answer[0])
        self.longest: list[tuple[float, dict[str, int]]] = [(-NEVER, dict.fromkeys(LENGTHS, 0))]
        for poll in sorted((poll for poll in record.polls if poll.status), key=lambda poll: poll.end):
            self.longest.append((poll.end, {key: max(poll.status[key], self.longest[-1][1][key]) for key in LENGTHS}))

    def find(self, name: str, *details: object) -> None:
        self.findings[name].append(details)

    def when(self, time: float) -> float:
        return round(time - self.record.start, 2)

    def length(self, node: str, life: int, time: float, level: str) -> int:
        """The last length that a node had told by then."""
        answers = self.said.get((node, life), [])
        count = bisect.bisect(answers, time, key=lambda answer: answer[0])
        return int(answers[count - 1][2][level]) if count else 0

    def world_length(self, time: float, level: str) -> int:
        return self.longest[bisect.bisect(self.longest, time, key=lambda step: step[0]) - 1][1][level]

    def has(self, index: int, id: bytes) -> bool:
        return index < len(self.log) and self.log[index][0] == id

    def is_given_up(self, node: str, slot: int, index: int) -> bool:
        """Whether a sign-off may have dropped what this node holds of a slot, which it could bring to nobody."""
        if not any(slot in order.slots and node in order.stranded.nodes for order in self.record.sign_offs):
            return False
        self.forks[node] = min(index, self.forks.get(node, index))
        return True

    def is_on_fork(self, node: str, index: int, time: float) -> bool:
        """Whether a node may not yet know that a sign-off has replaced its entry of this index."""
        spells = [order.stranded for order in self.record.sign_offs if node in order.stranded.nodes]
        is_stranded = any(spell.start <= time <= spell.end + 3 for spell in spells)
        return is_stranded and index >= min(self.forks.values(), default=NEVER)

    def hold(self, index: int, id: bytes, level: int, slot: int, node: str, time: float) -> bool:
        """Holds a promise against the log. Says whether it still binds."""
        if not level or self.has(index, id):
            return True
        if level == SAVED and self.is_given_up(node, slot, index):
            return False
        if index < len(self.log):
            self.find("saved promise lost" if level == SAVED else "final promise lost", index, node, self.when(time))
        return True

    def see(self, header: Json) -> None:
        self.headers[header["slot"]][tuple(sorted(header.items()))] = header

    def page(self, page: Page, index: int, level: int, who: object) -> list[tuple[bytes, int]]:
        """Verifies a page, and gives its entries from `index` on."""
        fragments, backing = page
        first = fragments[0][0]["header"]
        try:
            require(first["first_index"] <= index < end(first), f"it does not hold {index}")
            for number, (signed, ids) in enumerate(fragments):
                self.see(header := signed["header"])
                require(
                    number == 0 or follows(header, fragments[number - 1][0]["header"]), "a fragment does not follow"
                )
                require(len(ids) == header["count"], "wrong count")
                require(not ids or run_root(len(ids), 0, ids, []) == unhex(header["entries_root"]), "wrong entries")
            proven = self.chain.level(fragments[-1][0], backing)
            require(proven >= max(level, SAVED), "level too low")
            require(proven > SAVED or first["slot"] == header["slot"], "receipts do not cover it")
        except InvalidError as error:
            self.find("bad page", who, index, str(error))
        entries = [(id, signed["header"]["slot"]) for signed, ids in fragments for id in ids]
        return entries[index - first["first_index"] :]

    def promise(self, promise: Json, node: str, time: float, level: int, **asked: object) -> tuple[int, bool]:
        """Verifies a promise, which must have the fields `asked`. Gives its level, and whether it still binds."""
        self.see(header := promise["fragment"]["header"])
        id, index = unhex(promise["id"]), promise["index"]
        try:
            proven = self.chain.level(promise["fragment"], promise["backing"])
            root = run_root(header["count"], index - header["first_index"], [id], map(unhex, promise["path"]))
            require(root == unhex(header["entries_root"]), "wrong path")
            require(all(promise[key] == value for key, value in asked.items()), "not the one asked for")
            require(proven >= level, "level too low")
        except InvalidError as error:
            self.find("answer does not verify", node, self.when(time), str(error))
            return 0, True
        return proven, self.hold(index, id, proven, header["slot"], node, time)

    def error(self, error: Json, who: object) -> str:
        cause: str = error["data"]["cause"]
        if cause in ERRORS and ERRORS[cause] != (error["code"], error["data"]["retry_after_ms"]):
            self.find("wrong code or retry time", who, error)
        return cause
