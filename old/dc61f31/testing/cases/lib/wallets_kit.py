"""Shared by the Ethereum cases: a wallet in plain Python, and a copy (an engine with its adapter) beside a small chain."""

import http.client
import json
import os
import subprocess
import sys

from small_chain import CHILDREN, DIR, TW, tw, until

CONTROL, GWEI, ETHER = "--control" in sys.argv, 10**9, 10**18
P, N = 2**256 - 2**32 - 977, 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
G = (
    0x79BE667EF9DCBBAC55A06295CE870B07029BFCDB2DCE28D959F2815B16F81798,
    0x483ADA7726A3C4655DA4FBFC0E1108A8FD17B448A68554199C47D08FFB10D4B8,
)


def give_up(why):
    print("could not set up:", why, flush=True)
    sys.exit(2)


def unexpected(*error):
    sys.__excepthook__(*error)
    sys.exit(2)


sys.excepthook = unexpected


def keccak(data):
    data, a, mask = bytearray(data + b"\1" + bytes(-(len(data) + 1) % 136)), [0] * 25, 2**64 - 1
    data[-1] |= 128
    for at in range(0, len(data), 136):
        for i in range(17):
            a[i] ^= int.from_bytes(data[at + 8 * i : at + 8 * i + 8], "little")
        r = 1
        for _ in range(24):
            c = [a[x] ^ a[x + 5] ^ a[x + 10] ^ a[x + 15] ^ a[x + 20] for x in range(5)]
            d = [c[x - 1] ^ (c[x - 4] << 1 | c[x - 4] >> 63) & mask for x in range(5)]
            a = [v ^ d[i % 5] for i, v in enumerate(a)]
            x, y, v = 1, 0, a[1]
            for t in range(24):
                x, y, n = y, (2 * x + 3 * y) % 5, (t + 1) * (t + 2) // 2 % 64
                v, a[x + 5 * y] = a[x + 5 * y], (v << n | v >> 64 - n) & mask
            a = [a[y + x] ^ ~a[y + (x + 1) % 5] & a[y + (x + 2) % 5] for y in range(0, 25, 5) for x in range(5)]
            for j in range(7):
                r = (r << 1 ^ (r >> 7) * 0x71) % 256
                a[0] ^= (r >> 1 & 1) << (1 << j) - 1
    return b"".join(v.to_bytes(8, "little") for v in a[:4])


def times_g(k):
    def add(a, b):
        m = 3 * a[0] ** 2 * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
        x = (m * m - a[0] - b[0]) % P
        return x, (m * (a[0] - x) - a[1]) % P

    point = G
    for bit in bin(k)[3:]:
        point = add(point, point)
        point = add(point, G) if bit == "1" else point
    return point


def rlp(item):
    big = lambda n: n.to_bytes((n.bit_length() + 7) // 8, "big")
    body, base = (
        (b"".join(map(rlp, item)), 192) if type(item) is list else (big(item) if type(item) is int else item, 128)
    )
    if base == 128 and len(body) == 1 and body[0] < 128:
        return body
    return (
        bytes([base + len(body)]) if len(body) < 56 else bytes([base + 55 + len(big(len(body)))]) + big(len(body))
    ) + body


raw_of, hash_of = lambda text: bytes.fromhex(text[2:]), lambda raw: "0x" + keccak(raw_of(raw)).hex()
R = times_g(7654321)  # throwaway keys: one R keeps signing cheap


class Wallet:
    def __init__(self, key):
        self.key, self.nonce = key, 0
        self.address = "0x" + keccak(b"".join(v.to_bytes(32, "big") for v in times_g(key)))[12:].hex()

    def signature(self, message):
        s = pow(7654321, -1, N) * (int.from_bytes(keccak(message), "big") + R[0] * self.key) % N
        return [R[1] & 1 ^ (s > N // 2), R[0], min(s, N - s)]

    def sign(
        self,
        to="0x" + "22" * 20,
        value=0,
        data="0x",
        gas=21000,
        fee=10 * GWEI,
        tip=1,
        nonce=None,
        access=[],
        auths=None,
    ):
        if nonce is None:
            nonce, self.nonce = self.nonce, self.nonce + 1
        kind, more = (b"\2", []) if auths is None else (b"\4", [auths])
        fields = [1337, nonce, tip, fee, gas, raw_of(to), value, raw_of(data), access] + more
        return "0x" + (kind + rlp(fields + self.signature(kind + rlp(fields)))).hex()


class Copy:
    """Started as docs/using/ethereum.md#run-it says. It reads from `nodes`, and sends to the genesis file's gateways."""

    def __init__(self, chain, wallets, nodes=(), number=0, more=(), **genesis):
        self.dir, self.port, self.process = f"{DIR}/copy-{number}", 8545 + 10 * number, {}
        d, self.url, at = self.dir, f"http://127.0.0.1:{self.port}", f"127.0.0.1:{self.port + 6}"
        os.makedirs(d)
        made = subprocess.check_output([TW + "-evm", "genesis", "--chain-id", "1337", *[w.address for w in wallets]])
        json.dump({**json.loads(made), **genesis}, open(f"{d}/ethereum.json", "w"))
        tw("key", "new", f"{d}/adapter.key")
        self.command = {
            "engine": [TW + "-ethrex", "--genesis", f"{d}/ethereum.json", "--dir", f"{d}/ethrex", "--listen", at],
            "adapter": [
                TW + "-evm",
                "run",
                "--genesis",
                chain.genesis,
                "--key",
                f"{d}/adapter.key",
                "--engine",
                f"http://{at}",
            ]
            + ["--listen", f"127.0.0.1:{self.port}", *[word for node in nodes for word in ("--node", node.url)], *more],
        }

    def launch(self, part):
        log, env = (
            open(f"{self.dir}/{part}.log", "a"),
            {**os.environ, "TOKIO_WORKER_THREADS": "4", "RAYON_NUM_THREADS": "4"},
        )
        self.process[part] = subprocess.Popen(
            self.command[part] + ["--jwt-secret", f"{self.dir}/jwt.hex"], stdout=log, stderr=log, env=env
        )
        CHILDREN.append(self.process[part])

    def kill(self, part):
        self.process[part].kill()
        self.process[part].wait()

    def log(self, part):
        return open(f"{self.dir}/{part}.log").read()

    def start(self):
        self.launch("engine")
        until(lambda: "http://" in self.log("engine"), 30) or give_up(self.log("engine")[-300:])
        self.launch("adapter")
        until(self.ready, 60) or give_up(self.log("adapter")[-300:])
        return self

    def http(self, path, body=None, timeout=40):
        connection = http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)
        try:
            connection.request("GET" if body is None else "POST", path, body and json.dumps(body))
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"error": {"message": repr(error)}})
        finally:
            connection.close()

    def ready(self):
        return self.http("/readyz", timeout=3)[0] == 200

    def ask(self, method, *params):
        return json.loads(self.http("/", {"jsonrpc": "2.0", "id": 1, "method": method, "params": params})[1])

    def call(self, method, *params):
        return self.ask(method, *params).get("result")

    def height(self, tag="latest"):
        return int((self.call("eth_getBlockByNumber", tag, False) or {"number": "-1"})["number"], 16)

    def run(self, raw):
        answer = self.ask("eth_sendRawTransactionSync", raw)
        return answer.get("result") or give_up(answer)
