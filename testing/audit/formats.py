"""The structures, hashes and Merkle trees of docs/reference/formats.md."""

from collections.abc import Sequence
from hashlib import sha256
from typing import NamedTuple

from .borsh import (
    BOOL,
    BYTES,
    STRING,
    U8,
    U16,
    U32,
    U64,
    Codec,
    Cursor,
    Json,
    array,
    choice,
    enum,
    fixed,
    marked,
    optional,
    prefixed,
    require,
    row,
    struct,
)  # fmt: skip

SLOT_MS = 2000
LATEST_RULES = 8
LEVELS = ("signed", "saved", "final", "settled")
SIGNED, SAVED, FINAL, SETTLED = range(4)

HASH = KEY = fixed(32)
SIG = fixed(64)
PATH = array(HASH)
SIGNATURES = array(row(U32, SIG))
MEMBER = struct(id=U32, name=STRING, key=KEY, zone=STRING, address=STRING, api=STRING)
_WITHOUT_MONEY = marked(
    "owners", array(row(U32, KEY)),
    version=U32, name=STRING, time_ms=U64, block_ms=U64, epoch_slots=U64, lookahead_slots=U64,
    grace_ms=U64, claim_blocks=U64, stake=U64,
    ledger=array(struct(name=STRING, key=KEY, address=STRING)),
    gateways=array(MEMBER), balances=array(row(KEY, U64)),
)  # fmt: skip
ATTESTERS = struct(keys=array(KEY), delay_blocks=U64, round=U32)
FEES = struct(free_bytes_per_s=U64, target_bytes_per_s=U64, least_price=U64, most_price=U64)
MONEY = struct(attesters=optional(ATTESTERS), fees=optional(FEES))
GENESIS = prefixed("money", MONEY, _WITHOUT_MONEY)
TERMS = struct(rules=U32, stake=U64, lookahead_slots=U64, claim_blocks=U64, extension=BYTES)
EPOCH = marked(
    "terms", TERMS, number=U64, first_slot=U64, end_slot=U64, seed=HASH, members=array(MEMBER)
)
_FLAGGED = struct(
    slot=U64, sequence=U32, first_index=U64, count=U32, parent=HASH, entries_root=HASH,
    closing=U8, opening=optional(HASH),
)  # fmt: skip
_STAMP = ("time_ms", "ledger_height")


def _encode_header(header: Json) -> bytes:
    stamp = [header.get(name, 0) for name in _STAMP]
    flagged = {name: value for name, value in header.items() if name not in _STAMP}
    flagged["closing"] = header["closing"] + 2 * any(stamp)
    return _FLAGGED.encode(flagged) + (row(U64, U64).encode(stamp) if any(stamp) else b"")


def _read_header(cursor: Cursor) -> Json:
    header = _FLAGGED.read(cursor)
    stamped, closing = divmod(header["closing"], 2)
    stamp = row(U64, U64).read(cursor) if stamped else [0, 0]
    require(stamped == any(stamp), "a header's flags are wrong")
    given = {name: number for name, number in zip(_STAMP, stamp, strict=True) if number}
    return header | {"closing": bool(closing)} | given


HEADER = Codec(_encode_header, _read_header)
SIGNED_HEADER = struct(header=HEADER, signature=SIG)
FRAGMENT_ID = struct(position=struct(slot=U64, sequence=U32), hash=HASH)
CERTIFICATE = struct(kind=choice("receipt checkpoint"), header=SIGNED_HEADER, signatures=SIGNATURES)
BLOCK = marked(
    "queue", struct(count=U64, hash=HASH),
    height=U64, time_ms=U64, parent=HASH, tip=FRAGMENT_ID, settled=U64, fragment_count=U32,
    fragments_root=HASH, state_root=HASH,
)  # fmt: skip
SIGNED_BLOCK = struct(value=BLOCK, signatures=SIGNATURES)
BACKING = enum(
    none=None,
    certificate=struct(links=array(HEADER), certificate=CERTIFICATE),
    block=struct(block=SIGNED_BLOCK, offset=U32, path=PATH),
)
PAGE = struct(fragments=array(struct(fragment=SIGNED_HEADER, transactions=BYTES)), backing=BACKING)
REFUSAL = choice(
    "malformed unknown_version payload_too_large wrong_chain bad_signature expired expiry_too_far "
    "overloaded backlog_full schedule_ended unavailable not_a_gateway predecessor_missing "
    "allowance_spent"
)
ANSWER = enum(
    placed=struct(
        fragment=SIGNED_HEADER,
        backing=BACKING,
        runs=array(struct(offset=U32, tags=array(U64), path=PATH)),
    ),
    refused=struct(tag=U64, refusal=REFUSAL),
    unknown=struct(tag=U64),
)
RESULT = struct(slot=U64, state_root=HASH, count=U64, withdrawals_root=HASH)
ITEM = enum(
    totals=struct(supply=U64, balances=U64, stakes=U64, pools=U64, burnt=U64),
    gateway=struct(
        member=MEMBER, stake=U64, standing=choice("active leaving absent slashed"),
        first_slot=optional(U64), end_slot=U64, unlock_height=optional(U64), seen=BOOL,
        quiet_slots=U64, missed_turns=U32,
    ),
    slashing=struct(
        gateway=U32, name=STRING, offence=STRING, proof=HASH, height=U64, slot=U64, reporter=KEY,
        stake=U64, reward=U64, burnt=U64, pool=U64, paid=U64, saved_claims=U64, signed_claims=U64,
        closes_height=optional(U64), closed=BOOL,
    ),
    account=struct(key=KEY, balance=U64, nonce=U64, last_order=HASH),
    claim=struct(id=HASH, slot=U64, sender=KEY, saved=BOOL, gateway=U32, paid=optional(U64)),
    charge=struct(
        slot=U64, proof=HASH, height=U64, reported_slot=U64,
        witnesses=array(struct(gateway=U32, paid=U64)), pool=U64, paid=U64, claims=U64, rate=U64,
        closes_height=optional(U64), closed=BOOL,
    ),
    bridge=struct(
        mandate=U64, attesters=ATTESTERS, deposited=U64,
        stopped=optional(enum(dispute=struct(attester=KEY, slot=U64), vote=None)),
        holds=array(struct(attester=KEY, slot=U64, is_lifted=BOOL)),
        payable=optional(RESULT), waiting=array(struct(result=RESULT, ripe_height=U64)),
    ),
    paid=struct(page=U64, bits=BYTES),
    funds=struct(
        price=U64, open_from=U64, purses=array(struct(gateway=U32, staker=U32, available=U64)),
    ),
    tab=struct(
        gateway=U32, brought_bytes=U64, paid=U64, earned=U64, debt=U64, credit=U64,
        free_from_ms=U64,
    ),
)  # fmt: skip
BENCH = U16
REPORT = struct(ancestors=array(HEADER), tip=SIGNED_HEADER)
SEAL = marked(
    "benched", array(row(U64, BENCH)),
    slot=U64, signer=U32, covers_from=U64, restarted_below=U64, late_below=U64,
    signed_off_below=U64, floor=CERTIFICATE, armed=array(U64), reports=array(REPORT),
    passed_on=array(REPORT),
)  # fmt: skip
ARM_VOTE = marked("benched", BENCH, slot=U64, previous=U64, signer=U32, signature=SIG)
TAKEOVER = struct(floor=CERTIFICATE, seals=array(struct(seal=SEAL, signature=SIG)))
OPENING = marked(
    "block", SIGNED_BLOCK, votes=array(ARM_VOTE), basis=enum(closing=HEADER, takeover=TAKEOVER)
)


