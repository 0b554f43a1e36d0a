"""Additions to small_chain: a steady load, a follower's lag, a WebSocket."""

import json
import socket
import struct
import time

from guard_tools import dial, exactly, in_threads, memory_mib


class Steady:
    """Batches of `count` transactions of `size` bytes, `per_s` times a second."""

    def __init__(self, chain, count=2, size=64, per_s=10, nodes=None):
        self.args, self.running, self.saved = (chain, nodes or chain.gateways), True, 0
        self.count, self.size, self.per_s = count, size, per_s
        in_threads(self.run, [0])

    def run(self, turn):
        chain, nodes = self.args
        while self.running:
            start, turn = time.monotonic(), turn + 1
            if self.count:
                self.saved += chain.fill(nodes[turn % len(nodes)], self.count, self.size)
            time.sleep(max(0, start + 1 / self.per_s - time.monotonic()))


def lengths(node):
    return node.call("tw_lengths", timeout=2).get("result", {"saved": -1, "final": -1, "settled": -1})


def view(chain, node):
    own, best = lengths(node), lengths(chain.gateways[0])
    code, why = node.http("/readyz", timeout=2)
    gaps = "/".join(str(best[level] - own[level]) for level in ("saved", "final", "settled"))
    return f"{node.name} behind {gaps} {code} {why.strip()[:50] if code != 200 else ''} {memory_mib(node)}M"


class Ws:
    def __init__(self, node, source="127.0.0.1", timeout=10, headers=""):
        self.link = dial(("127.0.0.1", node.port), source, timeout)
        self.link.sendall(
            (
                "GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
                f"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n{headers}\r\n"
            ).encode()
        )
        head = b""
        while not head.endswith(b"\r\n\r\n"):
            head += exactly(self.link, 1)
        self.status = int(head.split()[1])

    def send(self, message, kind=1):
        data = message if isinstance(message, bytes) else json.dumps(message).encode()
        n = len(data)
        size = (
            bytes([128 | n])
            if n < 126
            else b"\xfe" + struct.pack(">H", n)
            if n < 65536
            else b"\xff" + struct.pack(">Q", n)
        )
        self.link.sendall(bytes([128 | kind]) + size + bytes(4) + data)

    def receive(self):
        while True:
            kind, n = exactly(self.link, 2)
            n = n if n < 126 else int.from_bytes(exactly(self.link, 2 if n == 126 else 8), "big")
            data = exactly(self.link, n)
            if kind & 15 == 8:
                raise EOFError(f"closed {int.from_bytes(data[:2], 'big')} {data[2:]}")
            if kind & 15 == 1:
                return json.loads(data)

    def reset(self):
        self.link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.link.close()
