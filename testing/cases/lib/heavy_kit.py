"""Additions to small_chain: megabytes a second on binary streams, with a record, and the settled log as a replica serves it."""

import collections
import hashlib
import json
import os
import re
import socket
import struct
import time

from core_tools import Reader, background
from ledger_tools import Wire, give_up
from small_chain import until


def need(test, seconds, why):
    return until(test, seconds) or give_up(why)


class Heavy:
    """Sends `rate` bytes a second, spread over the gateways. `saved` maps an index to the id that was promised there."""

    def __init__(self, chain, rate, size=32_000, nodes=None):
        self.chain, self.rate, self.size, self.nodes = chain, rate, size, nodes or chain.gateways
        self.saved, self.clashes, self.verdicts, self.refused = {}, [], collections.Counter(), set()
        self.start_ms, self.noise = json.load(open(chain.genesis))["time_ms"], os.urandom(size)
        [background(self.send, node) for node in self.nodes]

    def send(self, node):
        while True:
            try:
                with socket.create_connection((node.reach, node.port), 2) as link:
                    link.sendall(
                        b"GET /stream HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n"
                    )
                    file, ids, due = link.makefile("rb"), [], time.monotonic()
                    if b" 101 " not in file.readline():
                        raise OSError
                    while file.readline().strip():
                        pass
                    link.settimeout(None)
                    background(self.read, file, ids)
                    while True:
                        if not self.rate:
                            time.sleep(0.1)
                            continue
                        due = max(due + self.size * len(self.nodes) / self.rate, time.monotonic() - 0.2)
                        time.sleep(max(0, due - time.monotonic()))
                        slot = int(time.time() * 1000 - self.start_ms) // 2000
                        transaction = self.chain.sign_payload(self.noise, slot + 20)
                        ids.append(hashlib.sha256(transaction).digest())
                        link.sendall(struct.pack("<IQ", len(transaction), len(ids) - 1) + transaction)
            except OSError:
                time.sleep(0.2)

    def read(self, file, ids):
        try:
            while len(head := file.read(4)) == 4:
                if len(body := file.read(size := int.from_bytes(head, "little"))) < size:
                    break
                for tag, verdict in Reader(body).answer():
                    self.verdicts[verdict if type(verdict) is str else "saved"] += 1
                    if type(verdict) is tuple and self.saved.setdefault(verdict[0], ids[tag]) != ids[tag]:
                        self.clashes.append(verdict)
                    if type(verdict) is str and verdict != "unknown":
                        self.refused.add(ids[tag])
        except OSError:
            pass


def transactions(chain, piece):
    """The ids of this script's transactions in a piece, in order. Each has the same first 41 bytes."""
    start, at, ids = b"\1" + chain.id[:8] + chain.sender, 0, []
    while (at := piece.find(start, at)) >= 0:
        end = at + 61 + int.from_bytes(piece[at + 57 : at + 61], "little") + 64
        ids.append(hashlib.sha256(piece[at:end]).digest())
        at = end
    return ids


def page(wire, index):
    """The piece that has this entry, or why the replica gives none."""
    head, body = wire.ask(b"\7\0" + struct.pack("<Q", index))
    return body if head[0] == 3 else re.sub(rb"[^ -~]", b"", head).decode() or f"answer {head[0]}"


def ledger_log(chain, replica, length):
    """The settled log's ids from one replica, and why it ends early."""
    log = []
    with Wire(chain, replica, 30) as wire:
        while len(log) < length:
            piece = page(wire, len(log))
            if type(piece) is str:
                return log, piece
            log += transactions(chain, piece)
    return log, None
