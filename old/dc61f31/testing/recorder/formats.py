"""Tidewater's formats, written from docs/reference/formats.md alone."""

import functools
import hashlib
import struct
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise
from typing import Any, TypeVar

from nacl.bindings import crypto_sign, crypto_sign_open
from nacl.exceptions import BadSignatureError

Json = Any
T = TypeVar("T")
# Each fragment's signed header and its transactions' ids, and the backing of the last.
Page = tuple[list[tuple[Json, list[bytes]]], Json]
# A transaction's id and expiry.
Predecessor = tuple[bytes, int]

LEVELS = ["signed", "saved", "final", "settled"]
SIGNED, SAVED, FINAL, SETTLED = range(4)
INVALID = ["malformed", "unknown_version", "payload_too_large", "wrong_chain", "bad_signature"]
REFUSALS = [*INVALID, "expired", "expiry_too_far", "overloaded", "backlog_full", "schedule_ended"]
REFUSALS += ["unavailable", "not_a_gateway", "predecessor_missing"]
# It stands in front of an epoch or a block that has the fields of version 5.
MARK = b"\xff" * 8

unhex = bytes.fromhex


class InvalidError(Exception):
    """Evidence that breaks a rule."""


def require(holds: object, why: str) -> None:
    if not holds:
        raise InvalidError(why)


