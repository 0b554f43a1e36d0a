"""Verifies evidence of the log, trusting only the genesis file."""

from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache, lru_cache
from itertools import combinations, pairwise
from typing import NamedTuple

from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from . import formats as f
from .borsh import U32, U64, Codec, InvalidError, Json, require, row, variant
from .formats import Header

MAX_PAYLOAD = 131_072
DRAW = row(f.HASH, U32, U32)


class UnscheduledError(InvalidError):
    """Evidence names a slot whose epoch is not known yet."""


class Rule(NamedTuple):
    """How many witnesses a slot has, and how many of them it takes to save and to take over."""

    witnesses: int
    receipts: int
    seals: int


SMALL, LARGE = Rule(7, 5, 5), Rule(10, 7, 6)


class Duty(NamedTuple):
    leader: int
    witnesses: list[int]
    members: dict[int, Json]
    rule: Rule


class Fragment(NamedTuple):
    header: Header
    transactions: list[bytes]
    ids: list[str]


@lru_cache(maxsize=1 << 15)
def _verifies(key: str, message: bytes, signature: str) -> bool:
    try:
        VerifyKey(f.KEY.encode(key)).verify(message, f.SIG.encode(signature))
    except BadSignatureError:
        return False
    return True


def seat_caps(rule: Rule, sizes: Counter[str | None], to_share: bool) -> dict[str | None, int]:
    """The most seats of each zone or provider. `sizes` has them in their drawn order."""
    seats, total = rule.witnesses, sizes.total()
    caps = dict.fromkeys(sizes, seats)
    for name, n in sizes.items():
        if name is not None and total - n >= quorum(total):
            caps[name] = min(seats - rule.receipts, -(-seats * n // total) if to_share else seats)
    offers = {z: n * (total + seats) for z, n in sizes.items()}
    while sum(min(offers[z], 2 * total * caps[z]) for z in sizes) < 2 * total * seats:
        held = [z for z in sizes if caps[z] < seats and offers[z] > 2 * total * caps[z]]
        caps[min(held[1:], key=caps.__getitem__)] += 1
    return caps


def seat_by_losses(
    zone: dict[int, str | None], provider: dict[int, str | None], leader: int
) -> list[int] | None:
    """Ten witnesses by the rule of version 8, if it finds them. `zone` has the drawn order."""
    total = len(zone)
    zones, providers = (
        [{id for id in names if names[id] == name} for name in set(names.values()) - {None}]
        for names in (zone, provider)
    )
    large = [
        lost
        for lost in providers
        if 10 * len(lost) > 3 * total and total - len(lost) >= quorum(total)
    ]
    losses = [lost for lost in zones if total - len(lost) >= quorum(total)]
    losses += [lost for lost in providers if 10 * len(lost) <= 3 * total]
    pairs = [a | b for a, b in combinations(zones, 2) if 10 * len(a | b) <= 3 * total]
    others = [id for id in zone if id != leader]
    sizes, half = Counter(zone.values()), (total + 10) // 2
    strict = (False, 3, 3, 3, 3, half)
    yielding = [
        strict,
        (False, 4, 3, 3, 4, half),
        (False, 4, 3, 3, 10, half),
        (False, 4, 3, 4, 10, half),
        (False, 4, 4, 4, 10, total),
    ]
    for skipped, passes in [(0, [(True, 3, 3, 3, 3, half), strict]), *enumerate([yielding] * 10)]:
        witnesses: list[int] = []
        for to_share, with_leader, without, pair, most, end in passes:
            for id in (others[skipped:] + others[:skipped])[:end]:
                alike = sum(zone[w] == zone[id] for w in witnesses)
                if id in witnesses or (to_share and alike >= 10 * sizes[zone[id]] // total):
                    continue
                if any(id in lost and len(lost.intersection(witnesses)) >= most for lost in large):
                    continue
                if all(
                    len(lost.intersection(witnesses)) < (with_leader if leader in lost else cap)
                    for group, cap in [(losses, without), (pairs, pair)]
                    for lost in group
                    if id in lost
                ):
                    witnesses.append(id)
                if len(witnesses) == 10:
                    return witnesses
    return None


def seat(version: int, rule: Rule, order: list[Json], leader: int) -> list[int]:
    """The witnesses among the members in their drawn `order`."""
    seats = rule.witnesses
    zone: dict[int, str | None] = {member["id"]: member["zone"] for member in order}
    provider: dict[int, str | None] = dict.fromkeys(zone)
    for member in order if version >= 7 else []:
        name, at, host = member["zone"].partition("@")
        zone[member["id"]], provider[member["id"]] = name.partition("/")[0], host if at else None
    if version >= 8 and rule == LARGE and (found := seat_by_losses(zone, provider, leader)):
        return found
    sizes = Counter(zone.values())
    caps = seat_caps(rule, sizes, to_share=version >= 7)
    provider_caps = seat_caps(rule, Counter(provider.values()), to_share=False)
    due = {z: min(caps[z], seats * n // len(order)) for z, n in sizes.items()}
    passes = [(due, 0), (caps, 0), (caps, 1), (caps, seats)]
    if version < 4:
        passes = [(dict.fromkeys(sizes, cap), 0) for cap in range(2, seats + 1)]
    witnesses: list[int] = []
    for allowed, beyond in passes:
        end = len(order)
        for place, id in enumerate(zone):
            if place >= end or len(witnesses) == seats:
                break
            alike = sum(zone[w] == zone[id] for w in witnesses)
            if id in [leader, *witnesses] or alike >= allowed[zone[id]]:
                continue
            alike = sum(provider[w] == provider[id] for w in witnesses)
            if alike < provider_caps[provider[id]] + beyond:
                witnesses.append(id)
            else:
                end = (len(order) + seats) // 2
    return witnesses


def quorum(gateways: int) -> int:
    return (gateways + 5) // 2


def require_ascending(numbers: Iterable[int]) -> None:
    require(all(a < b for a, b in pairwise(numbers)), "numbers are not strictly ascending")


def require_chain(headers: Sequence[Header]) -> None:
    require(all(b.follows(a) for a, b in pairwise(headers)), "a header does not follow the last")


class Chain:
    def __init__(self, genesis: Json) -> None:
        self.genesis = genesis
        self.id = f.tagged("genesis", f.GENESIS, {"grace_ms": 0, **genesis})
        end = genesis["lookahead_slots"] + genesis["epoch_slots"]
        self.epochs: list[Json] = [
            {"first_slot": 0, "end_slot": end, "seed": self.id, "members": genesis["gateways"]}
        ]
        self.duty = cache(self._draw)

    def clock_slot(self, unix_s: float) -> int:
        return max(0, int(unix_s * 1000 - self.genesis["time_ms"]) // f.SLOT_MS)

    def slot_start(self, slot: int) -> float:
        return float(self.genesis["time_ms"] + slot * f.SLOT_MS) / 1000

    def name(self, gateway: int) -> str:
        names = (m["name"] for e in self.epochs for m in e["members"] if m["id"] == gateway)
        return next(names, f"gateway {gateway}")

    def signed_bytes(self, purpose: str, message: bytes) -> bytes:
        namespace = f"tidewater/1/{purpose}".encode() + bytes.fromhex(self.id)
        return bytes([len(namespace)]) + namespace + message

    def signature(self, key: str, purpose: str, message: bytes, signature: str) -> None:
        valid = _verifies(key, self.signed_bytes(purpose, message), signature)
        require(valid, f"a signature of purpose {purpose} is wrong")

    def sign(self, key: SigningKey, nonce: int, expiry: int, payload: bytes) -> bytes:
        head = b"\1" + bytes.fromhex(self.id)[:8] + bytes(key.verify_key)
        return self.seal(
            key, head + U64.encode(nonce) + U64.encode(expiry) + U32.encode(len(payload)) + payload
        )

    def seal(self, key: SigningKey, body: bytes) -> bytes:
        return body + key.sign(self.signed_bytes("transaction", body)).signature

    def flaw(self, transaction: bytes, slot: int, *, trust_signature: bool = False) -> str | None:
        """Why a transaction cannot be an entry in a slot, if there is a reason."""
        is_successor = transaction[:1] == b"\2" and self.rules(slot) >= 5
        if transaction[:1] not in (b"", b"\1") and not is_successor:
            return "unknown_version"
        if f.payload_size(transaction) > MAX_PAYLOAD:
            return "payload_too_large"
        if len(transaction) != f.transaction_size(transaction):
            return "malformed"
        if transaction[1:9].hex() != self.id[:16]:
            return "wrong_chain"
        expiry = U64.decode(transaction[49:57])
        if not slot <= expiry <= slot + 32:
            return "expired" if expiry < slot else "expiry_too_far"
        if (after := f.predecessor(transaction)) and after[1] < slot:
            return "expired"
        if trust_signature:
            return None
        message = self.signed_bytes("transaction", transaction[:-64])
        valid = _verifies(transaction[9:41].hex(), message, transaction[-64:].hex())
        return None if valid else "bad_signature"

    def statement(self, purpose: str, codec: Codec, signed: Json) -> Json:
        replicas, signatures = self.genesis["ledger"], signed["signatures"]
        require_ascending(place for place, _ in signatures)
        require(len(signatures) > len(replicas) // 2, "too few replicas signed")
        message = bytes.fromhex(f.tagged(purpose, codec, signed["value"]))
        for place, signature in signatures:
            require(0 <= place < len(replicas), "an unknown replica signed")
            self.signature(replicas[place]["key"], purpose, message, signature)
        return signed["value"]

    def block(self, signed: Json) -> Json:
        return self.statement("block", f.BLOCK, signed)

    def add_epoch(self, signed: Json) -> Json:
        epoch = self.statement("epoch", f.EPOCH, signed)
        members = epoch["members"]
        require(epoch["first_slot"] < epoch["end_slot"], "an epoch has no slots")
        require(8 <= len({m["key"] for m in members}) == len(members) <= 256, "a bad gateway set")
        require_ascending(member["id"] for member in members)
        require("terms" not in epoch or epoch["terms"]["rules"] >= 5, "terms of too low a version")
        if epoch not in self.epochs:
            self.epochs.append(epoch)
        return epoch

    def _epoch(self, slot: int) -> Json:
        epoch = next((e for e in self.epochs if e["first_slot"] <= slot < e["end_slot"]), None)
        if epoch is None:
            raise UnscheduledError(f"slot {slot} is not scheduled")
        return epoch

    def rules(self, slot: int) -> int:
        """The version of the rules that a slot runs under."""
        version = self._epoch(slot).get("terms", {"rules": self.genesis["version"]})["rules"]
        require(1 <= version <= f.LATEST_RULES, f"version {version} of the rules is not known")
        return int(version)

    def _draw(self, slot: int) -> Duty:
        epoch, version = self._epoch(slot), self.rules(slot)
        members = {member["id"]: member for member in epoch["members"]}
        size = len(members)
        rule = LARGE if version >= 3 and size > LARGE.witnesses else SMALL
        seats = rule.witnesses
        rounds, spacing = (1, 0) if version == 1 else (16, min(4, (size - seats - 1) // 4))
        turn = (slot - epoch["first_slot"]) % (rounds * size)

        def drawn(tag: str, turn: int) -> list[int]:
            return sorted(members, key=lambda id: f.tagged(tag, DRAW, (epoch["seed"], turn, id)))

        leaders = drawn("leaders", 0)
        leader = leaders[turn % size]
        near = {leaders[(turn + d) % size] for d in range(-spacing, spacing + 1)}
        order = sorted(drawn("witnesses", turn), key=lambda id: id in near)
        witnesses = seat(version, rule, [members[id] for id in order], leader)
        return Duty(leader, witnesses, members, rule)

    def header(self, signed: Json) -> Header:
        header = Header.of(signed["header"])
        require(header.slot > 0, "a header of slot 0 is signed")
        opens = signed["header"]["opening"] is not None
        require(opens == (header.sequence == 0), "an opening is misplaced")
        stamped = header.time_ms or header.ledger_height
        require(self.rules(header.slot) >= 5 or not stamped, "a header has a time before version 5")
        end_ms = self.genesis["time_ms"] + (header.slot + 1) * f.SLOT_MS
        require(header.time_ms <= end_ms, "a header's time is after its slot")
        duty = self.duty(header.slot)
        message = f.FRAGMENT_ID.encode(header.id)
        self.signature(duty.members[duty.leader]["key"], "header", message, signed["signature"])
        return header

    def votes(self, kind: str, fragment: Json, signatures: Iterable[Sequence[Json]]) -> None:
        duty, message = self.duty(fragment["position"]["slot"]), f.FRAGMENT_ID.encode(fragment)
        allowed = {"receipt": duty.witnesses, "checkpoint": list(duty.members)}[kind]
        for signer, signature in signatures:
            require(signer in allowed, f"a {kind} is from the wrong gateway")
            self.signature(duty.members[signer]["key"], kind, message, signature)

    def certificate(self, certificate: Json) -> Header:
        header, signatures = self.header(certificate["header"]), certificate["signatures"]
        require_ascending(signer for signer, _ in signatures)
        duty, is_receipt = self.duty(header.slot), certificate["kind"] == "receipt"
        needed = duty.rule.receipts if is_receipt else quorum(len(duty.members))
        require(len(signatures) >= needed, "a certificate has too few signatures")
        self.votes(certificate["kind"], header.id, signatures)
        return header

    def backing(self, fragment: Header, backing: Json) -> int:
        """The level to which the backing raises the fragment."""
        kind, body = variant(backing)
        if kind == "none":
            return f.SIGNED
        if kind == "block":
            block = self.block(body["block"])
            count = block["fragment_count"]
            root = f.root_of_run(count, body["offset"], [fragment.hash], body["path"])
            require(root == block["fragments_root"], "the block lacks the fragment")
            return f.SETTLED
        top = self.certificate(body["certificate"])
        if top != fragment or body["links"]:
            require_chain([fragment, *map(Header.of, body["links"]), top])
        if body["certificate"]["kind"] == "checkpoint":
            return f.FINAL
        require(top.slot == fragment.slot, "receipts cover only their own slot")
        return f.SAVED

    def run(self, signed: Json, offset: int, ids: Sequence[str], path: Sequence[str]) -> None:
        root = f.root_of_run(signed["header"]["count"], offset, ids, path)
        require(root == signed["header"]["entries_root"], "the fragment lacks the transaction")

    def promise(self, promise: Json) -> tuple[Header, int]:
        header = self.header(promise["fragment"])
        offset = promise["index"] - header.first_index
        self.run(promise["fragment"], offset, [promise["id"]], promise["path"])
        return header, self.backing(header, promise["backing"])

    def page(self, page: Json, index: int, level: int) -> tuple[list[Fragment], int]:
        fragments = []
        for part in page["fragments"]:
            body = part["transactions"]
            if isinstance(body, str):
                transactions = f.split_transactions(bytes.fromhex(body))
            else:
                transactions = [bytes.fromhex(transaction) for transaction in body]
                whole = all(len(t) == f.transaction_size(t) for t in transactions)
                require(whole, "a transaction is not whole")
            header, ids = self.header(part["fragment"]), list(map(f.transaction_id, transactions))
            require(len(ids) == header.entries, "a fragment has the wrong number of entries")
            root = part["fragment"]["header"]["entries_root"]
            require(f.merkle_root(ids) == root, "entries do not match their header")
            fragments.append(Fragment(header, transactions, ids))
        require(fragments, "a page is empty")
        first, last = fragments[0].header, fragments[-1].header
        require(first.first_index <= index < first.end, "a page starts at the wrong entry")
        require_chain([fragment.header for fragment in fragments])
        reached = self.backing(last, page["backing"])
        require(reached >= max(level, f.SAVED), "a page is below the level asked for")
        require(reached > f.SAVED or first.slot == last.slot, "receipts do not cover the page")
        return fragments, reached