def tagged(tag: str, codec: Codec, value: Json) -> str:
    return sha256(f"tidewater/1/{tag}\0".encode() + codec.encode(value)).hexdigest()


def _parents(nodes: Sequence[bytes]) -> list[bytes]:
    pairs = [sha256(nodes[i] + nodes[i + 1]).digest() for i in range(0, len(nodes) - 1, 2)]
    return [*pairs, nodes[-1]] if len(nodes) % 2 else pairs


def root_of_run(count: int, first: int, leaves: Sequence[str], path: Sequence[str]) -> str:
    require(leaves and first >= 0 and first + len(leaves) <= count, "a run lies outside its tree")
    nodes = [bytes.fromhex(leaf) for leaf in leaves]
    rest = [HASH.encode(step) for step in reversed(path)]
    while count > 1:
        if first % 2:
            require(rest, "a Merkle path is too short")
            nodes.insert(0, rest.pop())
            first -= 1
        if len(nodes) % 2 and first + len(nodes) < count:
            require(rest, "a Merkle path is too short")
            nodes.append(rest.pop())
        nodes, first, count = _parents(nodes), first // 2, (count + 1) // 2
    require(not rest, "a Merkle path is too long")
    return nodes[0].hex()


def merkle_root(leaves: Sequence[str]) -> str:
    return root_of_run(len(leaves), 0, leaves, []) if leaves else "00" * 32


class Header(NamedTuple):
    """What the checks need of a fragment's header. Tuples sort by position."""

    slot: int
    sequence: int
    first_index: int
    entries: int
    parent: str
    closing: bool
    hash: str
    time_ms: int = 0
    ledger_height: int = 0

    @staticmethod
    def of(value: Json) -> "Header":
        return Header(
            value["slot"], value["sequence"], value["first_index"], value["count"],
            value["parent"], value["closing"], tagged("header", HEADER, value),
            value.get("time_ms", 0), value.get("ledger_height", 0),
        )  # fmt: skip

    @property
    def end(self) -> int:
        return self.first_index + self.entries

    @property
    def id(self) -> Json:
        return {"position": {"slot": self.slot, "sequence": self.sequence}, "hash": self.hash}

    def follows(self, parent: "Header") -> bool:
        if self.parent != parent.hash or self.first_index != parent.end:
            return False
        if self.time_ms < parent.time_ms:
            return False
        if self.sequence == 0:
            return parent.slot < self.slot and parent.ledger_height <= self.ledger_height
        adjacent = parent.slot == self.slot and parent.sequence == self.sequence - 1
        return adjacent and not parent.closing and parent.ledger_height == self.ledger_height

    def conflicts(self, other: "Header") -> bool:
        if self.slot != other.slot:
            return False
        low, high = sorted((self, other))
        match high.sequence - low.sequence:
            case 0:
                return low.hash != high.hash
            case 1:
                return not high.follows(low)
        return low.closing or high.first_index < low.end


def transaction_id(transaction: bytes) -> str:
    return sha256(transaction).hexdigest()


def transaction_size(data: bytes, at: int = 0) -> int:
    return (165 if data[at : at + 1] == b"\2" else 125) + payload_size(data, at)


def payload_size(data: bytes, at: int = 0) -> int:
    return int.from_bytes(data[at + 57 : at + 61], "little")


def predecessor(transaction: bytes) -> tuple[str, int] | None:
    """The id and the expiry of the transaction that it must follow."""
    if transaction[:1] != b"\2":
        return None
    return transaction[61:93].hex(), U64.decode(transaction[93:101])


def split_transactions(data: bytes) -> list[bytes]:
    transactions, at = [], 0
    while at < len(data):
        end = at + transaction_size(data, at)
        require(end <= len(data), "a transaction is cut short")
        transactions.append(data[at:end])
        at = end
    return transactions