def sha(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def u32(number: int) -> bytes:
    return struct.pack("<I", number)


def u64(*numbers: int) -> bytes:
    return struct.pack(f"<{len(numbers)}Q", *numbers)


def sized(data: bytes) -> bytes:
    return u32(len(data)) + data


def text(string: str) -> bytes:
    return sized(string.encode())


def vec(encode: Callable[[Json], bytes], items: Sequence[Json]) -> bytes:
    return u32(len(items)) + b"".join(map(encode, items))


def tagged(tag: str, data: bytes) -> bytes:
    return sha(b"tidewater/1/" + tag.encode() + b"\0" + data)


def member(m: Json) -> bytes:
    return u32(m["id"]) + text(m["name"]) + unhex(m["key"]) + text(m["zone"]) + text(m["address"]) + text(m["api"])


def stamp(header: Json) -> tuple[int, int]:
    return header.get("time_ms", 0), header.get("ledger_height", 0)


def header_hash(h: Json) -> bytes:
    is_stamped = any(stamp(h))
    place = u64(h["slot"]) + u32(h["sequence"]) + u64(h["first_index"]) + u32(h["count"])
    flags = bytes([h["closing"] + 2 * is_stamped])
    opening = b"\1" + unhex(h["opening"]) if h["opening"] else b"\0"
    added = u64(*stamp(h)) if is_stamped else b""
    return tagged("header", place + unhex(h["parent"]) + unhex(h["entries_root"]) + flags + opening + added)


def epoch_hash(e: Json) -> bytes:
    body = u64(e["number"], e["first_slot"], e["end_slot"]) + unhex(e["seed"]) + vec(member, e["members"])
    if t := e.get("terms"):
        body = MARK + body + u32(t["rules"]) + u64(t["stake"], t["lookahead_slots"], t["claim_blocks"])
        body += sized(unhex(t.get("extension", "")))
    return tagged("epoch", body)


def block_hash(b: Json) -> bytes:
    position = b["tip"]["position"]
    body = u64(b["height"], b["time_ms"]) + unhex(b["parent"])
    body += u64(position["slot"]) + u32(position["sequence"]) + unhex(b["tip"]["hash"])
    body += u64(b["settled"]) + u32(b["fragment_count"]) + unhex(b["fragments_root"]) + unhex(b["state_root"])
    if queue := b.get("queue"):
        body = MARK + body + u64(queue["count"]) + unhex(queue["hash"])
    return tagged("block", body)


def fragment_id(header: Json) -> bytes:
    return u64(header["slot"]) + u32(header["sequence"]) + header_hash(header)


def end(header: Json) -> int:
    return int(header["first_index"] + header["count"])


def follows(child: Json, parent: Json) -> bool:
    (time, height), (parent_time, parent_height) = stamp(child), stamp(parent)
    if child["sequence"] == 0:
        is_placed = parent["slot"] < child["slot"] and parent_height <= height
    else:
        is_next = (parent["slot"], parent["sequence"] + 1) == (child["slot"], child["sequence"])
        is_placed = is_next and not parent["closing"] and parent_height == height
    is_tied = unhex(child["parent"]) == header_hash(parent) and child["first_index"] == end(parent)
    return bool(is_placed and is_tied and time >= parent_time)


def conflicts(a: Json, b: Json) -> bool:
    if a["slot"] != b["slot"]:
        return False
    low, high = sorted((a, b), key=lambda header: header["sequence"])
    match high["sequence"] - low["sequence"]:
        case 0:
            return bool(a != b)
        case 1:
            return not follows(high, low)
    return bool(low["closing"] or high["first_index"] < end(low))


def climb(count: int, first: int, run: Sequence[bytes], path: Iterable[bytes], leaf: int) -> tuple[bytes, list[bytes]]:
    """The root of a run of leaves, and the path of the one numbered `leaf`."""
    require(run and first >= 0 and first + len(run) <= count, "run out of range")
    nodes, left, width, own = list(run), list(path), count, []

    def take() -> bytes:
        require(left, "path too short")
        return left.pop(0)

    while width > 1:
        if first & 1:
            nodes.insert(0, take())
            first -= 1
        if len(nodes) & 1 and first + len(nodes) < width:
            nodes.append(take())
        if leaf ^ 1 < width:
            own.append(nodes[(leaf ^ 1) - first])
        nodes = [sha(nodes[i] + nodes[i + 1]) if i + 1 < len(nodes) else nodes[i] for i in range(0, len(nodes), 2)]
        first, leaf, width = first // 2, leaf // 2, (width + 1) // 2
    require(not left, "path too long")
    return nodes[0], own


def run_root(count: int, first: int, run: Sequence[bytes], path: Iterable[bytes]) -> bytes:
    return climb(count, first, run, path, first)[0]


@functools.cache
def is_signed(key: str, message: bytes, signature: str) -> bool:
    try:
        crypto_sign_open(unhex(signature) + message, unhex(key))
    except BadSignatureError:
        return False
    return True


class Chain:
    """A genesis and the epochs that have followed it."""

    def __init__(self, genesis: Json) -> None:
        self.genesis = g = genesis
        numbers = ["time_ms", "block_ms", "epoch_slots", "lookahead_slots", "grace_ms", "claim_blocks", "stake"]
        body = u32(g["version"]) + text(g["name"]) + u64(*(g.get(name, 0) for name in numbers))
        body += vec(lambda r: text(r["name"]) + unhex(r["key"]) + text(r["address"]), g["ledger"])
        body += vec(member, g["gateways"]) + vec(lambda b: unhex(b[0]) + u64(b[1]), g["balances"])
        self.id = tagged("genesis", body)
        end_slot = g["lookahead_slots"] + g["epoch_slots"]
        self.epochs: list[Json] = [
            {"number": 0, "first_slot": 0, "end_slot": end_slot, "seed": self.id.hex(), "members": g["gateways"]}
        ]
        self.duties: dict[int, tuple[Json, list[Json]]] = {}

    def namespace(self, purpose: str) -> bytes:
        name = b"tidewater/1/" + purpose.encode() + self.id
        return bytes([len(name)]) + name

    def check_statement(self, purpose: str, digest: bytes, signatures: Json) -> None:
        replicas, message = self.genesis["ledger"], self.namespace(purpose) + digest
        require(len({place for place, _ in signatures}) > len(replicas) // 2, f"too few signed the {purpose}")
        require(all(is_signed(replicas[place]["key"], message, s) for place, s in signatures), f"bad {purpose}")

    def add_epoch(self, signed: Json) -> None:
        self.check_statement("epoch", epoch_hash(signed["value"]), signed["signatures"])
        require(signed["value"]["first_slot"] == self.end_slot(), "the epochs have a gap")
        self.epochs.append(signed["value"])
        require(self.version(self.end_slot() - 1) >= self.version(signed["value"]["first_slot"] - 1), "rules fell")

    def end_slot(self) -> int:
        return int(self.epochs[-1]["end_slot"])

    def slot_at(self, seconds: float) -> int:
        return int((seconds * 1000 - self.genesis["time_ms"]) // 2000)

    def epoch(self, slot: int) -> Json:
        require(0 <= slot < self.end_slot(), f"slot {slot} is beyond the schedule")
        return next(epoch for epoch in self.epochs if slot < epoch["end_slot"])

    def nearest(self, slot: int) -> int:
        """The scheduled slot that is nearest to this one."""
        return max(0, min(slot, self.end_slot() - 1))

    def version(self, slot: int) -> int:
        return int(self.epoch(slot).get("terms", {}).get("rules", self.genesis["version"]))

    def witness_rule(self, slot: int) -> tuple[int, int]:
        """How many witnesses there are, and how many of their receipts save."""
        return (10, 7) if self.version(slot) >= 3 and len(self.epoch(slot)["members"]) >= 11 else (7, 5)

    def duty(self, slot: int) -> tuple[Json, list[Json]]:
        """The leader and the witnesses."""
        if slot not in self.duties:
            self.duties[slot] = self.draw(slot)
        return self.duties[slot]

    def draw(self, slot: int) -> tuple[Json, list[Json]]:
        epoch, (wanted, receipts) = self.epoch(slot), self.witness_rule(slot)
        members = epoch["members"]
        size = len(members)
        rounds, spacing = (1, 0) if self.version(slot) == 1 else (16, min(4, (size - wanted - 1) // 4))
        turn = (slot - epoch["first_slot"]) % (rounds * size)

        def drawn(tag: str, turn: int) -> list[Json]:
            return sorted(members, key=lambda m: tagged(tag, unhex(epoch["seed"]) + u32(turn) + u32(m["id"])))

        leaders = drawn("leaders", 0)
        leader = leaders[turn % size]
        near = [leaders[(turn + size + d) % size] for d in range(-spacing, spacing + 1)]
        order = sorted(drawn("witnesses", turn), key=lambda m: m in near)
        zones = list(dict.fromkeys(m["zone"] for m in order))
        passes = [dict.fromkeys(zones, cap) for cap in range(2, wanted + 1)]
        if self.version(slot) >= 4:
            sizes = {z: sum(m["zone"] == z for m in members) for z in zones}
            caps = {z: wanted - receipts if size - sizes[z] >= (size + 5) // 2 else wanted for z in zones}
            offers = {z: sizes[z] * (size + wanted) for z in zones}
            while sum(min(offers[z], 2 * size * caps[z]) for z in zones) < 2 * size * wanted:
                held = [z for z in zones if caps[z] < wanted and offers[z] > 2 * size * caps[z]][1:]
                caps[min(held, key=caps.__getitem__)] += 1
            passes = [{z: min(caps[z], wanted * sizes[z] // size) for z in zones}, caps]
        witnesses: list[Json] = []
        for allowed in passes:
            for m in order:
                has_room = sum(w["zone"] == m["zone"] for w in witnesses) < allowed[m["zone"]]
                if len(witnesses) < wanted and m != leader and m not in witnesses and has_room:
                    witnesses.append(m)
        return leader, witnesses

    def check_header(self, signed: Json) -> None:
        h = signed["header"]
        message = self.namespace("header") + fragment_id(h)
        require(is_signed(self.duty(h["slot"])[0]["key"], message, signed["signature"]), "not the leader's header")
        require(not any(stamp(h)) or self.version(h["slot"]) >= 5, "stamped before version 5")
        require(stamp(h)[0] <= self.genesis["time_ms"] + 2000 * (h["slot"] + 1), "its time is past its slot")

    def level(self, signed: Json, backing: Json) -> int:
        """Verifies a header and its backing."""
        self.check_header(signed)
        header = signed["header"]
        if backing == "none":
            return SIGNED
        if proof := backing.get("block"):
            block = proof["block"]["value"]
            self.check_statement("block", block_hash(block), proof["block"]["signatures"])
            root = run_root(block["fragment_count"], proof["offset"], [header_hash(header)], map(unhex, proof["path"]))
            require(root == unhex(block["fragments_root"]), "not in the block")
            return SETTLED
        certificate, links = backing["certificate"]["certificate"], backing["certificate"]["links"]
        self.check_header(certificate["header"])
        top, votes = certificate["header"]["header"], certificate["signatures"]
        is_receipt, members = certificate["kind"] == "receipt", self.epoch(top["slot"])["members"]
        keys = {m["id"]: m["key"] for m in (self.duty(top["slot"])[1] if is_receipt else members)}
        needed = self.witness_rule(top["slot"])[1] if is_receipt else (len(members) + 5) // 2
        message = self.namespace(certificate["kind"]) + fragment_id(top)
        require(len({signer for signer, _ in votes}) >= needed, "too few signers")
        require(all(signer in keys and is_signed(keys[signer], message, s) for signer, s in votes), "bad vote")
        if top != header or links:
            require(all(follows(child, parent) for parent, child in pairwise([header, *links, top])), "bad links")
            require(not is_receipt or top["slot"] == header["slot"], "receipts of another slot")
        return SAVED if is_receipt else FINAL

    def transaction(
        self, keys: tuple[bytes, bytes], nonce: int, expiry: int, payload: bytes, tag: bytes, after: Predecessor | None
    ) -> bytes:
        body = (b"\2" if after else b"\1") + tag + keys[0] + u64(nonce, expiry) + u32(len(payload))
        body += (after[0] + u64(after[1]) if after else b"") + payload
        return body + crypto_sign(self.namespace("transaction") + body, keys[1])[:64]


def page_of(page: Json) -> Page:
    fragments = [(f["fragment"], [sha(unhex(tx)) for tx in f["transactions"]]) for f in page["fragments"]]
    return fragments, page["backing"]


class Reader:
    """Reads Borsh into the JSON forms."""

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, size: int) -> bytes:
        self.at += size
        return self.data[self.at - size : self.at]

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def hex(self, size: int = 32) -> str:
        return self.take(size).hex()

    def vec(self, read: Callable[[], T]) -> list[T]:
        return [read() for _ in range(self.number(4))]

    def header(self) -> Json:
        h: Json = {"slot": self.number(8), "sequence": self.number(4)}
        h |= {"first_index": self.number(8), "count": self.number(4), "parent": self.hex(), "entries_root": self.hex()}
        flags = self.number(1)
        h |= {"closing": bool(flags & 1), "opening": self.hex() if self.number(1) else None}
        if flags & 2:
            h |= {name: value for name in ("time_ms", "ledger_height") if (value := self.number(8))}
        return h

    def signed_header(self) -> Json:
        return {"header": self.header(), "signature": self.hex(64)}

    def signatures(self) -> Json:
        return self.vec(lambda: [self.number(4), self.hex(64)])

    def block(self) -> Json:
        is_marked = self.data.startswith(MARK, self.at)
        self.take(len(MARK) * is_marked)
        b: Json = {"height": self.number(8), "time_ms": self.number(8), "parent": self.hex()}
        b["tip"] = {"position": {"slot": self.number(8), "sequence": self.number(4)}, "hash": self.hex()}
        b |= {"settled": self.number(8), "fragment_count": self.number(4)}
        b |= {"fragments_root": self.hex(), "state_root": self.hex()}
        if is_marked:
            b["queue"] = {"count": self.number(8), "hash": self.hex()}
        return {"value": b, "signatures": self.signatures()}

    def backing(self) -> Json:
        match self.number(1):
            case 0:
                return "none"
            case 1:
                links, kind = self.vec(self.header), ["receipt", "checkpoint"][self.number(1)]
                certificate = {"kind": kind, "header": self.signed_header(), "signatures": self.signatures()}
                return {"certificate": {"links": links, "certificate": certificate}}
        return {"block": {"block": self.block(), "offset": self.number(4), "path": self.vec(self.hex)}}

    def answer(self) -> Json:
        """A frame of the binary stream. One that places has `runs`, and any other a `tag` and a `cause`."""

        def run() -> tuple[int, list[int], list[bytes]]:
            return self.number(4), self.vec(lambda: self.number(8)), self.vec(lambda: self.take(32))

        match self.number(1):
            case 0:
                return {"fragment": self.signed_header(), "backing": self.backing(), "runs": self.vec(run)}
            case 1:
                return {"tag": self.number(8), "cause": REFUSALS[self.number(1)]}
            case 3:
                return {"tag": self.number(8), "cause": "not_admitted"}
        return {"tag": self.number(8), "cause": "unknown"}

    def fragment(self) -> tuple[Json, list[bytes]]:
        signed, data, ids, at = self.signed_header(), self.take(self.number(4)), [], 0
        while at < len(data):
            size = (165 if data[at] == 2 else 125) + int.from_bytes(data[at + 57 : at + 61], "little")
            ids.append(sha(data[at : at + size]))
            at += size
        return signed, ids

    def page(self) -> Page | None:
        return (self.vec(self.fragment), self.backing()) if self.number(1) else None
