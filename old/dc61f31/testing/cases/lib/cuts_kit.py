"""Shared by the cases about cut journals."""

import glob
import os
import re

from core_tools import give_up
from history_kit import id_of


def send(chain, wait, size=32, node=None):
    node = node or chain.gateways[0]
    transaction = chain.sign(node, size)
    answer = node.call("tw_submit", {"transaction": transaction.hex(), "wait": wait}, 70)
    return transaction, (answer.get("result") or give_up(answer))["index"]


def harm(node, entry):
    """Flips one bit of that entry in a stopped node's journal."""
    for path in sorted(glob.glob(f"{node.data}/*.log")):
        with open(path, "r+b") as file:
            if (at := (data := file.read()).find(entry[0])) >= 0:
                os.pwrite(file.fileno(), bytes([data[at + 70] ^ 1]), at + 70)
                return os.fsync(file.fileno())
    give_up(f"the entry is not in the journal of {node.name}")


def id_at(node, index, level="saved", seconds=0):
    call = {"index": index, "level": level, "timeout_ms": seconds * 1000}
    return (node.call("tw_promise", call, seconds + 5).get("result") or {}).get("id")


def serves(node, entry, level="saved"):
    return id_at(node, entry[1], level) == id_of(entry[0]).hex()


def named_slots(chain):
    waits = [node.status().get("waiting_for") or "" for node in chain.gateways]
    return [int(slot) for what in waits for slot in re.findall(r"slot (\d+)$", what)]


def listing(node):
    names = sorted(name for name in os.listdir(node.data) if name.endswith((".log", ".cut")))
    return {name: os.stat(f"{node.data}/{name}").st_blocks // 2 for name in names}
