"""Additions to small_chain: any number of replicas, a machine of its own for a node, and the ledger's wire format."""

import hashlib
import json
import os
import socket
import struct
import subprocess
import sys
import time

from bridges import door
from small_chain import CHILDREN, DIR, Chain, Node, base_times, sh, tw, until

ORDER = 2**252 + 27742317777372353535851937790883648493
R_SCALAR, R_POINT = 7654321, base_times(7654321)  # one R keeps signing cheap; every key here is a throwaway
CONTROL = "--control" in sys.argv


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def on_error(*error):
    sys.__excepthook__(*error)
    give_up(repr(error[1]))


sys.excepthook = on_error


def own_machine(node, mbit_s=None):
    """Puts a node into a network namespace of its own, on a bridge, with a line of this speed each way."""
    if not os.path.exists(f"{DIR}/bridge"):
        sh(
            f"ip link add name br0 type bridge && ip addr add 10.9.0.1/24 dev br0 && ip link set br0 up && touch {DIR}/bridge"
        )
    holder = subprocess.Popen(["unshare", "-n", "sleep", "7200"])
    CHILDREN.append(holder)
    until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"), 5)
    node.prefix, node.wire = ["nsenter", "-t", str(holder.pid), "-n"], f"v{node.port}"
    node.host = node.reach = node.api_host = f"10.9.0.{node.port - 8000 + 10}"
    node.listen = node.address = f"{node.host}:7400"
    node.url = f"http://{node.host}:{node.port}"
    sh(
        f"ip link add name {node.wire} type veth peer name eth0 netns {holder.pid} && ip link set {node.wire} master br0 up"
    )
    inside(
        node,
        f"ip link set lo up && ip addr add {node.host}/24 dev eth0 && ip link set eth0 up && nft add table inet t && "
        "nft 'add chain inet t i { type filter hook input priority 0; }'",
    )
    if mbit_s:
        shape = f"root tbf rate {mbit_s}mbit burst 64k latency 50ms"
        sh(f"tc qdisc add dev {node.wire} {shape}")
        inside(node, f"tc qdisc add dev eth0 {shape}")


def inside(node, command):
    subprocess.run(node.prefix + ["sh", "-c", command], check=True)


def cut(a, b):
    inside(a, f"nft add rule inet t i ip saddr {b.host} drop")
    inside(b, f"nft add rule inet t i ip saddr {a.host} drop")


def mend(nodes):
    for node in nodes:
        inside(node, "nft flush chain inet t i")


class Key:
    def __init__(self, path):
        if not os.path.exists(path):
            tw("key", "new", path)
        stored = json.load(open(path))
        digest = hashlib.sha512(bytes.fromhex(stored["seed"])).digest()
        self.path, self.hex, self.public = path, stored["public"], bytes.fromhex(stored["public"])
        self.scalar = int.from_bytes(digest[:32], "little") & (2**254 - 8) | 2**254

    def sign(self, chain, purpose, message):
        space = b"tidewater/1/" + purpose.encode() + chain.id
        k = int.from_bytes(
            hashlib.sha512(R_POINT + self.public + bytes([len(space)]) + space + message).digest(), "little"
        )
        return R_POINT + ((R_SCALAR + k * self.scalar) % ORDER).to_bytes(32, "little")


def tagged(tag, data):
    return hashlib.sha256(b"tidewater/1/" + tag.encode() + b"\0" + data).digest()


def encode_header(h):
    stamp = (h.get("time_ms", 0), h.get("ledger_height", 0))
    return (
        struct.pack("<QIQI", h["slot"], h["sequence"], h["first_index"], h["count"])
        + bytes.fromhex(h["parent"] + h["entries_root"])
        + bytes([h["closing"] + 2 * any(stamp)])
        + (b"\1" + bytes.fromhex(h["opening"]) if h["opening"] else b"\0")
        + (struct.pack("<QQ", *stamp) if any(stamp) else b"")
    )


