"""Additions to small_chain: streams that record what they send and get, cuts, registry orders and a checker."""

import collections
import hashlib
import json
import os
import random
import re
import socket
import struct
import subprocess
import sys
import threading
import time

from small_chain import DIR, T0, TW, Chain, Node, say, tw, until

REFUSALS = (
    "malformed unknown_version payload_too_large wrong_chain bad_signature expired expiry_too_far overloaded "
    "backlog_full schedule_ended unavailable not_a_gateway predecessor_missing"
).split()


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def background(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def sign(chain, expiry, size=32):
    return chain.sign_payload(os.urandom(size), max(expiry, 0))


def funded_chain(gateways=8, settings={}, **more):
    """A chain with a key that can pay stakes."""
    tw("key", "new", f"{DIR}/funded.key")
    return Chain(gateways, settings={**settings, "balances": [[public_key(f"{DIR}/funded.key"), 10**12]]}, **more)


def public_key(file):
    return re.search("[0-9a-f]{64}", tw("key", "show", file)).group()


def order(node, what, *more):
    done = subprocess.run(
        [TW, "gateway", what, "--config", node.config, *more], capture_output=True, text=True, timeout=60
    )
    return done.returncode == 0, (done.stdout + done.stderr).strip()


def register(node):
    return order(node, "register", "--zone", f"z{node.number % 4}", "--address", node.address, "--api", node.url)


def newcomer(chain, each=lambda node: None):
    """A running gateway with the balance for a stake, which has yet to register."""
    node = Node(chain.dir, "gateway", len(chain.gateways), len(chain.nodes))
    each(node)
    node.write()
    tw(
        "transfer",
        "--genesis",
        chain.genesis,
        "--key",
        f"{DIR}/funded.key",
        "--to",
        public_key(f"{node.dir}/node.key"),
        "--amount",
        10**9,
    )
    tw("init", "--config", node.config)
    node.start()
    chain.nodes.append(node)
    chain.gateways.append(node)
    return node


def is_up(node):
    return node.process is not None and node.process.poll() is None


def rules(*lines):
    """Replaces the namespace's packet filter."""
    text = (
        "flush ruleset\ntable ip t {\nchain c {\ntype filter hook input priority 0;\n" + "\n".join(lines) + "\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def hosts(nodes):
    return "{" + ",".join(node.host for node in nodes) + "}"


def one_way(sources, sinks):
    return f"ip saddr {hosts(sources)} ip daddr {hosts(sinks)} ip protocol udp drop"


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        self.at += count
        return self.data[self.at - count : self.at]

    def number(self, size):
        return int.from_bytes(self.take(size), "little")

    def header(self):
        slot, _, first = struct.unpack("<QIQ", self.take(20))
        self.take(68)
        is_stamped = self.number(1) & 2
        self.take(32 * self.number(1) + 16 * bool(is_stamped))
        return slot, first

    def answer(self):
        """Gives (tag, verdict) pairs. A verdict is a refusal, "unknown", or (index, slot)."""
        kind = self.number(1)
        if kind:
            return [(self.number(8), REFUSALS[self.number(1)] if kind == 1 else "unknown")]
        (slot, first), _, backing = self.header(), self.take(64), self.number(1)
        if backing == 1:
            [self.header() for _ in range(self.number(4))]
            self.take(1), self.header(), self.take(64), self.take(68 * self.number(4))
        elif backing == 2:
            self.take(168), self.take(68 * self.number(4)), self.take(4), self.take(32 * self.number(4))
        placed = []
        for _ in range(self.number(4) if backing else 0):
            offset = self.number(4)
            placed += [(self.number(8), (first + offset + n, slot)) for n in range(self.number(4))]
            self.take(32 * self.number(4))
        return placed


Sent = collections.namedtuple("Sent", "at connection node id expiry")


class Traffic:
    """One binary stream to each gateway, opened again whenever it ends."""

    def __init__(self, chain, rate=300, repeats=0.1, tight=0.1, large=0.0):
        self.chain, self.rate, self.repeats, self.tight, self.large = chain, rate, repeats, tight, large
        self.sent, self.answers, self.open, self.closed, self.served = [], {}, {}, set(), set()
        self.slot, self.newest_saved, self.sending, self.saved_at, self.twice = 0, -1, True, [], []
        self.start_ms, self.connections = json.load(open(chain.genesis))["time_ms"], iter(range(1 << 60))
        self.repeated = set()
        background(self.send)

    def clock_slot(self):
        return int(time.time() * 1000 - self.start_ms) // 2000

    def serve(self, node):
        while True:
            number = next(self.connections)
            try:
                with socket.create_connection(("127.0.0.1", node.port), 2) as link:
                    link.sendall(
                        b"GET /stream HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: tidewater-stream/1\r\n\r\n"
                    )
                    file = link.makefile("rb")
                    if b" 101 " not in file.readline():
                        raise OSError
                    while file.readline().strip():
                        pass
                    link.settimeout(None)
                    self.open[node] = (number, link, bytearray())
                    while (
                        len(head := file.read(4)) == 4
                        and len(body := file.read(size := int.from_bytes(head, "little"))) == size
                    ):
                        for tag, verdict in Reader(body).answer():
                            if tag in self.answers:
                                self.twice.append(tag)
                            self.answers[tag] = (time.monotonic(), verdict)
                            if type(verdict) is tuple and tag not in self.repeated:
                                self.slot, self.newest_saved = max(self.slot, verdict[1]), max(self.newest_saved, tag)
                                self.saved_at.append(time.monotonic())
            except OSError:
                pass
            self.open.pop(node, None)
            self.closed.add(number)
            time.sleep(0.05)

    def submit(self, node, transaction, again=False):
        number, _, waiting = self.open.get(node) or (None, None, None)
        if number is not None and len(waiting) < 1 << 20:
            if again:
                self.repeated.add(len(self.sent))
            waiting += struct.pack("<IQ", len(transaction), len(self.sent)) + transaction
            self.sent.append(
                Sent(
                    time.monotonic(),
                    number,
                    node.name,
                    hashlib.sha256(transaction).digest(),
                    int.from_bytes(transaction[49:57], "little"),
                )
            )

    def send(self):
        due, later, draw = time.monotonic(), [], random.Random()
        while True:
            time.sleep(0.005)
            for node in set(self.chain.gateways) - self.served:
                self.served.add(node)
                background(self.serve, node)
            now, nodes = time.monotonic(), list(self.open)
            due = max(due, now - 0.1)
            while self.sending and nodes and due < now:
                due += draw.expovariate(self.rate)
                expiry = max(self.slot, self.clock_slot()) + (
                    draw.choice([-1, 0, 0, 1, 2, 29, 30]) if draw.random() < self.tight else 20
                )
                transaction = sign(
                    self.chain, expiry, draw.choice([20000, 131072]) if draw.random() < self.large else 32
                )
                self.submit(draw.choice(nodes), transaction)
                if draw.random() < self.repeats:
                    later.append(
                        (now + draw.choice([0, 0.02, 0.2, 1, 3, 10, 38, 62]) * draw.uniform(0.5, 1.2), transaction)
                    )
            if self.sending and nodes:
                [self.submit(draw.choice(nodes), transaction, True) for at, transaction in later if at <= now]
                later = [pair for pair in later if pair[0] > now]
            for _, link, waiting in list(self.open.values()):
                try:
                    del waiting[: link.send(waiting, socket.MSG_DONTWAIT) if waiting else 0]
                except OSError:
                    pass

    def resumes(self, seconds):
        """Seconds until something that is sent from now on is saved, or None."""
        tag = len(self.sent)
        return until(lambda: self.newest_saved >= tag, seconds)

    def gaps(self, since, least=0.05):
        times = [since] + sorted(at for at in self.saved_at if at > since) + [time.monotonic()]
        return [round(b - a, 2) for a, b in zip(times, times[1:]) if b - a > least]


def read_log(node, length, level="settled", start=0):
    """(id, slot, expiry) for each entry."""
    log = []
    while start + len(log) < length:
        answer = node.call("tw_read", {"index": start + len(log), "level": level, "timeout_ms": 5000}, 15)
        if "rate_limited" in str(answer.get("error")):
            time.sleep(0.5)
            continue
        if not (page := answer.get("result")):
            say(node.name, "does not serve index", start + len(log), answer)
            break
        for fragment in page["fragments"]:
            header = fragment["fragment"]["header"]
            for index, text in enumerate(fragment["transactions"], header["first_index"]):
                if index == start + len(log):
                    raw = bytes.fromhex(text)
                    log.append((hashlib.sha256(raw).digest(), header["slot"], int.from_bytes(raw[49:57], "little")))
    return log


def judge(traffic, log):
    """What the record breaks, by kind."""
    wrong, index_of, tags_of, last = collections.defaultdict(list), {}, collections.defaultdict(list), {}
    for index, (id, slot, expiry) in enumerate(log):
        if index_of.setdefault(id, index) != index:
            wrong["twice in the log"].append((index_of[id], index))
        if not slot <= expiry <= slot + 32:
            wrong["out of time"].append((index, slot, expiry))
    for tag, sent in enumerate(traffic.sent):
        tags_of[sent.id].append(tag)
    verdict_of = lambda tag: traffic.answers.get(tag, (0, None))[1]
    for tag, sent in enumerate(traffic.sent):
        verdict, index = verdict_of(tag), index_of.get(sent.id)
        if type(verdict) is tuple and index != verdict[0]:
            wrong["saved promise not kept"].append((sent.node, verdict, index))
        if index is not None and (
            verdict == "expired" or all(verdict_of(other) in REFUSALS for other in tags_of[sent.id])
        ):
            wrong["refused but ordered"].append(
                (sent.node, verdict, index, log[index][1], sent.expiry, round(sent.at - T0, 1))
            )
        if verdict is None and sent.connection not in traffic.closed:
            wrong["no answer"].append((sent.node, round(sent.at - T0, 1), index, sent.expiry))
        if index is not None and len(tags_of[sent.id]) == 1:
            if last.get(sent.connection, -1) > index:
                wrong["out of order"].append((sent.node, last[sent.connection], index, log[index][1]))
            last[sent.connection] = index
    if traffic.twice:
        wrong["two last answers"] = traffic.twice
    return dict(wrong)
