"""Doctors a record in one way at a time, and shows which checks catch it."""

import pickle
from collections import Counter
from collections.abc import Iterator

from .formats import REFUSALS, Json, Page, Reader, u64, unhex
from .judge import Judge
from .record import Call, Record, Spell


def sent_once(record: Record) -> set[bytes]:
    return {id for id, count in Counter(each.id for each in record.submissions).items() if count == 1}


def saved_frame(record: Record) -> tuple[int, Json]:
    """The place and the answer of a frame that saves a transaction which was sent once."""
    once = sent_once(record)
    answers = ((place, Reader(frame).answer()) for place, (_, _, frame) in enumerate(record.frames) if place > 300)
    saved = (pair for pair in answers if pair[1].get("backing", "none") != "none")
    return next(pair for pair in saved if record.submissions[pair[1]["runs"][0][1][0]].id in once)


def replace_frame(record: Record, place: int, frame: bytes) -> None:
    record.frames[place] = (*record.frames[place][:2], frame)


def fragments(pages: list[Page]) -> list[list[bytes]]:
    return [ids for page in pages for _, ids in page[0] if ids]


def settled(record: Record) -> list[bytes]:
    return [id for ids in fragments(next(iter(record.logs.values()))) for id in ids]


def answered(record: Record, method: str) -> Iterator[Call]:
    calls = record.calls[len(record.calls) // 2 :]
    return (call for call in calls if call.method == method and call.life and call.answer.get("result"))


def swap(record: Record) -> None:
    for pages in record.logs.values():
        a, b = fragments(pages)[50:52]
        a[0], b[0] = b[0], a[0]


def one_node(record: Record) -> None:
    fragments(list(record.logs.values())[-1])[0][0] = bytes(32)


def twice(record: Record) -> None:
    for pages in record.logs.values():
        a, b = fragments(pages)[50:52]
        b[0] = a[0]


def refuse(record: Record, cause: str = "overloaded") -> None:
    place, answer = saved_frame(record)
    replace_frame(record, place, b"\1" + u64(answer["runs"][0][1][0]) + bytes([REFUSALS.index(cause)]))


def expired(record: Record) -> None:
    refuse(record, "expired")


def answer_twice(record: Record) -> None:
    record.frames.append(record.frames[saved_frame(record)[0]])


def forge(record: Record) -> None:
    place, answer = saved_frame(record)
    signature = unhex(answer["backing"]["certificate"]["certificate"]["signatures"][0][1])
    replace_frame(record, place, record.frames[place][2].replace(signature, bytes(64)))


def reorder(record: Record) -> None:
    sent, plain = record.submissions, {id for id, each in record.transactions.items() if not each.after}
    ids = sent_once(record) & set(settled(record)) & plain
    tags = [
        tag for tag, each in enumerate(sent) if each.id in ids and record.connections[each.connection].way == "stream"
    ]
    a, b = [tag for tag in tags if sent[tag].connection == sent[tags[-1]].connection][-2:]
    sent[a], sent[b] = sent[b], sent[a]


def never(record: Record) -> None:
    results = (call.answer["result"] for call in answered(record, "tw_outcome"))
    next(result for result in results if result["outcome"] == "ordered")["outcome"] = "never_ordered"


def deny(record: Record) -> None:
    for call in answered(record, "tw_lookup"):
        call.answer["result"] = None


def null(record: Record) -> None:
    for call in list(answered(record, "tw_promise"))[:30]:
        call.answer["result"] = None


def fate(record: Record) -> None:
    results = (call.answer["result"] for call in answered(record, "tw_fate"))
    next(result for result in results if result["fate"] == "settled")["fate"] = "lost"


def shrink(record: Record) -> None:
    results = (call.answer["result"] for call in answered(record, "tw_lengths"))
    next(result for result in results if result["final"] > 999).update(final=1, settled=1)


def gap(record: Record) -> None:
    events = max(record.sessions, key=lambda session: len(session.events)).events
    del events[[place for place, event in enumerate(events) if event[1] == "page"][5]]


def slash(record: Record) -> None:
    record.slashings["g0"] = {"offence": "made up"}


def charge(record: Record) -> None:
    record.charges[1] = {"witnesses": [{"gateway": member["id"]} for member in record.genesis["gateways"]]}


def overtake(record: Record) -> None:
    first, second = settled(record)[100:102]
    record.transactions[first] = record.transactions[first]._replace(after=(second, record.transactions[second].expiry))


def backdate(record: Record) -> None:
    """Only a chain of version 5 has times in its headers."""
    record.frames = [(time - 3, connection, frame) for time, connection, frame in record.frames]


def unpaid(record: Record) -> None:
    id = settled(record)[100]
    record.transactions[id] = record.transactions[id]._replace(kind="unpaid")


def drop_message(record: Record) -> None:
    record.queued["00"] = record.start
    record.feeds.setdefault("final", [])


def unready(record: Record) -> None:
    """A cut leaves just a quorum together, and those deny being ready."""
    names = [gateway["name"] for gateway in record.genesis["gateways"]]
    most, few = names[: (quorum := (len(names) + 5) // 2)], names[quorum:]
    record.spells = [Spell(record.start, "nopeers", few, parted=[(few, most), (most, few)])]
    record.polls = [poll._replace(readyz=503) for poll in record.polls if poll.node in most]


def doctor(record: Record) -> bool:
    """Whether every change was caught."""
    untouched, stored, missed = Judge(record).findings, pickle.dumps(record), 0
    print("untouched:", {name: len(found) for name, found in untouched.items()})
    for change in (
        *(swap, one_node, twice, refuse, expired, answer_twice, forge, reorder, never, deny, null, fate, shrink, gap),
        *(slash, charge, overtake, backdate, unpaid, drop_message, unready),
    ):
        change(copy := pickle.loads(stored))
        grown = [name for name, found in Judge(copy).findings.items() if len(found) > len(untouched.get(name, []))]
        caught = [name for name in grown if not name.startswith("~")]
        missed += not caught
        print(change.__name__, "->", caught or "NOT CAUGHT", flush=True)
    return not missed