class LedgerChain(Chain):
    """As Chain, with any number of replicas, and a key `funded` that has a balance."""

    def __init__(self, replicas=3, gateways=8, spare=0, zones=4, each=lambda node: None, settings={}, name="chain"):
        self.dir = f"{DIR}/{name}"
        pairs = [("ledger", n) for n in range(replicas)] + [("gateway", n) for n in range(gateways + spare)]
        everyone = [Node(self.dir, *pair, place) for place, pair in enumerate(pairs)]
        self.nodes, self.spare = everyone[: replicas + gateways], everyone[replicas + gateways :]
        self.ledger, self.gateways, self.followers = self.nodes[:replicas], self.nodes[replicas:], []
        for node in everyone:
            each(node)
            node.write()
            node.key = Key(f"{node.dir}/node.key")
        for node in self.nodes:
            more = ["--zone", f"z{node.number % zones}", "--api", node.url] if node.role == "gateway" else []
            open(f"{node.dir}.json", "w").write(
                tw("describe", "--config", node.config, "--address", node.address, *more)
            )
        self.genesis, self.funded = f"{self.dir}/genesis.json", Key(f"{self.dir}/funded.key")
        tw(
            "genesis",
            "--name",
            name,
            "--out",
            self.genesis,
            "--fund",
            f"{self.funded.hex}={10**11}",
            *[f"{n.dir}.json" for n in self.nodes],
        )
        self.settings = {**json.load(open(self.genesis)), **settings}
        json.dump(self.settings, open(self.genesis, "w"))
        for node in self.nodes:
            tw("init", "--config", node.config)
        self.nonce, self.promised, self.slot = iter(range(1 << 60)), {}, 0
        self.sender, self.r = base_times(1234567), R_POINT

    def ledger_leader(self):
        return next(
            (node for node in self.ledger if node.process.poll() is None and node.status().get("is_leader")), None
        )

    def settled(self):
        return max(node.status().get("settled", 0) for node in self.ledger if node.process.poll() is None)

    def height(self):
        return max(node.status().get("height", 0) for node in self.ledger if node.process.poll() is None)

    def blocks(self, count):
        wanted = self.height() + count
        until(lambda: self.height() >= wanted, 30 + count * self.settings["block_ms"] / 1000) or give_up("no blocks")

    def items(self, kind, query=None, node=None):
        answer = (node or self.gateways[0]).call("tw_ledger", {"query": query} if query else {}, 15)
        return [item[kind] for item in answer["result"]["answer"]["items"] if kind in item]

    def balance(self, key, node=None):
        found = self.items("account", {"first": {"account": key.hex}, "last": {"account": key.hex}}, node)
        return next((account["balance"] for account in found if account["key"] == key.hex), 0)

    def named(self, name):
        return next(node for node in self.nodes + self.spare if node.name == name)

    def header(self, key, slot, sequence, first_index, entry):
        """A signed header of one entry, as JSON."""
        parent = os.urandom(32)
        encoded = struct.pack("<QIQI", slot, sequence, first_index, 1) + parent + entry + b"\0\0"
        signature = key.sign(self, "header", struct.pack("<QI", slot, sequence) + tagged("header", encoded))
        header = {
            "slot": slot,
            "sequence": sequence,
            "first_index": first_index,
            "count": 1,
            "parent": parent.hex(),
            "entries_root": entry.hex(),
            "closing": False,
            "opening": None,
        }
        return {"header": header, "signature": signature.hex()}

    def transfer_order(self, key, nonce, to, amount):
        order_id = struct.pack("<Q", nonce) + os.urandom(8)
        order = order_id + key.public + struct.pack("<QB", nonce, 5) + to.public + struct.pack("<Q", amount)
        return b"\3" + order + key.sign(self, "ledger", tagged("named order", order))


REJECTIONS = (
    "Invalid UnknownSlot TooMany NotDue OutOfTurn AlreadySettled Disconnected NoAccount WrongNonce Funds Dust SmallStake "
    "Taken NotRegistered Slashed Locked NotSettled NotLost NobodySlashed WindowClosed AlreadyClaimed"
).split()


class Wire:
    """One connection to a replica, as docs/reference/wire.md#the-ledgers-port has it."""

    def __init__(self, chain, node, timeout=5):
        self.socket = socket.create_connection(door(node), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.send(struct.pack("<I", 1) + chain.id + b"\0\0")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.input.close()
        self.socket.close()

    def send(self, head, body=b""):
        self.socket.sendall(struct.pack("<II", len(head), len(body)) + head + body)

    def read(self, count):
        data = self.input.read(count)
        if len(data) < count:
            raise OSError("closed")
        return data

    def ask(self, head, body=b""):
        self.send(head, body)
        for _ in range(200):
            lengths = struct.unpack("<II", self.read(8))
            if lengths[0]:
                return self.read(lengths[0]), self.read(lengths[1])
        raise OSError("busy for too long")

    def nonce(self, key):
        head, _ = self.ask(b"\x09" + key.public)
        return struct.unpack("<Q", head[1:])[0] if head[0] == 5 else None

    def submit(self, request):
        head, _ = self.ask(b"\x0b", request)
        if head[:2] == b"\7\6":  # The verdict on a named order is a refusal.
            return REJECTIONS[head[2]]
        return "done" if head[0] == 7 else REJECTIONS[head[1]] if head[0] == 11 else "unavailable"


def leaders_seen(chain, nodes, seconds):
    """Sends for a while. Gives each leader's name with the slots in which it signed saved promises."""
    led, end = {}, time.monotonic() + seconds
    while time.monotonic() < end:
        node = nodes[int(time.monotonic() * 10) % len(nodes)]
        answer = node.call("tw_submit", {"transaction": chain.sign(node).hex(), "wait": "saved", "timeout_ms": 3000})
        if "result" in answer:
            slot = answer["result"]["fragment"]["header"]["slot"]
            led.setdefault(node.call("tw_schedule", {"slot": slot, "count": 1})["result"][0]["leader"], set()).add(slot)
        time.sleep(0.15)
    return led


def equivocation(chain):
    """The running slot's leader, its slot, and two headers that it has signed for one position."""
    status = chain.gateways[0].status()
    liar, slot = chain.named(status["leader"]), status["slot"]
    return (
        liar,
        slot,
        {"conflicting_headers": [chain.header(liar.key, slot, 9000, 10**6, os.urandom(32)) for _ in range(2)]},
    )
