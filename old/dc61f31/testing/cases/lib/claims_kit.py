"""Lies, lost promises and charges, for cases on a LedgerChain."""

import hashlib
import os
import re
import shutil
import struct
import time

from ledger_tools import give_up, tagged
from operator_tools import attempt
from small_chain import until


def past_turn(reader, node, since=1):
    """The last slot before the running one that `node` was to lead."""
    slot = reader.status()["slot"]
    first = max(slot - 24, since)
    turns = reader.call("tw_schedule", {"slot": first, "count": max(slot - first, 1)})["result"]
    return next((turn["slot"] for turn in reversed(turns) if turn["leader"] == node.name), None)


def lie(chain, reader, key, slot):
    proof = [chain.header(key, slot, 9000, 10**6, os.urandom(32)) for _ in range(2)]
    return reader.call("tw_report", {"evidence": {"offence": {"conflicting_headers": proof}}}, 15)


def false_promise(chain, key, slot, index=10**6):
    """The parameters of `tw_claim` for a signed promise that cannot be kept."""
    transaction = chain.sign_payload(os.urandom(8), slot + 5)
    entry = hashlib.sha256(transaction).digest()
    fragment = chain.header(key, slot, 9000, index, entry)
    promise = {"id": entry.hex(), "index": index, "fragment": fragment, "path": [], "backing": "none"}
    return {"promise": promise, "transaction": transaction.hex()}


def fate(reader, promise):
    found = reader.call("tw_fate", {"promise": promise}, 15).get("result") or {}
    return {name: found[name] for name in ("fate", "gateway", "amount", "closes_height") if name in found}


def fresh_slot(reader):
    slot = reader.status()["slot"]
    until(lambda: reader.status()["slot"] > slot, 10) or give_up("no slot begins")
    time.sleep(0.2)
    return reader.status()


def lose_by_sign_off(chain, holder=None):
    """A promise is saved on five witnesses, whose disks are lost with the leader's. Gives its claim, and those five."""
    status = fresh_slot(chain.gateways[0])
    leader, witnesses = chain.named(status["leader"]), [chain.named(name) for name in status["witnesses"]]
    witnesses.sort(key=lambda node: node is not holder)
    holders = witnesses[:5]
    for node in set(chain.gateways) - {leader, *holders}:
        node.stop()
    transaction = chain.sign(leader).hex()
    answer = leader.call("tw_submit", {"transaction": transaction, "wait": "saved"})
    promise = answer.get("result") or give_up(f"nothing was saved: {answer}")
    for node in [leader] + holders:
        node.stop()
    for node in holders:
        shutil.rmtree(node.data)
    others = [node for node in chain.gateways if node is not leader]
    for node in others:
        node.start()
    time.sleep(8)
    for _ in range(8):
        named = [int(n) for node in others for n in re.findall(r"slot (\d+)", node.status().get("waiting_for") or "")]
        for node in others if named else []:
            attempt("sign-off", "--config", node.config, "--slot", max(named))
        if until(lambda: type(chain.send(witnesses[-1])) is int, 10):
            break
    shutil.rmtree(leader.data)
    leader.start()
    until(lambda: all(node is holder or node.ready() for node in chain.gateways), 90) or give_up(
        "the gateways do not recover"
    )
    until(lambda: fate(witnesses[-1], promise).get("fate") in ("lost", "claimable"), 20) or give_up("it was kept")
    return {"promise": promise, "transaction": transaction}, holders


def false_seal(chain, key, signer, slot):
    """The parameters of `tw_report`: a vote that arms `slot`, and a seal for the next slot that leaves it out."""
    zeros = "00" * 32
    encoded = struct.pack("<QI", slot + 1, signer) + bytes(32) + b"\1" + bytes(88) + b"\1\0" + bytes(80)
    header = dict(
        slot=0, sequence=0, first_index=0, count=0, parent=zeros, entries_root=zeros, closing=True, opening=None
    )
    seal = dict(slot=slot + 1, signer=signer, covers_from=0, restarted_below=0, late_below=0, signed_off_below=0)
    seal["floor"] = dict(kind="checkpoint", header=dict(header=header, signature=zeros * 2), signatures=[])
    seal.update(armed=[], reports=[], passed_on=[])
    vote = key.sign(chain, "arm", struct.pack("<QQ", slot, slot - 1)).hex()
    arm = dict(slot=slot, previous=slot - 1, signer=signer, signature=vote)
    signed = dict(seal=seal, signature=key.sign(chain, "seal", tagged("seal", encoded)).hex())
    return {"evidence": {"offence": {"false_seal": dict(seal=signed, denied={"arm": arm}, loss=None)}}}
