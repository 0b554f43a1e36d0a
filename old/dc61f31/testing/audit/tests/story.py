"""A small record in which every promise is kept, for tests to doctor.

Ten slots have two fragments of two entries each. The leader of slot 3 also has a rival of its last
fragment saved, is slashed, and the loser is paid.
"""

from typing import Any

from nacl.signing import SigningKey
from testing.audit import formats as f
from testing.audit import record as r
from testing.audit.borsh import Json
from testing.audit.chain import Chain

from .test_vectors import vectors

STAKE = 1_000_000_000
FORKED_SLOT = 3
KEY = SigningKey(bytes(32))


class Story:
    def __init__(self, version: int = 1) -> None:
        genesis = vectors("genesis") | {"lookahead_slots": 150, "stake": STAKE, "balances": []}
        genesis |= {"time_ms": 0, "block_ms": 12_000}
        if version == 3:
            # A set of ten still has seven witnesses.
            genesis |= {"version": version, "gateways": genesis["gateways"][:10]}
        self.chain = chain = Chain(genesis)
        self.liar = chain.name(chain.duty(FORKED_SLOT).leader)
        self.honest = chain.name(chain.duty(1).leader)
        self.events: list[r.Event] = [r.Began(r.VERSION, 2, genesis, 0), r.Ended(22)]
        self.events.append(r.Fault(6, 8, "equivocate", [self.liar]))
        self.events.append(r.Fault(6, 8, "pause", self.witnesses(FORKED_SLOT)[-1:]))
        self.values: dict[f.Header, Json] = {}
        self.headers: list[f.Header] = []
        self._sent = 0
        for slot in range(1, 11):
            for sequence in range(2):
                if (slot, sequence) == (FORKED_SLOT, 1):
                    self._lose_a_fragment()
                self.settle(slot, sequence, [self.send(slot * 2 + sequence * 0.9) for _ in "ab"])
        self._close_the_books()

    def witnesses(self, slot: int) -> list[str]:
        """In an order that keeps the story's honest gateway from the last place."""
        names = map(self.chain.name, self.chain.duty(slot).witnesses)
        return sorted(names, key=lambda name: name != self.honest)

    def transaction(self, expiry: int = 20) -> bytes:
        self._sent += 1
        return self.chain.sign(KEY, self._sent, expiry, b"")

    def send(self, time: float, lane: str = "stream/0") -> bytes:
        data = self.transaction()
        id = f.transaction_id(data)
        self.events.append(r.Sent(time, lane, self._sent, self.honest, id, 20, None))
        return data

    def refuse(self, cause: str) -> None:
        self.send(21, "stream/1")
        self.events.append(r.Declined(21, "stream/1", self._sent, "refused", cause))

    def sign(self, slot: int, sequence: int, transactions: list[bytes], **changes: Any) -> f.Header:
        """Records the next fragment's header, and a saved promise for each entry that was sent."""
        ids, last = list(map(f.transaction_id, transactions)), self.headers[-1:]
        value = {
            "slot": slot, "sequence": sequence, "first_index": last[0].end if last else 0,
            "count": len(ids), "parent": last[0].hash if last else self.chain.id,
            "entries_root": f.merkle_root(ids), "closing": False, "opening": None,
        } | changes  # fmt: skip
        header = f.Header.of(value)
        self.values[header] = value
        self.events.append(r.Signed({"header": value, "signature": header.hash}))
        for place, id in enumerate(ids, header.first_index):
            for s in [sent for sent in self.all(r.Sent) if sent.id == id]:
                promised = r.Promised(s.time, s.lane, s.number, id, place, f.SAVED, header.hash)
                self.events.append(promised)
        return header

    def settle(self, slot: int, sequence: int, transactions: list[bytes], **changes: Any) -> None:
        header = self.sign(slot, sequence, transactions, **changes)
        self.headers.append(header)
        self.events.append(r.Settled(header.hash, b"".join(transactions).hex()))
        self.events.append(r.Read(self.honest, f.SETTLED, [header.hash]))

    def pay(self, loser: f.Header, data: bytes) -> None:
        """Pays for the first entry of a fragment with receipts from the first five witnesses."""
        ids = {self.chain.name(id): id for id in self.chain.duty(loser.slot).witnesses}
        signatures = [(ids[name], "") for name in self.witnesses(loser.slot)[:5]]
        promise = {
            "index": loser.first_index,
            "fragment": {"header": self.values[loser]},
            "backing": {"certificate": {"certificate": {"signatures": signatures}}},
        }
        facts = f.transaction_id(data), loser.slot, f.SAVED, data[9:41].hex()
        self.events.append(r.Fate(*facts, "paid", STAKE // 100, promise))

    def _lose_a_fragment(self) -> None:
        data = self.send(6.9, "batch/0")
        self.loser = self.sign(FORKED_SLOT, 1, [data])
        self.pay(self.loser, data)
        self.events += [
            r.Read(self.honest, f.SAVED, [self.loser.hash]),
            r.Read(self.honest, f.SAVED, [self.headers[-1].hash]),
            r.Rewound(self.honest, f.SAVED, 0, self.loser.first_index),
            r.Proved(self.honest, self.liar, {}),
            r.Polled(7, 7.1, self.honest, [self.liar], 3, 8, 0, 182),
            r.Polled(8.5, 8.6, "follower", [], 4, 12, 0, 182),
            r.Polled(9.5, 9.6, "follower", [self.liar], 4, 14, 0, 182),
        ]

    def _close_the_books(self) -> None:
        members, paid, parent = self.chain.genesis["gateways"], STAKE // 100, self.chain.id
        left = STAKE * 45 // 100 - paid if self.chain.genesis["version"] == 3 else 0
        totals = {"supply": STAKE * len(members), "stakes": STAKE * (len(members) - 1)}
        slashing = {"name": self.liar, "stake": STAKE, "saved_claims": 1, "signed_claims": 0}
        slashing |= {"reward": STAKE // 20, "paid": paid, "pool": left, "closed": True}
        slashing |= {"gateway": self.chain.duty(FORKED_SLOT).leader, "slot": FORKED_SLOT}
        slashing["burnt"] = STAKE - STAKE // 20 - paid - left
        self.holdings: list[Json] = [
            {"totals": totals | {"balances": paid, "pools": left, "burnt": STAKE - paid - left}},
            {"slashing": slashing},
            {"account": {"key": bytes(KEY.verify_key).hex(), "balance": paid}},
            *(
                {"gateway": {"member": m, "stake": STAKE * (m["name"] != self.liar)}}
                for m in members
            ),
        ]
        self.events += [r.Holdings(self.holdings), r.Probed(self.honest, None)]
        for height, tip in enumerate((self.headers[9], self.headers[-1]), 1):
            block = {
                "height": height, "time_ms": height * 12_000, "parent": parent, "tip": tip.id,
                "settled": tip.end,
                "fragment_count": 10, "fragments_root": parent, "state_root": parent,
            }  # fmt: skip
            parent = f.tagged("block", f.BLOCK, block)
            self.events.append(r.Published(self.honest, "block", {"value": block}))

    def all(self, kind: type[r.E]) -> list[r.E]:
        return [event for event in self.events if isinstance(event, kind)]

    def change(self, kind: type[r.Event], which: int, **fields: Any) -> None:
        event = self.all(kind)[which]
        self.events[self.events.index(event)] = event._replace(**fields)

    def forget(self, kind: type[r.Event]) -> None:
        self.events = [event for event in self.events if not isinstance(event, kind)]
