"""Users with a key for each gateway, the ledger's bills held against the settled log, and an exchange under load."""

import collections
import hashlib
import http.client
import json
import os
import socket
import struct
import threading
import time

from bridge_kit import Attester, Bank
from ledger_tools import ORDER, R_POINT, R_SCALAR, LedgerChain, give_up
from operator_tools import attempt
from small_chain import base_times, tw, until

OVERHEAD = 125  # a transaction's bytes beside its payload


def as_shipped(node):
    """No address is trusted, and nobody is sponsored."""
    node.sponsors, node.extra = False, "[api.limits]\ntrusted = []"


class User:
    """Sends through one gateway, with a key of its own, until it is stopped."""

    def __init__(self, chain, node, size=8000, count=1, pause=0.05, source="127.0.0.1", timeout_ms=8000):
        self.chain, self.node, self.size, self.count, self.pause = chain, node, size, count, pause
        self.source, self.timeout_ms, self.scalar = source, timeout_ms, int.from_bytes(os.urandom(30), "little")
        self.key, self.nonce, self.slot = base_times(self.scalar), 0, 0
        self.after = b""  # a predecessor's id and expiry
        self.answers, self.saved_bytes, self.runs, self.waits = collections.Counter(), 0, False, []

    def start(self):
        self.runs, self.thread = True, threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        return self

    def sign(self, payload):
        self.nonce += 1
        fields, space = (
            struct.pack("<QQI", self.nonce, self.slot + 20, len(payload)),
            b"tidewater/1/transaction" + self.chain.id,
        )
        body = (b"\2" if self.after else b"\1") + self.chain.id[:8] + self.key + fields + self.after + payload
        k = int.from_bytes(hashlib.sha512(R_POINT + self.key + bytes([len(space)]) + space + body).digest(), "little")
        return body + R_POINT + ((R_SCALAR + k * self.scalar) % ORDER).to_bytes(32, "little")

    def post(self, body):
        seconds = self.timeout_ms / 1000 + 2
        link = http.client.HTTPConnection(self.node.reach, self.node.port, seconds, source_address=(self.source, 0))
        try:
            link.request("POST", "/", json.dumps(body), {"Content-Type": "application/json"})
            response = link.getresponse()
            return json.loads(response.read()) if response.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        finally:
            link.close()

    def look(self):
        status = (self.post({"jsonrpc": "2.0", "id": 0, "method": "tw_status"}) or {}).get("result", {})
        self.slot = max(self.slot, status.get("slot", 0), status.get("clock_slot", 0))

    def send(self):
        """One batch. Gives whether it was answered."""
        sent, start = [self.sign(bytes(self.size)) for _ in range(self.count)], time.monotonic()
        params = [{"transaction": each.hex(), "timeout_ms": self.timeout_ms} for each in sent]
        answers = self.post(
            [{"jsonrpc": "2.0", "id": i, "method": "tw_submit", "params": p} for i, p in enumerate(params)]
        )
        for answer in answers or []:
            self.answers["saved" if "result" in answer else answer["error"]["data"]["cause"]] += 1
            self.saved_bytes += len(sent[answer["id"]]) * ("result" in answer)
        self.waits.append((start, time.monotonic() - start))
        return bool(answers)

    def run(self):
        looked = 0
        while self.runs:
            if time.monotonic() - looked > 2:
                looked = time.monotonic()
                self.look()
            time.sleep(self.pause if self.send() else 0.2)


def stop(users):
    for user in users:
        user.runs = False
    for user in users:
        user.thread.join()


def fees(chain):
    status, said = attempt("fees", "--genesis", chain.genesis, "--json")
    return {} if status else json.loads(said)


def charged(chain, reader, seconds=120):
    """Each gateway's line of `tidewater fees`, once all slots so far have been charged."""
    slot = reader.status()["slot"] + 1
    until(lambda: (fees(chain).get("open_from") or 0) > slot, seconds) or give_up("the bills do not close")
    return {line["name"]: line for line in fees(chain)["gateways"]}


def logged(chain, reader):
    """The settled log's bytes, by slot and sender."""
    found, slot = collections.defaultdict(collections.Counter), 0
    for line in tw(
        "feed", "--genesis", chain.genesis, "--node", reader.url, "--level", "settled", "--json"
    ).splitlines():
        event = json.loads(line)
        slot = event["slot"] if event["event"] == "slot" else slot
        for entry in event["entries"] if event["event"] == "fragment" else []:
            found[slot][entry["sender"]] += len(entry["payload"]) // 2 + OVERHEAD
    return found


def brought(chain, reader, users):
    """The settled log's bytes, by the gateway that they were sent through."""
    by_sender, through = sum(logged(chain, reader).values(), collections.Counter()), collections.Counter()
    for user in users:
        through[user.node.name] += by_sender[user.key.hex()]
    return through


def pour(chain, count, payload):
    """Has `count` transactions of the chain's sender saved, through all gateways and as fast as they go."""

    def drain(link):
        while link.recv(1 << 20):
            pass

    links = [socket.create_connection((node.reach, node.port)) for node in chain.gateways]
    for link in links:
        link.sendall(b"GET /stream HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n")
        b" 101 " in link.recv(4096) or give_up("no stream")
        threading.Thread(target=drain, args=[link], daemon=True).start()
    first = sent = seen = chain.gateways[0].status()["saved"]
    moved_at, end = time.monotonic(), time.monotonic() + 150
    while (status := chain.gateways[0].status())["saved"] < first + count:
        time.monotonic() < end or give_up("the transactions are not saved in time")
        if status["saved"] > seen:
            seen, moved_at = status["saved"], time.monotonic()
        elif time.monotonic() - moved_at > 1.5:  # the rest was refused
            sent = seen
        if sent - seen > 6000:
            time.sleep(0.02)
            continue
        for link in links:
            batch = [chain.sign_payload(payload(), status["slot"] + 20) for _ in range(250)]
            link.sendall(b"".join(struct.pack("<IQ", len(each), sent + n) + each for n, each in enumerate(batch)))
            sent += len(batch)


class Desk:
    """A chain with the example exchange as its one attester, where the chain's sender and one other user have deposits."""

    def __init__(self):
        self.attester = Attester("attester")
        attesters = {"keys": [self.attester.key.hex], "delay_blocks": 2, "round": 0}
        self.chain = chain = LedgerChain(settings={"block_ms": 2000, "money": {"attesters": attesters}}).start()
        chain.blocks(1)
        self.bank = Bank(chain.genesis, chain.funded, [node.url for node in chain.gateways])
        self.attester.start(self.bank)
        gift = {"op": "pay", "to": chain.sender.hex(), "asset": "TIDE", "amount": 5 * 10**6}
        self.bank.enqueue(self.bank.users[0], 10**7, json.dumps(gift))
        chain.blocks(3)

    def payable_slot(self):
        return (self.bank.bridge().get("payable") or {}).get("slot", 0)

    def withdraw(self, seconds):
        """The other user queues a withdrawal. Gives the seconds until a result from after that is payable, or None."""
        self.bank.enqueue(self.bank.users[0], 0, json.dumps({"op": "withdraw", "amount": 10**6}))
        self.chain.blocks(2)
        slot = self.chain.gateways[0].status()["slot"]
        took = until(lambda: self.payable_slot() > slot or not self.attester.runs() or time.sleep(1), seconds)
        return took if self.payable_slot() > slot else None
