"""Additions to small_chain: clients with a source address of their own, the ledger's port, the UDP link, memory."""

import hashlib
import http.client
import json
import os
import re
import socket
import struct
import sys
import threading
import time

from bridges import door
from small_chain import base_times


def could_not(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def load():
    return open("/proc/loadavg").read().split()[0]


def memory_mib(node, field="VmRSS"):
    try:
        return int(re.search(field + r":\s+(\d+)", open(f"/proc/{node.process.pid}/status").read()).group(1)) // 1024
    except (OSError, AttributeError):
        return 0


def cpu_seconds(node):
    fields = open(f"/proc/{node.process.pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def metric(node, name):
    """The sum of the lines of /metrics that start with `name`."""
    return sum(float(line.split()[-1]) for line in node.http("/metrics")[1].splitlines() if line.startswith(name))


def dial(address, source="127.0.0.1", timeout=30):
    link = socket.create_connection(address, timeout, (source, 0))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


def exactly(link, length):
    data = bytearray()
    while len(data) < length:
        part = link.recv(min(length - len(data), 1 << 20))
        if not part:
            raise EOFError("the connection has ended")
        data += part
    return bytes(data)


def call(method, params, number=1):
    return {"jsonrpc": "2.0", "id": number, "method": method, "params": params}


class Http:
    """One kept HTTP connection from `source`. Only 127.0.0.1 is trusted."""

    def __init__(self, node, source="127.0.0.1", timeout=60):
        self.link = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout, source_address=(source, 0))

    def post(self, body, headers={}):
        self.link.request("POST", "/", body if isinstance(body, (bytes, str)) else json.dumps(body), headers)
        response = self.link.getresponse()
        return response.status, response.read()

    def call(self, method, params={}):
        return json.loads(self.post(call(method, params))[1])


class LedgerLink:
    """A client's link to a replica, as docs/reference/wire.md describes it."""

    def __init__(self, chain, replica, source="127.0.5.1", timeout=30):
        self.link = dial(door(replica), source, timeout)
        self.send(struct.pack("<I", 1) + chain.id + b"\0\0")

    def send(self, head, body=b"", body_length=None):
        self.link.sendall(
            struct.pack("<II", len(head), len(body) if body_length is None else body_length) + head + body
        )

    def receive(self):
        while True:
            head, body = struct.unpack("<II", exactly(self.link, 8))
            if head or body:
                return exactly(self.link, head), exactly(self.link, body)

    def ask(self, head, body=b""):
        self.send(head, body)
        return self.receive()


def in_threads(work, arguments):
    threads = [threading.Thread(target=work, args=[argument], daemon=True) for argument in arguments]
    [thread.start() for thread in threads]
    return threads


def write_log(chain, mib):
    """Saves about `mib` MiB in payloads of 100 KiB, and gives the length of the log."""
    gateway, end = chain.gateways[0], time.monotonic() + 90
    while len(chain.promised) < mib * 10:
        chain.fill(gateway, 5, 100 << 10)
        if time.monotonic() > end:
            could_not("the log did not grow")
    return gateway.status()["saved"]


ORDER = 2**252 + 27742317777372353535851937790883648493


def sign_as(seed, chain_id, purpose, message):
    """An Ed25519 signature with a key file's seed, as docs/reference/formats.md defines the signed bytes."""
    digest, space = hashlib.sha512(seed).digest(), b"tidewater/1/" + purpose + chain_id
    secret = int.from_bytes(digest[:32], "little") & (1 << 254) - 8 | 1 << 254
    signed = bytes([len(space)]) + space + message
    r = int.from_bytes(hashlib.sha512(digest[32:] + signed).digest(), "little") % ORDER
    point = base_times(r)
    k = int.from_bytes(hashlib.sha512(point + base_times(secret) + signed).digest(), "little")
    return point + ((r + k * secret) % ORDER).to_bytes(32, "little")


def seed_of(node):
    return bytes.fromhex(json.load(open(f"{node.dir}/node.key"))["seed"])


def x25519(secret, point=(9).to_bytes(32, "little")):
    p, k = 2**255 - 19, int.from_bytes(secret, "little") & (1 << 254) - 8 | 1 << 254
    u = int.from_bytes(point, "little") % 2**255
    low, high = (1, 0), (u, 1)
    for bit in reversed(range(255)):
        if k >> bit & 1:
            low, high = high, low
        a, b, c, d = low[0] + low[1], low[0] - low[1], high[0] + high[1], high[0] - high[1]
        e = a * a - b * b
        low, high = (
            (a * a * b * b % p, e * (a * a + 121665 * e) % p),
            ((d * a + c * b) ** 2 % p, u * (d * a - c * b) ** 2 % p),
        )
        if k >> bit & 1:
            low, high = high, low
    return (low[0] * pow(low[1], -1, p) % p).to_bytes(32, "little")


class AesGcm:
    """AES-256-GCM, on all the blocks of a message at once."""

    DOUBLE = bytes((n << 1 ^ (0x11B if n > 127 else 0)) for n in range(256))
    powers = [1]
    for _ in range(254):
        powers.append(powers[-1] ^ DOUBLE[powers[-1]])
    SBOX = bytearray([0x63] * 256)
    for n, value in enumerate(powers):
        spread = powers[-n] ^ powers[-n] << 1 ^ powers[-n] << 2 ^ powers[-n] << 3 ^ powers[-n] << 4
        SBOX[value] = (spread ^ spread >> 8 ^ 0x63) & 255

    def __init__(self, key):
        words, constant = [key[at : at + 4] for at in range(0, 32, 4)], 1
        while len(words) < 60:
            word = words[-1].translate(self.SBOX) if len(words) % 4 == 0 else words[-1]
            if len(words) % 8 == 0:
                word, constant = bytes([word[1] ^ constant, word[2], word[3], word[0]]), self.DOUBLE[constant]
            words.append(bytes(a ^ b for a, b in zip(word, words[-8])))
        self.round_keys = [b"".join(words[at : at + 4]) for at in range(0, 60, 4)]
        bits = [int.from_bytes(self.blocks(bytes(16)), "big")]
        for _ in range(127):
            bits.append(bits[-1] >> 1 ^ (0xE1 << 120) * (bits[-1] & 1))
        self.tables = [[0] for _ in range(16)]
        for place, table in enumerate(self.tables):
            for bit in reversed(bits[8 * place : 8 * place + 8]):
                table += [entry ^ bit for entry in table]

    def blocks(self, data):
        def number(part):
            return int.from_bytes(part, "big")

        def moved(state, source):
            result = bytearray(len(state))
            for place in range(16):
                result[place::16] = state[source(place) :: 16]
            return result

        size = len(data)
        state = number(data) ^ number(self.round_keys[0] * (size // 16))
        for count, key in enumerate(self.round_keys[1:], 1):
            rows = moved(state.to_bytes(size, "big").translate(self.SBOX), lambda place: place * 5 % 16)
            state = number(rows)
            if count < 14:
                turned = [number(moved(rows, lambda place: place & 12 | (place + by) & 3)) for by in (1, 2, 3)]
                state = (
                    number((state ^ turned[0]).to_bytes(size, "big").translate(self.DOUBLE))
                    ^ turned[0]
                    ^ turned[1]
                    ^ turned[2]
                )
            state ^= number(key * (size // 16))
        return state.to_bytes(size, "big")

    def seal(self, count, plain, header):
        nonce = bytes(8) + struct.pack(">I", count)
        pad = self.blocks(b"".join(nonce + struct.pack(">I", n) for n in range(1, (len(plain) + 15) // 16 + 2)))
        sealed = (int.from_bytes(plain, "big") ^ int.from_bytes(pad[16 : 16 + len(plain)], "big")).to_bytes(
            len(plain), "big"
        )
        hashed = (
            header
            + bytes(-len(header) % 16)
            + sealed
            + bytes(-len(sealed) % 16)
            + struct.pack(">QQ", 8 * len(header), 8 * len(sealed))
        )
        tag = 0
        for at in range(0, len(hashed), 16):
            block, tag = (tag ^ int.from_bytes(hashed[at : at + 16], "big")).to_bytes(16, "big"), 0
            for table, byte in zip(self.tables, block):
                tag ^= table[byte]
        return sealed + (tag ^ int.from_bytes(pad[:16], "big")).to_bytes(16, "big")


class Stranger:
    """A session with a node's UDP port under a fresh key, as any follower opens one (docs/reference/wire.md). It only sends."""

    def __init__(self, chain, node):
        import hmac

        def derive(key, secret):
            root = hmac.digest(key, secret, "sha256")
            first = hmac.digest(root, b"\1", "sha256")
            return first, hmac.digest(root, first + b"\2", "sha256")

        seed, link, ephemeral, self.id = os.urandom(32), os.urandom(32), os.urandom(32), os.urandom(4)
        public = base_times(int.from_bytes(hashlib.sha512(seed).digest()[:32], "little") & (1 << 254) - 8 | 1 << 254)
        proof = public + sign_as(seed, chain.id, b"link", x25519(link))
        terms = bytes([1, 255, 0])  # Any wire version, and no flags.
        self.socket, self.datagrams, self.messages = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0, 0
        self.socket.bind(("127.0.9.1", 0))
        self.socket.connect((node.host, 7400))
        self.socket.settimeout(5)
        self.socket.send(b"\x11" + self.id + x25519(ephemeral) + x25519(link) + proof + terms + bytes(32))
        welcome = self.socket.recv(2048)
        key, _ = derive(b"Noise_IX_25519_AESGCM_SHA256".ljust(32, b"\0"), x25519(ephemeral, welcome[5:37]))
        key, cipher = derive(key, x25519(link, welcome[5:37]))
        key, _ = derive(key, x25519(ephemeral, AesGcm(cipher).seal(0, welcome[37:69], b"")[:32]))
        self.cipher = AesGcm(derive(key, b"")[0])
        self.socket.send(self.datagram([]))

    def datagram(self, messages):
        """A sealed datagram of whole `Gossip` messages."""
        frames = [
            struct.pack("<BIHH", 6, number, 0, len(message)) + message
            for number, message in enumerate(messages, self.messages)
        ]
        header = b"\x14" + self.id + struct.pack("<I", self.datagrams)
        self.datagrams, self.messages = self.datagrams + 1, self.messages + len(messages)
        return header + self.cipher.seal(self.datagrams - 1, bytes(4) + b"".join(frames), header)
