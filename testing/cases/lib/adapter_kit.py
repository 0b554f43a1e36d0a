"""Shared by these cases: an Ethereum chain with one copy, a plain WebSocket, and a process's memory."""

import json
import re
import resource
import socket
import struct

from small_chain import Chain
from wallets_kit import Copy, Wallet

# As the systemd units allow.
_, HARD = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (min(HARD, 65536), HARD))


def ethereum(wallets=1):
    chain, wallets = Chain().start(), [Wallet(101 + number) for number in range(wallets)]
    return chain, Copy(chain, wallets, chain.gateways[:1]).start(), wallets


def emits(count):
    """A constructor that makes so many events, and the gas for it."""
    return {"to": "0x", "data": f"0x61{count:04x}5b8060206000a1600190038060035700", "gas": 100_000 + 1_100 * count}


def call(method, *params, id=1):
    return {"jsonrpc": "2.0", "id": id, "method": method, "params": params}


def memory_mib(process, field="VmHWM"):
    return int(re.search(field + r":\s+(\d+)", open(f"/proc/{process.pid}/status").read())[1]) >> 10


class Refused(Exception):
    pass


class Socket:
    """A WebSocket that answers pings, as a wallet's does."""

    def __init__(self, port, source="127.0.0.1", timeout=20):
        self.link = socket.create_connection(("127.0.0.1", port), timeout, (source, 0))
        self.link.sendall(
            b"GET / HTTP/1.1\r\nHost: x\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            b"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
        )
        self.file = self.link.makefile("rb")
        if b" 101 " not in (status := self.file.readline()):
            self.close()
            raise Refused(status.decode().strip())
        while self.file.readline().strip():
            pass

    def frame(self, kind, body):
        size = len(body)
        length = (
            bytes([128 + size])
            if size < 126
            else b"\xfe" + struct.pack(">H", size)
            if size < 65536
            else b"\xff" + struct.pack(">Q", size)
        )
        self.link.sendall(bytes([128 + kind]) + length + bytes(4) + body)

    def send(self, value):
        self.frame(1, json.dumps(value).encode())

    def receive(self):
        """The next message. Raises `Refused` once the socket is closed."""
        while len(head := self.file.read(2)) == 2:
            size = head[1] if head[1] < 126 else int.from_bytes(self.file.read(2 if head[1] == 126 else 8), "big")
            body = self.file.read(size)
            if head[0] & 15 == 8 or len(body) < size:
                break
            if head[0] & 15 == 9:
                self.frame(10, body)
            elif head[0] & 15 != 10:
                return json.loads(body)
        raise Refused("the socket was closed")

    def ask(self, method, *params):
        self.send(call(method, *params))
        while "id" not in (answer := self.receive()):
            pass
        return answer

    def subscribe(self, *params):
        if "error" in (answer := self.ask("eth_subscribe", *params)):
            raise Refused(answer["error"]["message"])
        return answer["result"]

    def close(self):
        self.file.close()
        self.link.close()
